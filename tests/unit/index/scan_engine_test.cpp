#include "index/scan_engine.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "unit/index/reference_index.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

using FutureHits = std::future<Result<IndexHits>>;

FutureHits submit_query(ScanEngine& engine, std::vector<IndexSnapshotPointer> snapshots,
                        const IndexQuery& query, TimePoint deadline = TimePoint::max()) {
  auto promise = std::make_unique<std::promise<Result<IndexHits>>>();
  FutureHits future = promise->get_future();
  engine.submit(std::move(snapshots), {query}, deadline,
                [promise = std::move(promise)](size_t, Result<IndexHits> hits) {
                  promise->set_value(std::move(hits));
                });
  return future;
}

// Occupies the only thread of an engine until the returned promise is set.
std::promise<void> block_engine(ScanEngine& engine) {
  std::promise<void> release;
  const auto blocked = std::make_shared<std::promise<void>>();
  const std::future<void> is_blocked = blocked->get_future();
  engine.submit({}, {{}}, TimePoint::max(),
                [blocked, released = release.get_future()](size_t, const Result<IndexHits>&) {
                  blocked->set_value();
                  released.wait();
                });
  is_blocked.wait();
  return release;
}

TEST(ScanEngineTest, keeps_each_submission_to_its_snapshots) {
  std::mt19937_64 random(1);
  ScanEngine engine({.max_queueing_delay = Duration::max()});
  std::promise<void> release = block_engine(engine);
  std::array<MirroredIndex, 3> shards;
  std::vector<std::pair<FutureHits, IndexHits>> searches;
  for (int submission = 0; submission < 40; ++submission) {
    std::vector<IndexSnapshotPointer> snapshots;
    ReferenceIndex merged;
    for (size_t shard = 0; shard < shards.size(); ++shard) {
      for (int edit = 0; edit < 10; ++edit) {
        shards[shard].put(fmt::format("{}-{}", random() % 50, shard), generate_uniform_vector(random, 1));
      }
      shards[shard].index.publish();
      if (random() % 3 != 0) {
        snapshots.push_back(shards[shard].index.get_snapshot());
        merged.insert(shards[shard].reference.begin(), shards[shard].reference.end());
      }
    }
    const IndexQuery query{generate_uniform_vector(random, 1), 20};
    searches.emplace_back(submit_query(engine, snapshots, query), search_reference(merged, query));
  }
  release.set_value();
  for (auto& [future, expected] : searches) {
    EXPECT_EQ(future.get().value(), expected);
  }
}

TEST(ScanEngineTest, concurrent_searches_see_every_row_once) {
  std::mt19937_64 random(2);
  MirroredIndex mirrored({.segment_capacity = 128});
  ScanEngine engine({.thread_count = 3, .max_queueing_delay = Duration::max()});
  std::vector<std::tuple<IndexSnapshotPointer, IndexQuery, IndexHits>> cases;
  for (int row = 1; row <= 2000; ++row) {
    mirrored.put(std::to_string(row), generate_uniform_vector(random, 2),
                 fmt::format(R"({{"part":{}}})", row % 3));
    if (row % 100 == 0) {
      mirrored.finish_maintenance();
      const IndexQuery query{generate_uniform_vector(random, 2), row % 200 == 0 ? 5U : 2000U,
                             row % 300 == 0 ? make_filter(R"({"part":["1"]})") : nullptr};
      cases.emplace_back(mirrored.index.get_snapshot(), query, search_reference(mirrored.reference, query));
    }
  }
  std::array<std::jthread, 6> clients;
  for (size_t client = 0; client < clients.size(); ++client) {
    clients[client] = std::jthread([&, client] {
      for (size_t index = 0; index < 60; ++index) {
        const auto& [snapshot, query, expected] = cases[(index * 7 + client * 3) % cases.size()];
        EXPECT_EQ(engine.search({snapshot}, {query}).value()[0], expected);
      }
    });
  }
}

TEST(ScanEngineTest, answers_every_submission_when_stopped_under_load) {
  MirroredIndex mirrored({.segment_capacity = 16});
  for (int row = 0; row < 500; ++row) {
    mirrored.put(std::to_string(row), kZeroVector, R"({"kind":"clause"})");
  }
  mirrored.index.publish();
  for (int attempt = 0; attempt < 30; ++attempt) {
    ScanEngine engine({.thread_count = 3, .max_queueing_delay = Duration::max()});
    std::vector<FutureHits> futures(20);
    std::ranges::generate(futures, [&] {
      return submit_query(engine, {mirrored.index.get_snapshot()},
                          {.filter = make_filter(R"({"kind":["clause"]})")});
    });
    futures[attempt % futures.size()].wait();
    engine.stop();
    for (FutureHits& future : futures) {
      const Result<IndexHits> result = future.get();
      EXPECT_TRUE(result ? result->size() == 10 : result.error().code == ErrorCode::kUnavailable);
    }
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
  const IndexSnapshotPointer snapshot = ShardIndex(SpaceId{1}).get_snapshot();
  EXPECT_EQ(engine.search({snapshot}, {{encode_code({-128})}}).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(engine.search({snapshot}, {{"short"}}).error().code, ErrorCode::kInvalidArgument);
}

TEST(ScanEngineTest, parses_filter_text_and_fails_only_the_query_with_a_malformed_one) {
  MirroredIndex mirrored;
  mirrored.put("a", kZeroVector, R"({"part":1})");
  mirrored.put("b", kZeroVector, R"({"part":2})");
  mirrored.index.publish();
  ScanEngine engine({});
  const auto submit_filter = [&](const char* text) {
    return submit_query(engine, {mirrored.index.get_snapshot()},
                        {.filter_text = std::make_shared<std::string>(text)});
  };
  FutureHits malformed = submit_filter(R"({"part":)");
  const IndexHits hits = submit_filter(R"({"part":2})").get().value();
  EXPECT_EQ(malformed.get().error().code, ErrorCode::kInvalidArgument);
  ASSERT_EQ(hits.size(), 1);
  EXPECT_EQ(hits[0].id, "b");
}

TEST(ScanEngineTest, answers_every_query_with_a_long_filter_under_its_own_index) {
  MirroredIndex mirrored;
  mirrored.put("a", kZeroVector, R"({"part":1})");
  mirrored.put("b", kZeroVector, R"({"part":2})");
  mirrored.index.publish();
  const auto make_query = [](const char* text) {
    return IndexQuery{.filter_text =
                          std::make_shared<std::string>(std::string(kMaxInlineFilterBytes, ' ') + text)};
  };
  ScanEngine engine({.max_queueing_delay = Duration::max()});
  const auto hits = engine
                        .search({mirrored.index.get_snapshot()},
                                {make_query(R"({"part":2})"), {}, make_query(R"({"part":1})")})
                        .value();
  EXPECT_EQ(hits[0], IndexHits{hits[1].at(1)});
  EXPECT_EQ(hits[2], IndexHits{hits[1].at(0)});
  EXPECT_EQ(engine.search({}, {make_query("{")}).error().code, ErrorCode::kInvalidArgument);
  engine.stop();
  EXPECT_EQ(engine.search({}, {make_query("{}")}).error().code, ErrorCode::kUnavailable);
}

TEST(ScanEngineTest, drops_expired_submission) {
  ScanEngine engine({});
  EXPECT_EQ(submit_query(engine, {}, {}, Clock::now() - milliseconds(1)).get().error().code,
            ErrorCode::kTimeout);
}

TEST(ScanEngineTest, refuses_while_overloaded_and_recovers) {
  ScanEngine engine({.max_queueing_delay = milliseconds(1)});
  std::promise<void> release = block_engine(engine);
  FutureHits waiting = submit_query(engine, {}, {});
  std::this_thread::sleep_for(milliseconds(3));
  EXPECT_EQ(engine.search({}, {{}}).error().code, ErrorCode::kOverloaded);
  release.set_value();
  EXPECT_TRUE(waiting.get().has_value());
  EXPECT_TRUE(engine.search({}, {{}}).has_value());
}

TEST(ScanEngineTest, refuses_after_stop) {
  ScanEngine engine({});
  engine.stop();
  EXPECT_EQ(engine.search({}, {{}}).error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace driftless
