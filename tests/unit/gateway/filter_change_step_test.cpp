// What bounds a step of a change by filter, and what it does with a document that it cannot change.
#include <gtest/gtest.h>

#include "storage/changes/step_planner.h"
#include "unit/gateway/memory_shard.h"

namespace driftless {
namespace {

class FilterChangeStepTest : public testing::Test {
 protected:
  static proto::LogRecord make_put(const std::string& id) {
    proto::LogRecord record;
    proto::Mutation& mutation = *record.mutable_write()->add_mutations();
    mutation.set_id(id);
    mutation.set_metadata(R"({"matter":"m1"})");
    return record;
  }

  bool put_passage(const std::string& id) { return !shard_.apply_record(make_put(id), cache_); }

  void put_passages(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(put_passage(fmt::format("p{}", index)));
    }
  }

  void start_update(const std::string& change_id, const std::string& value) {
    proto::LogRecord record;
    record.mutable_filter_change()->set_change_id(change_id);
    auto& definition = *record.mutable_filter_change()->mutable_start()->mutable_definition();
    definition.set_filter(R"({"matter":"m1"})");
    definition.mutable_update()->set_assignments(fmt::format(R"({{"{}":"{}"}})", change_id, value));
    definition.set_awaits_declarations(true);
    ASSERT_FALSE(shard_.apply_record(record, cache_));
  }

  Result<StepPlan> plan_next_step(size_t passage_count = StepLimits().passage_count) {
    const ChangeQueue queue = ChangeQueue::load(shard_, cache_, shard_.get_state()).value();
    return plan_step(shard_, queue, cache_, 0, scan_candidates(shard_, queue.get_changes()[0], 10000).value(),
                     cache_.get_blocked_documents().take_unplanned_keys(),
                     {.passage_count = passage_count, .cluster_version = ClusterVersion::kRelease040});
  }

  bool apply_step(const Result<StepPlan>& plan) {
    proto::LogRecord record;
    record.mutable_filter_change()->set_change_id(shard_.get_state().filter_changes(0).change_id());
    *record.mutable_filter_change()->mutable_step() = plan.value().step;
    return !shard_.apply_record(record, cache_);
  }

  proto::FilterChangeProgress get_progress() const {
    return find_change(shard_, shard_.get_state(), "first").value().progress();
  }

  MemoryShard shard_;
  ChangeCache cache_;
};

TEST_F(FilterChangeStepTest, step_is_limited_by_the_metadata_that_it_writes) {
  put_passages(300);
  start_update("first", std::string(12000, 'x'));
  const int document_count = plan_next_step().value().step.passage_ids_size();
  EXPECT_GT(document_count, 25);
  EXPECT_LT(document_count, 50);
}

TEST_F(FilterChangeStepTest, step_is_out_of_date_after_a_later_change_has_multiplied_its_cost) {
  put_passages(300);
  start_update("first", "x");
  const Result<StepPlan> plan = plan_next_step();
  start_update("second", std::string(12000, 'x'));
  EXPECT_FALSE(apply_step(plan));
  EXPECT_TRUE(apply_step(plan_next_step()));
}

TEST_F(FilterChangeStepTest, blocked_document_is_read_once_and_its_writes_are_not_logged_again) {
  ASSERT_TRUE(put_passage("ledger#0"));
  start_update("first", "x");
  const proto::WriteBatch write = make_put("ledger#7").write();
  EXPECT_TRUE(check_no_document_waits(cache_, shard_.get_state(), write));
  ASSERT_FALSE(put_passage("ledger#1"));
  const size_t read_count = shard_.get_document_read_count();
  EXPECT_FALSE(put_passage("ledger#2"));
  EXPECT_EQ(shard_.get_document_read_count(), read_count);
  EXPECT_FALSE(check_no_document_waits(cache_, shard_.get_state(), write));
  EXPECT_TRUE(check_no_document_waits(cache_, shard_.get_state(), make_put("ledger").write()));

  ASSERT_TRUE(apply_step(plan_next_step()));
  EXPECT_TRUE(check_no_document_waits(cache_, shard_.get_state(), write));
  EXPECT_TRUE(put_passage("ledger#2"));
}

TEST_F(FilterChangeStepTest, full_step_reports_how_many_blocked_documents_it_has) {
  put_passages(10);
  start_update("first", "x");
  for (const char* id : {"p9", "p8", "p7", "p6"}) {
    ASSERT_FALSE(put_passage(id));
  }
  const Result<StepPlan> plan = plan_next_step(2);
  EXPECT_EQ(plan.value().blocked_key_count, 2U);
  ASSERT_TRUE(apply_step(plan));
  EXPECT_TRUE(put_passage("p8"));
  EXPECT_FALSE(put_passage("p7"));
}

TEST_F(FilterChangeStepTest, damaged_text_delays_the_change_until_it_is_known_to_be_lost) {
  put_passages(3);
  shard_.set_damaged_ids({"p0"});
  start_update("first", "x");
  EXPECT_FALSE(plan_next_step());
  cache_.add_lost_texts(std::array<Version, 1>{1});
  ASSERT_TRUE(apply_step(plan_next_step()));
  EXPECT_EQ(get_progress().stage(), proto::FilterChangeProgress::FINISHED);
  EXPECT_EQ(get_progress().passage_count(), 2U);
  EXPECT_TRUE(get_progress().has_skipped_matches());
}

TEST_F(FilterChangeStepTest, lost_text_is_replaced_while_the_change_runs) {
  put_passages(10);
  shard_.set_damaged_ids({"p9"});
  cache_.add_lost_texts(std::array<Version, 1>{10});
  start_update("first", "x");
  ASSERT_FALSE(put_passage("p9"));
  ASSERT_TRUE(apply_step(plan_next_step(2)));
  EXPECT_EQ(get_progress().stage(), proto::FilterChangeProgress::RUNNING);
  EXPECT_TRUE(put_passage("p9"));
}

TEST_F(FilterChangeStepTest, update_waits_for_a_pending_declaration_and_skips_nothing) {
  put_passages(3);
  start_update("first", "x");
  const Result<StepPlan> plan = plan_next_step();
  shard_.apply_record(make_pending_declaration("matter"), cache_);
  EXPECT_FALSE(apply_step(plan));
  EXPECT_FALSE(put_passage("p1"));
  EXPECT_FALSE(plan_next_step());

  shard_.apply_record(make_pending_declaration(""), cache_);
  ASSERT_TRUE(apply_step(plan_next_step()));
  EXPECT_EQ(get_progress().passage_count(), 3U);
  EXPECT_FALSE(get_progress().has_skipped_matches());
}

TEST_F(FilterChangeStepTest, limit_of_running_changes_rejects_no_start_after_the_anchor) {
  const auto start_delete = [&](int index, bool is_anchor, bool has_cluster_version_2) {
    proto::LogRecord record;
    record.mutable_filter_change()->set_change_id(std::to_string(index));
    proto::FilterChangeStart& start = *record.mutable_filter_change()->mutable_start();
    start.mutable_definition()->set_filter(R"({"matter":"m1"})");
    start.mutable_definition()->mutable_removal();
    start.mutable_definition()->set_awaits_declarations(has_cluster_version_2);
    if (is_anchor) {
      start.add_shard_versions();
    }
    return !shard_.apply_record(record, cache_);
  };
  int index = 0;
  for (; index < kMaxRunningChangeCount; ++index) {
    ASSERT_TRUE(start_delete(index, /*is_anchor=*/false, /*has_cluster_version_2=*/false));
  }
  EXPECT_FALSE(start_delete(index, /*is_anchor=*/false, /*has_cluster_version_2=*/false));
  for (; index < 8 * kMaxRunningChangeCount; ++index) {
    ASSERT_TRUE(start_delete(index, /*is_anchor=*/true, /*has_cluster_version_2=*/true));
  }
  EXPECT_FALSE(start_delete(index, /*is_anchor=*/true, /*has_cluster_version_2=*/true));
  EXPECT_TRUE(start_delete(index, /*is_anchor=*/false, /*has_cluster_version_2=*/true));
}

TEST_F(FilterChangeStepTest, delete_skips_a_value_that_its_filter_cannot_decide) {
  for (const auto& [id, signed_value] : {std::pair{"undecided", "01/03/2024"}, {"decided", "2023-03-01"}}) {
    proto::LogRecord put = make_put(id);
    put.mutable_write()->mutable_mutations(0)->set_metadata(
        fmt::format(R"({{"signed":"{}"}})", signed_value));
    ASSERT_FALSE(shard_.apply_record(put, cache_));
  }
  proto::LogRecord record;
  record.mutable_filter_change()->set_change_id("first");
  auto& definition = *record.mutable_filter_change()->mutable_start()->mutable_definition();
  definition.set_filter(R"({"signed":{"none_of":2024}})");
  definition.mutable_removal();
  definition.set_skips_undecided_values(true);
  ASSERT_FALSE(shard_.apply_record(record, cache_));
  ASSERT_TRUE(apply_step(plan_next_step()));
  ASSERT_EQ(shard_.get_records().size(), 1U);
  EXPECT_TRUE(shard_.get_records().contains("undecided"));
  EXPECT_TRUE(get_progress().has_skipped_matches());
}

}  // namespace
}  // namespace driftless
