#include "node/bulk_admission.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;

TEST(BulkAdmission, spreads_simultaneous_writes_over_their_time_limit) {
  constexpr int kWriteCount = 100;
  constexpr size_t kSizeBytes = size_t{1} << 20;
  Pacer pacer;
  BulkAdmission admission(pacer);
  for (int index = 0; index < kWriteCount; ++index) {
    admission.add_write(kSizeBytes);
  }
  TimePoint now;
  const TimePoint latest_time = now + 5s;
  for (int index = 0; index < kWriteCount; ++index) {
    const TimePoint turn_time = admission.take_turn(kSizeBytes, now, latest_time);
    EXPECT_GE(turn_time - std::exchange(now, turn_time), 20ms) << index;
  }
  EXPECT_LE(now, latest_time);
}

}  // namespace
}  // namespace driftless
