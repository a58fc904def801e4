#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>

#include "index/scan_engine.h"
#include "index/shard_index.h"

namespace driftless {
namespace {

TEST(PriorityScheduler, interactive_searches_overtake_all_queued_batch_searches) {
  constexpr size_t kBatchCount = 500;  // More than a scheduler keeps active.
  ShardIndex index(SpaceId{1}, {});
  index.put({"a", {1, 1}, EncodedVector(sizeof(Code), 1)});
  index.publish();
  std::latch thread_blocked(1);
  std::latch all_submitted(1);
  std::latch all_finished(kBatchCount + 2);
  std::vector<bool> finished_priorities;
  ScanEngine engine({.max_queueing_delay = std::chrono::hours(1)});
  const auto submit_searches = [&](size_t count, bool is_batch) {
    engine.submit({index.get_snapshot()}, std::vector(count, IndexQuery{.is_batch = is_batch}),
                  TimePoint::max(), [&, is_batch](size_t /*query_index*/, const Result<IndexHits>& hits) {
                    EXPECT_EQ(hits.value().size(), 1);
                    finished_priorities.push_back(is_batch);
                    all_finished.count_down();
                  });
  };
  engine.submit({index.get_snapshot()}, {IndexQuery()}, TimePoint::max(),
                [&](size_t, const Result<IndexHits>&) {
                  thread_blocked.count_down();
                  all_submitted.wait();
                });
  thread_blocked.wait();
  submit_searches(kBatchCount, /*is_batch=*/true);
  EXPECT_EQ(engine.get_queueing_delay(), Duration::zero());
  submit_searches(2, /*is_batch=*/false);
  all_submitted.count_down();
  all_finished.wait();
  EXPECT_THAT(std::vector(finished_priorities.begin(), finished_priorities.begin() + 3),
              testing::ElementsAre(false, false, true));
}

}  // namespace
}  // namespace driftless
