#include "gateway/tick_queue.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

using namespace std::chrono_literals;

Duration compute_tick(std::optional<Duration> fixed_tick, size_t request_count, size_t shard_count) {
  EventLoop loop("test");
  TickQueue<int> queue(loop, fixed_tick, 500us, [](const std::vector<int>&) {});
  queue.record_batch(request_count, shard_count, 1ms);
  return queue.get_tick();
}

TEST(TickQueueTest, TickGrowsWithRequestsAndShardsUpToLimit) {
  EXPECT_EQ(compute_tick(std::nullopt, 1, 1), 765us);
  EXPECT_EQ(compute_tick(std::nullopt, 4, 400), 7500us);
  EXPECT_EQ(compute_tick(std::nullopt, 30, 400), 10ms);
}

TEST(TickQueueTest, FixedTickIgnoresBatches) {
  EXPECT_EQ(compute_tick(2ms, 4, 400), 2ms);
}

}  // namespace
}  // namespace driftless
