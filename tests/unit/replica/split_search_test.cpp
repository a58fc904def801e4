#include "replica/scan/split_search.h"

#include <gtest/gtest.h>

#include <future>

#include "index/scan_engine.h"
#include "unit/index/cell_corpus.h"

namespace driftless {
namespace {

constexpr size_t kShardRowCount = 200;

class SplitSearchTest : public testing::Test {
 protected:
  SplitSearchTest() {
    for (uint32_t shard = 0; shard < 4; ++shard) {
      MirroredIndex& mirror = mirrors.emplace_back(ShardIndexOptions());
      mirror.index.set_scorer(corpus.get_scorer());
      for (size_t row = 0; row < kShardRowCount; ++row) {
        mirror.put(fmt::format("{}/{}", row, shard), corpus.generate_passage(),
                   fmt::format(R"({{"part":{}}})", row % 3), row % 5);
      }
      mirror.finish_maintenance();
      shards.push_back({ShardId{shard}, mirror.index.get_snapshot()});
    }
  }

  std::vector<Result<IndexHits>> search(std::span<const IndexQuery> queries, size_t min_part_row_count) {
    submission_count = 0;
    const auto submit = [&](const std::vector<SelectedShard>& part, std::span<const IndexQuery> part_queries,
                            QueryCallback on_result) {
      std::vector<IndexSnapshotPointer> snapshots(part.size());
      std::ranges::transform(part, snapshots.begin(), &SelectedShard::snapshot);
      const TimePoint deadline = ++submission_count == late_submission ? TimePoint() : TimePoint::max();
      engine.submit(std::move(snapshots), {part_queries.begin(), part_queries.end()}, deadline,
                    std::move(on_result));
    };
    const auto promises = std::make_shared<std::vector<std::promise<Result<IndexHits>>>>(queries.size());
    submit_split_searches(
        submit, shards, queries,
        [promises](size_t index, Result<IndexHits> hits) { (*promises)[index].set_value(std::move(hits)); },
        min_part_row_count);
    std::vector<Result<IndexHits>> results(queries.size());
    std::ranges::transform(*promises, results.begin(),
                           [](auto& promise) { return promise.get_future().get(); });
    return results;
  }

  CellCorpus corpus{CellDistribution::kClustered, 16, 1};
  std::deque<MirroredIndex> mirrors;
  std::vector<SelectedShard> shards;
  ScanEngine engine{{.thread_count = 3}};
  const std::shared_ptr<const std::string> filter = std::make_shared<std::string>(R"({"part":1})");
  size_t submission_count = 0;
  size_t late_submission = 0;  // Counted from 1. Its deadline has passed.
};

TEST_F(SplitSearchTest, returns_the_hits_of_an_undivided_search) {
  std::vector<IndexQuery> queries;
  queries.reserve(40);
  for (uint32_t index = 0; index < 40; ++index) {
    queries.push_back({.vector = corpus.generate_query(),
                       .k = 1 + index * index,
                       .filter_text = index % 4 == 0 ? nullptr : filter,
                       .collapse = index % 7 == 0});
  }
  const std::vector<Result<IndexHits>> expected = search(queries, SIZE_MAX);
  EXPECT_EQ(submission_count, 1);
  for (const size_t shards_per_part : {1, 3}) {
    const std::vector<Result<IndexHits>> actual = search(queries, shards_per_part * kShardRowCount);
    EXPECT_EQ(submission_count, shards_per_part == 1 ? 5 : 3);
    for (size_t index = 0; index < queries.size(); ++index) {
      EXPECT_FALSE(actual[index].value().empty());
      EXPECT_EQ(actual[index].value(), expected[index].value()) << index;
    }
  }
}

TEST_F(SplitSearchTest, fails_if_any_part_fails) {
  const IndexQuery query{.vector = corpus.generate_query(), .filter_text = filter};
  for (late_submission = 1; late_submission <= shards.size(); ++late_submission) {
    EXPECT_EQ(search({&query, 1}, 1).front().error().code, ErrorCode::kTimeout);
  }
}

}  // namespace
}  // namespace driftless
