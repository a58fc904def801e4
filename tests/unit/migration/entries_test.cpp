#include "common/hash.h"
#include "migration/moves/protocol.h"
#include "migration/moves/shard_pages.h"
#include "migration/moves/stored_state.h"
#include "migration/moves/whole_documents.h"
#include "migration/storage_migration.h"
#include "proto/document.pb.h"
#include "proto/legacy_write.pb.h"
#include "query/filter.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Change = proto::legacy::DocumentLockChange;

// The texts and metadata are kept as unknown fields.
proto::legacy::WriteBatch make_legacy_write(const std::string& request_id, const Edits& edits,
                                            const std::string& metadata = "") {
  proto::WriteBatch write = make_write(request_id, edits).write();
  for (proto::Mutation& mutation : *write.mutable_mutations()) {
    mutation.set_metadata(metadata);
  }
  proto::legacy::WriteBatch legacy;
  EXPECT_TRUE(legacy.ParseFromString(write.SerializeAsString()));
  return legacy;
}

proto::LogRecord make_legacy_record(const proto::legacy::WriteBatch& write) {
  proto::legacy::LogRecord legacy;
  *legacy.mutable_write() = write;
  proto::LogRecord record;
  EXPECT_TRUE(record.ParseFromString(legacy.SerializeAsString()));
  return record;
}

class EntriesTest : public testing::Test, protected TestStorage {
 protected:
  // kShard is the last one.
  static constexpr uint32_t kShardCount = 256;

  EntriesTest() : TestStorage(&get_storage_migration()) { commit(make_open_space(kFirstSpace)); }

  void commit_legacy(const proto::legacy::WriteBatch& write) { commit(make_legacy_record(write)); }

  void mark_unfinished(uint64_t owner, int64_t time_ms, std::string_view document_id,
                       const proto::legacy::UnfinishedDocumentMarks& marks = {}) {
    proto::legacy::WriteBatch write;
    Change& change = *write.mutable_lock_change();
    change.set_owner(owner);
    change.set_time_ms(time_ms);
    change.set_revokes_by_owner(true);
    proto::legacy::UnfinishedDocument& row = *change.mutable_state_update()->add_unfinished_documents();
    ASSERT_TRUE(row.ParseFromString(marks.SerializeAsString()));
    row.set_id_digest(compute_sha256(document_id).substr(0, 16));
    commit_legacy(write);
  }

  proto::MigrationState get_migration_state() const { return parse_migration_state(store->get_state()); }

  // Carries out the primary's tasks for the goal.
  void reach_goal(proto::MigrationCommand::Goal goal) {
    proto::MigrationCommand command;
    command.set_goal(goal);
    command.set_shard_count(kShardCount);
    proto::ShardMigrationReport report;
    report.mutable_census();
    *report.mutable_state() = get_migration_state();
    ShardTask task = plan_shard_task(command, report);
    if (task.kind == ShardTask::Kind::kSweep) {
      const auto& hashes = report.state().unfinished_document_hashes();
      const auto view = store->create_view();
      absl::flat_hash_set<uint64_t> reported_hashes(hashes.begin(), hashes.end());
      const std::vector<uint64_t> whole_hashes = list_whole_document_hashes(*view).value();
      reported_hashes.insert(whole_hashes.begin(), whole_hashes.end());
      const auto incomplete_hashes = find_incomplete_documents(kShard, *view, reported_hashes, false).value();
      ASSERT_TRUE(read_sweep(kShard, *view, report.state(), incomplete_hashes, *task.step.mutable_sweep()));
    }
    proto::LogRecord record;
    record.set_migration_step(task.step.SerializeAsString());
    commit(record);
    commit(record);  // As after a timeout.
  }

  void finish_migration() {
    using Command = proto::MigrationCommand;
    for (const Command::Goal goal : {Command::SEAL, Command::SWITCH, Command::SWEEP, Command::FINISH}) {
      reach_goal(goal);
    }
  }

  static std::string find_own_document(std::string_view prefix) {
    int number = 0;
    while (compute_shard(fmt::format("{}{}", prefix, number), kShardCount) != kShard) {
      ++number;
    }
    return fmt::format("{}{}", prefix, number);
  }

  proto::DocumentPageResponse read_document(const std::string& id) const {
    proto::DocumentPageRequest request;
    request.set_document_id(id);
    request.set_limit(10);
    return store->find_document_page(request, {}).value();
  }

  static proto::LogRecord make_copy(const std::string& id) {
    proto::LogRecord record = make_write("", {{id, "copy"}});
    record.mutable_write()->set_migration_version_floor(1000);
    return record;
  }
};

TEST_F(EntriesTest, legacy_batch_with_a_revoked_token_changes_nothing) {
  const auto write_with_token = [&](const std::string& id, uint64_t token, uint64_t owner) {
    proto::legacy::WriteBatch write = make_legacy_write(id, {{id, "text"}});
    write.mutable_fencing_token()->set_token(token);
    write.mutable_fencing_token()->set_owner(owner);
    write.mutable_fencing_token()->set_min_token(token);
    write.mutable_fencing_token()->add_exempt_owners(7);
    commit_legacy(write);
  };
  write_with_token("successor", 20, 1);
  write_with_token("revoked", 10, 2);
  write_with_token("exempt", 10, 7);
  EXPECT_THAT(read_all_texts(*store), ElementsAre(testing::Key("exempt"), testing::Key("successor")));
}

TEST_F(EntriesTest, legacy_retry_undoes_no_later_write) {
  commit_legacy(make_legacy_write("first", {{"a", "first"}, {"b", "first"}}));
  commit_legacy(make_legacy_write("later", {{"a", ""}, {"b", "later"}}));
  commit_legacy(make_legacy_write("first", {{"a", "first"}, {"b", "first"}}));
  proto::legacy::WriteBatch renamed = make_legacy_write("other", {{"c", "new"}, {"b", "first"}});
  proto::legacy::EarlierBatch& earlier = *renamed.add_earlier_batches();
  earlier.set_request_id("first");
  earlier.add_mutation_indexes(1);
  earlier.add_earlier_indexes(1);
  commit_legacy(renamed);
  EXPECT_THAT(read_all_texts(*store), ElementsAre(testing::Pair("b", "later"), testing::Pair("c", "new")));
  EXPECT_EQ(store->get_state().last_version(), 5);
}

TEST_F(EntriesTest, only_the_holder_of_a_legacy_lock_marks_a_document) {
  mark_unfinished(1, 0, "held");
  mark_unfinished(2, 3000, "waiting");
  mark_unfinished(2, 3001, "taken over");
  reach_goal(proto::MigrationCommand::FREEZE);
  EXPECT_THAT(get_migration_state().unfinished_document_hashes(),
              testing::UnorderedElementsAre(hash_unfinished_document(compute_sha256("held")),
                                            hash_unfinished_document(compute_sha256("taken over"))));
}

TEST_F(EntriesTest, shard_accepts_copies_during_the_migration_and_writes_after_it) {
  const std::string id = find_own_document("lease");
  EXPECT_FALSE(commit(make_copy(id + "#0")).versions);
  reach_goal(proto::MigrationCommand::FREEZE);
  EXPECT_FALSE(commit(make_write("", {{id + "#0", "write"}})).versions);
  EXPECT_THAT(commit(make_copy(id + "#0")).versions.value(), ElementsAre(1001));
  EXPECT_EQ(count_visible_passages(store->get_state()), 0);
  finish_migration();
  EXPECT_TRUE(commit(make_write("", {{id + "#0", ""}})).versions);
  EXPECT_FALSE(commit(make_copy(id + "#0")).versions);
  EXPECT_THAT(read_all_texts(*store), IsEmpty());
}

TEST_F(EntriesTest, damaged_passage_is_deleted_only_until_the_copy_has_passed_it) {
  const auto commit_step = [&](const proto::MigrationStep& step) {
    proto::LogRecord record;
    record.set_migration_step(step.SerializeAsString());
    commit(record);
  };
  const auto delete_version = [&](Version version) {
    proto::MigrationStep step;
    step.mutable_delete_damaged()->set_version(version);
    commit_step(step);
    commit_step(step);
  };
  commit_legacy(make_legacy_write("", {{"a#0", "copied"}, {"a#1", "damaged"}, {"a#2", "sealed"}}));
  delete_version(1);
  reach_goal(proto::MigrationCommand::FREEZE);
  proto::MigrationStep progress;
  progress.mutable_copy_progress()->set_copied_version(1);
  commit_step(progress);
  delete_version(1);
  delete_version(2);
  reach_goal(proto::MigrationCommand::SEAL);
  delete_version(3);
  EXPECT_THAT(read_all_texts(*store), ElementsAre(testing::Key("a#0"), testing::Key("a#2")));
  EXPECT_EQ(count_visible_passages(store->get_state()), 2);
}

TEST_F(EntriesTest, sweep_deletes_what_has_moved_and_lists_each_staying_passage_once) {
  const std::string whole = find_own_document("whole");
  const std::string mixed = find_own_document("mixed");
  commit_legacy(make_legacy_write("", {{whole + "#1", "own"}, {"moving#1", "text"}}));
  mark_unfinished(1, 0, mixed);
  reach_goal(proto::MigrationCommand::FREEZE);
  commit(make_copy(whole + "#0"));
  commit(make_copy(mixed + "#0"));
  finish_migration();
  EXPECT_THAT(read_all_texts(*store), ElementsAre(testing::Key(mixed + "#0"), testing::Key(whole + "#0"),
                                                  testing::Key(whole + "#1")));
  EXPECT_EQ(read_document(whole).passages_size(), 2);
  EXPECT_TRUE(read_document(mixed).is_incomplete());
}

TEST_F(EntriesTest, document_that_a_change_by_filter_has_listed_is_incomplete_only_if_it_is_mixed) {
  proto::legacy::UnfinishedDocumentMarks update;
  update.mutable_update_mark()->add_indexes()->set_last(1);
  update.mutable_update_mark()->add_field_hashes(hash_bytes(compute_sha256("status")));
  proto::legacy::UnfinishedDocumentMarks wide_update = update;
  wide_update.mutable_update_mark()->clear_field_hashes();
  wide_update.mutable_update_mark()->set_covers_all_fields(true);
  proto::legacy::UnfinishedDocumentMarks finished_deletion;
  auto& deleted_range = *finished_deletion.mutable_delete_mark()->add_indexes();
  deleted_range.set_first(1);
  deleted_range.set_last(2);
  proto::legacy::UnfinishedDocumentMarks deletion;
  deletion.mutable_delete_mark()->add_indexes()->set_last(1);
  proto::legacy::UnfinishedDocumentMarks write = update;
  write.set_change_id("write");
  const std::string signed_metadata = R"({"status":"signed"})";
  const std::string paged_metadata = R"({"page":2,"status":"signed"})";
  struct Case {
    std::string id;
    proto::legacy::UnfinishedDocumentMarks marks;
    std::vector<std::string> metadata;  // By passage.
    bool is_incomplete;
  };
  const std::vector<Case> cases{
      {find_own_document("updated"), update, {signed_metadata, signed_metadata}, false},
      {find_own_document("half-updated"), update, {signed_metadata, R"({"status":"draft"})"}, true},
      {find_own_document("other-field"), update, {signed_metadata, paged_metadata}, false},
      {find_own_document("all-fields"), wide_update, {signed_metadata, paged_metadata}, true},
      {find_own_document("other-passage"), update, {signed_metadata, signed_metadata, ""}, false},
      {find_own_document("deleted"), finished_deletion, {signed_metadata}, false},
      {find_own_document("partly-deleted"), finished_deletion, {signed_metadata, signed_metadata}, true},
      {find_own_document("undeleted-part"), deletion, {signed_metadata, paged_metadata, ""}, false},
      {find_own_document("undeleted"), deletion, {signed_metadata, signed_metadata}, false},
      {find_own_document("half-deleted"), deletion, {signed_metadata}, true},
      {find_own_document("written"), write, {signed_metadata, signed_metadata}, true}};
  for (const Case& each : cases) {
    for (size_t index = 0; index < each.metadata.size(); ++index) {
      commit_legacy(
          make_legacy_write("", {{fmt::format("{}#{}", each.id, index), "text"}}, each.metadata[index]));
    }
    mark_unfinished(1, 0, each.id, each.marks);
  }
  reach_goal(proto::MigrationCommand::FREEZE);
  finish_migration();
  for (const Case& each : cases) {
    EXPECT_EQ(read_document(each.id).is_incomplete(), each.is_incomplete) << each.id;
  }
}

}  // namespace
}  // namespace driftless
