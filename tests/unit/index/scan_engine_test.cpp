#include "index/scan_engine.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "unit/index/reference_index.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

std::future<ScanResult> submit_queries(ScanEngine& engine, std::vector<IndexSnapshotPointer> snapshots,
                                       std::vector<IndexQuery> queries,
                                       TimePoint deadline = TimePoint::max()) {
  std::promise<ScanResult> promise;
  std::future<ScanResult> future = promise.get_future();
  engine.submit(
      std::move(snapshots), std::move(queries), deadline,
      [promise = std::move(promise)](ScanResult result) mutable { promise.set_value(std::move(result)); });
  return future;
}

// Occupies the only thread of an engine until the returned promise is set.
std::promise<void> block_engine(ScanEngine& engine) {
  std::promise<void> release;
  std::promise<void> blocked;
  std::future<void> is_blocked = blocked.get_future();
  engine.submit({}, {}, TimePoint::max(),
                [blocked = std::move(blocked), released = release.get_future()](ScanResult) mutable {
                  blocked.set_value();
                  released.wait();
                });
  is_blocked.wait();
  return release;
}

TEST(ScanEngineTest, shared_round_keeps_each_submission_to_its_snapshots) {
  std::mt19937_64 random(1);
  ScanEngine engine({.max_queueing_delay = Duration::max()});
  std::promise<void> release = block_engine(engine);
  std::array<MirroredIndex, 3> shards;
  std::vector<std::pair<std::future<ScanResult>, IndexHits>> searches;
  for (int submission = 0; submission < 40; ++submission) {
    std::vector<IndexSnapshotPointer> snapshots;
    ReferenceIndex merged;
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      for (int edit = 0; edit < 10; ++edit) {
        shards[shard].put(fmt::format("{}-{}", random() % 50, shard), generate_uniform_code(random, 1));
      }
      shards[shard].index.publish();
      if (random() % 3 != 0) {
        snapshots.push_back(shards[shard].index.get_snapshot());
        merged.insert(shards[shard].reference.begin(), shards[shard].reference.end());
      }
    }
    const IndexQuery query{generate_uniform_code(random, 1), 20};
    searches.emplace_back(submit_queries(engine, snapshots, {query}), search_reference(merged, query));
  }
  release.set_value();
  for (auto& [future, expected] : searches) {
    EXPECT_EQ(future.get().value()[0], expected);
  }
}

TEST(ScanEngineTest, rejects_mixed_space_merge) {
  const ScanResult result = ScanEngine({}).search(
      {ShardIndex(SpaceId{1}).get_snapshot(), ShardIndex(SpaceId{2}).get_snapshot()}, {{}});
  EXPECT_EQ(result.error().code, ErrorCode::kSpaceMismatch);
}

TEST(ScanEngineTest, rejects_invalid_queries) {
  ScanEngine engine({});
  EXPECT_EQ(engine.search({}, {{.k = 0}}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(engine.search({}, {{.code = {-128}}}).error().code, ErrorCode::kInvalidArgument);
}

TEST(ScanEngineTest, drops_expired_submission) {
  ScanEngine engine({});
  EXPECT_EQ(submit_queries(engine, {}, {{}}, Clock::now() - milliseconds(1)).get().error().code,
            ErrorCode::kTimeout);
}

TEST(ScanEngineTest, refuses_while_overloaded_and_recovers) {
  ScanEngine engine({.max_queueing_delay = milliseconds(1)});
  std::promise<void> release = block_engine(engine);
  std::future<ScanResult> waiting = submit_queries(engine, {}, {{}});
  std::this_thread::sleep_for(milliseconds(3));
  EXPECT_GE(engine.get_queueing_delay(), milliseconds(3));
  EXPECT_EQ(engine.search({}, {{}}).error().code, ErrorCode::kOverloaded);
  release.set_value();
  EXPECT_TRUE(waiting.get().has_value());
  EXPECT_EQ(engine.get_queueing_delay(), Duration::zero());
  EXPECT_TRUE(engine.search({}, {{}}).has_value());
}

TEST(ScanEngineTest, refuses_after_stop) {
  ScanEngine engine({});
  engine.stop();
  EXPECT_EQ(engine.search({}, {{}}).error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace driftless
