#include "index/scan/scheduler.h"

#include <gtest/gtest.h>

#include "unit/index/cell_corpus.h"

namespace driftless {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr TermKey kRareTerm = 123'456;

// Runs a one-thread scheduler on a clock that advances by the estimated cost of each task.
class SchedulerTest : public testing::Test {
 protected:
  struct Outcome {
    std::optional<Result<IndexHits>> hits;
    Duration latency{};
  };

  // Rows with one vector and distinct texts, and some with long lists of values.
  static void SetUpTestSuite() {
    std::mt19937_64 random(1);
    CellCorpus corpus(CellDistribution::kClustered, 16, 1);
    ShardIndex index(SpaceId{1}, {.defers_layouts_during_load = false});
    index.set_scorer(corpus.get_scorer());
    const EncodedVector tied_vector = encode_cell_passage({}, 16);
    for (uint64_t row = 0; row < kMaxTiedTextCount + 1; ++row) {
      index.put(
          {fmt::format("tied-{}", row), {row, row}, tied_vector, row % 2 == 0 ? R"({"even":true})" : ""});
    }
    for (uint64_t row = 0; row < 2000; ++row) {
      std::string values = "0";
      for (int count = 0; count < 100; ++count) {
        values += fmt::format(",{}", random() % 100'000);
      }
      const EncodedVector vector =
          row == 7 ? encode_cell_passage({.terms = {kRareTerm}}, 16) : corpus.generate_passage();
      index.put({std::to_string(row), {row, row}, vector, fmt::format(R"({{"amount":[{}]}})", values)});
    }
    index.publish();
    while (index.run_maintenance_step()) {
    }
    snapshot = index.get_snapshot();
    ordinary_query = {.vector = encode_cell_query({.terms = {{kRareTerm, 10}}}), .k = 1};
  }

  static std::vector<IndexQuery> make_expensive_queries() {
    std::string ranges = R"([{"amount":{"gte":0}})";
    for (int index = 1; index < 60; ++index) {
      ranges += fmt::format(R"(,{{"amount":{{"gte":{},"lt":{}}}}})", index, 90'000 + index);
    }
    return {{.filter = make_filter(R"({"even":true})"), .collapse = true},
            {.filter = make_filter(ranges + "]")}};
  }

  const Outcome& submit_query(const IndexQuery& query, Duration timeout = std::chrono::hours(1)) {
    Outcome& outcome = outcomes_.emplace_back();
    auto submission = std::make_shared<Submission>(
        Submission{SearchScope(snapshots_), now_, now_ + timeout,
                   [&outcome, this, start = now_](size_t, Result<IndexHits> hits) {
                     outcome = {std::move(hits), now_ - start};
                   }});
    scheduler_.add_search(std::make_unique<ScheduledSearch>(std::move(submission), 0, query));
    return outcome;
  }

  Outcome run_until_finished(const Outcome& outcome) {
    for (ScanTask task; !outcome.hits;) {
      if (scheduler_.take_task(now_, task)) {
        task.run_work(*workspace_);
        now_ += microseconds(200) + task.step_cost;
        scheduler_.finish_task(task);
      }
      for (const auto& search : scheduler_.take_finished_searches()) {
        search->deliver_result();
      }
    }
    return outcome;
  }

  static inline IndexSnapshotPointer snapshot;
  static inline IndexQuery ordinary_query;
  std::vector<IndexSnapshotPointer> snapshots_ = {snapshot};
  Scheduler scheduler_{{.max_queueing_delay = Duration::max()}};
  TimePoint now_ = TimePoint() + std::chrono::hours(1);

 private:
  std::deque<Outcome> outcomes_;
  std::unique_ptr<ScanWorkspace> workspace_ =
      std::make_unique<ScanWorkspace>(get_supported_instruction_sets().back());
};

TEST_F(SchedulerTest, ordinary_searches_overtake_expensive_ones_which_still_finish) {
  for (const IndexQuery& query : make_expensive_queries()) {
    const Outcome& alone = run_until_finished(submit_query(query));
    const Outcome& contended = submit_query(query);
    size_t ordinary_count = 0;
    for (; !contended.hits; ++ordinary_count) {
      const Outcome& ordinary = run_until_finished(submit_query(ordinary_query));
      ASSERT_EQ(ordinary.hits->value().at(0).id, "7");
      ASSERT_LT(ordinary.latency, milliseconds(3));
    }
    EXPECT_GT(ordinary_count, 1);
    EXPECT_EQ(contended.hits->value(), alone.hits->value());
  }
}

TEST_F(SchedulerTest, many_expensive_searches_share_one_budget) {
  const Duration baseline = run_until_finished(submit_query(ordinary_query)).latency;
  for (int count = 0; count < 100; ++count) {
    submit_query({.k = 1000, .collapse = true});
  }
  // The first window includes the budget's initial burst.
  constexpr int kWindowSearchCount = 500;
  for (int window_index = 0; window_index < 3; ++window_index) {
    Duration total{};
    for (int count = 0; count < kWindowSearchCount; ++count) {
      total += run_until_finished(submit_query(ordinary_query)).latency;
    }
    EXPECT_LT(total / kWindowSearchCount, baseline * 12 / 10) << "window_index " << window_index;
  }
  EXPECT_GT(scheduler_.count_queued_searches(), 0);
}

TEST_F(SchedulerTest, too_many_expensive_searches_are_refused_before_their_deadline_or_answered) {
  constexpr Duration kRefusalDelay = std::chrono::seconds(1);
  std::vector<const Outcome*> outcomes;
  while (outcomes.size() < 100 || !outcomes.back()->hits) {
    if (outcomes.size() < 100) {
      outcomes.push_back(
          &submit_query({.vector = ordinary_query.vector, .k = 1000, .refusal_time = now_ + kRefusalDelay},
                        kRefusalDelay + milliseconds(10)));
    }
    for (const TimePoint end_time = now_ + milliseconds(25); now_ < end_time;) {
      run_until_finished(submit_query(ordinary_query));
    }
  }
  size_t answered_count = 0;
  for (const Outcome* outcome : outcomes) {
    const Result<IndexHits> hits = run_until_finished(*outcome).hits.value();
    EXPECT_TRUE(hits || hits.error().code == ErrorCode::kOverloaded);
    answered_count += hits ? 1 : 0;
  }
  EXPECT_GT(answered_count, 20);
  EXPECT_LT(answered_count, 60);
}

TEST_F(SchedulerTest, a_simple_filter_over_many_small_shards_is_ordinary) {
  ShardIndex index(SpaceId{1}, {});
  for (uint64_t row = 0; row < 200; ++row) {
    index.put({std::to_string(row),
               {row, row},
               kZeroVector,
               fmt::format(R"({{"amount":[{},-1,-2,-3,-4,-5,-6,-7,-8,-9]}})", row)});
  }
  index.publish();
  snapshots_.assign(400, index.get_snapshot());
  const IndexQuery query{.filter = make_filter(R"({"amount":7})")};
  const Duration alone = run_until_finished(submit_query(query)).latency;
  const Outcome& contended = submit_query(query);
  snapshots_ = {snapshot};
  while (!contended.hits) {
    run_until_finished(submit_query(ordinary_query));
  }
  EXPECT_LT(contended.latency, 4 * alone);
}

TEST_F(SchedulerTest, stops_a_running_search_at_its_deadline) {
  for (const IndexQuery& query : make_expensive_queries()) {
    const Outcome& outcome = run_until_finished(submit_query(query, milliseconds(1)));
    EXPECT_EQ(outcome.hits->error().code, ErrorCode::kTimeout);
    EXPECT_LT(outcome.latency, milliseconds(3));
    EXPECT_EQ(scheduler_.count_queued_searches(), 0);
  }
}

TEST_F(SchedulerTest, an_older_search_takes_all_its_steps_first) {
  CellCorpus corpus(CellDistribution::kClustered, 16, 1);
  MirroredIndex mirrored;
  mirrored.index.set_scorer(corpus.get_scorer());
  const EncodedVector vector = corpus.generate_passage();
  for (int row = 0; row < 4000; ++row) {  // Without a layout, these take two steps.
    mirrored.put(std::to_string(row), vector);
  }
  mirrored.index.publish();
  snapshots_ = {mirrored.index.get_snapshot()};
  const IndexQuery query{corpus.generate_query(), 20};
  run_until_finished(submit_query(query));  // Builds the rows' signatures.
  const Duration alone = run_until_finished(submit_query(query)).latency;
  ASSERT_GT(alone, microseconds(800));
  const Outcome& older = submit_query(query);
  now_ += milliseconds(1);
  const Outcome& newer = submit_query(query);
  run_until_finished(newer);
  EXPECT_EQ(older.latency, alone + milliseconds(1));
}

TEST_F(SchedulerTest, stops_a_cancelled_search) {
  IndexQuery query = make_expensive_queries().back();
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  query.is_cancelled = is_cancelled;
  const Outcome& outcome = submit_query(query);
  run_until_finished(submit_query(ordinary_query));
  *is_cancelled = true;
  EXPECT_EQ(run_until_finished(outcome).hits->error().code, ErrorCode::kTimeout);
}

TEST_F(SchedulerTest, returns_tied_texts_only_up_to_the_limit) {
  const Outcome& beyond_limit = submit_query({.collapse = true});
  const Outcome& within_limit = submit_query(make_expensive_queries().front());
  EXPECT_EQ(run_until_finished(beyond_limit).hits->error().code, ErrorCode::kTooLarge);
  EXPECT_EQ(run_until_finished(within_limit).hits->value().size(), kMaxTiedTextCount / 2 + 1);
}

}  // namespace
}  // namespace driftless
