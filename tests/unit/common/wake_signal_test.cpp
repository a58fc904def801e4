#include "common/concurrency/wake_signal.h"

#include <gtest/gtest.h>

#include <thread>

namespace driftless {
namespace {

TEST(WakeSignalTest, loses_no_wake_between_the_count_and_the_wait) {
  constexpr int kTurnCount = 2000;
  WakeSignal signal;
  std::atomic<int> turn = 0;
  const auto take_turns = [&](int parity) {
    for (uint32_t count = signal.get_count(); turn < kTurnCount; count = signal.get_count()) {
      if (const int seen_turn = turn; seen_turn % 2 == parity && seen_turn < kTurnCount) {
        ++turn;
        signal.wake_all();
      } else {
        signal.wait_for(count, std::chrono::hours(1));
      }
    }
  };
  std::jthread other(take_turns, 1);
  take_turns(0);
  other.join();
  EXPECT_EQ(turn, kTurnCount);
}

TEST(WakeSignalTest, returns_after_the_timeout_without_a_wake) {
  WakeSignal signal;
  signal.wait_for(signal.get_count(), std::chrono::milliseconds(1));
  EXPECT_EQ(signal.get_count(), 0);
}

}  // namespace
}  // namespace driftless
