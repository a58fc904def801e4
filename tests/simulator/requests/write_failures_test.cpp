#include "gateway/write/write_failures.h"

#include <gtest/gtest.h>

#include <future>

#include "simulator/requests/simulated_clock.h"

namespace driftless::simulator {
namespace {

class WriteFailuresTest : public testing::Test {
 protected:
  void TearDown() override { loop.stop(); }

  void record_timeout(ShardCallKind kind) {
    failures.record_timeout(loop, ShardId{0}, kind, Clock::now() - std::chrono::seconds(5), "no reply");
  }

  // Advances the clock, and runs the timers that are then due.
  bool is_marked_after(int second_count) {
    advance_clock(std::chrono::seconds(second_count));
    std::promise<void> completion;
    // Only a timer that precedes all others makes the loop read the clock again.
    loop.post_after(-std::chrono::hours(1), [&] { loop.post([&] { completion.set_value(); }); });
    completion.get_future().wait();
    return failures.list_messages().contains(ShardId{0});
  }

  EventLoop loop{"write-failures"};
  WriteFailures failures;
};

TEST_F(WriteFailuresTest, mark_of_a_read_lasts_40_seconds) {
  record_timeout(ShardCallKind::kRead);
  EXPECT_TRUE(is_marked_after(39));
  EXPECT_FALSE(is_marked_after(1));
}

TEST_F(WriteFailuresTest, further_read_renews_the_mark) {
  record_timeout(ShardCallKind::kRead);
  EXPECT_TRUE(is_marked_after(30));
  record_timeout(ShardCallKind::kRead);
  EXPECT_TRUE(is_marked_after(39));
  EXPECT_FALSE(is_marked_after(1));
}

TEST_F(WriteFailuresTest, mark_of_a_write_lasts_5_minutes_despite_a_later_read) {
  record_timeout(ShardCallKind::kWrite);
  EXPECT_TRUE(is_marked_after(1));
  record_timeout(ShardCallKind::kRead);
  EXPECT_TRUE(is_marked_after(298));
  EXPECT_FALSE(is_marked_after(1));
}

}  // namespace
}  // namespace driftless::simulator
