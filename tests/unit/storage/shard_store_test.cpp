#include <gtest/gtest-spi.h>

#include <random>

#include "access/stored_wall_values.h"
#include "replication/deduplication.h"
#include "replication/line_outcomes.h"
#include "replication/write_condition.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class ShardStoreTest : public testing::Test, protected TestStorage {
 protected:
  void SetUp() override { commit(make_open_space(kFirstSpace)); }

  std::vector<Version> list_versions_with_vectors(SpaceId space) const {
    std::vector<Version> versions;
    EXPECT_TRUE(store->create_view()->visit_vectors(space, {},
                                                    [&](PassageRecord& record, const StoredVector* vector) {
                                                      if (vector != nullptr) {
                                                        versions.push_back(record.version);
                                                      }
                                                      return true;
                                                    }));
    return versions;
  }
};

TEST_F(ShardStoreTest, refuses_entry_with_unknown_kind_or_field) {
  proto::LogRecord write = make_write("request", {{"a", "text"}});
  const std::string unknown_field = "\xC0\x3E\x01";  // Field 1000.
  ASSERT_TRUE(write.mutable_write()->mutable_mutations(0)->MergeFromString(unknown_field));
  for (const std::string& payload : {unknown_field, write.SerializeAsString()}) {
    const auto applied = store->apply({{{LogPosition{2}, Epoch{1}, payload}}});
    ASSERT_FALSE(applied);
    EXPECT_THAT(applied.error().message, testing::HasSubstr("has field 1000"));
    reopen();
    EXPECT_THAT(read_all_texts(*store), IsEmpty());
    EXPECT_LT(store->get_state().applied_position(), 2);
  }
  EXPECT_EQ(failure_count, 0);  // The database does not count as damaged.
}

TEST_F(ShardStoreTest, matches_reference_model_across_restarts) {
  std::mt19937 random(7);
  std::map<std::string, std::string> expected;
  Version last_version = 0;
  for (int round = 0; round < 300; ++round) {
    Edits edits(1 + random() % 8);
    for (auto& [id, text] : edits) {
      id = std::to_string(random() % 20);
      text = random() % 3 == 0 ? "" : std::to_string(random());
      expected[id] = text;
    }
    std::erase_if(expected, [](const auto& passage) { return passage.second.empty(); });
    const AppliedEntry applied = commit(make_write(std::to_string(round), edits));
    for (const Version version : applied.versions.value()) {
      ASSERT_EQ(version, ++last_version);
    }
    if (round % 7 == 0) {
      ASSERT_TRUE(store->purge_superseded_versions());
    }
    if (round % 100 == 50) {
      reopen();
    }
    ASSERT_EQ(read_all_texts(*store), expected);
    ASSERT_EQ(store->get_state().passage_count(), expected.size());
    const std::string& id = edits.back().first;
    ASSERT_EQ(store->find_passage(id).value().value_or(proto::StoredPassage()).text(), edits.back().second);
  }
}

TEST_F(ShardStoreTest, reports_each_change_of_one_id_in_order) {
  const AppliedEntry applied =
      commit(make_write("", {{"a", "one"}, {"a", "two"}, {"a", ""}, {"unknown", ""}}));
  EXPECT_THAT(applied.versions.value(), ElementsAre(1, 2, 3, 4));
  ASSERT_EQ(applied.changes.size(), 3);
  EXPECT_FALSE(applied.changes[0].previous);
  EXPECT_EQ(applied.changes[1].previous, applied.changes[0].current);
  EXPECT_EQ(applied.changes[1].text, "two");
  EXPECT_EQ(applied.changes[2].previous, applied.changes[1].current);
  EXPECT_FALSE(applied.changes[2].current);
}

TEST_F(ShardStoreTest, applies_retried_write_once) {
  commit(make_write("first", {{"a", "old"}}));
  commit(make_write("second", {{"a", ""}}));
  reopen();
  const AppliedEntry retry = commit(make_write("first", {{"a", "old"}}, {kFirstSpace, kSecondSpace}));
  EXPECT_THAT(retry.versions.value(), ElementsAre(1));
  EXPECT_THAT(retry.changes, IsEmpty());
  EXPECT_THAT(read_all_texts(*store), IsEmpty());
}

TEST_F(ShardStoreTest, redacted_duplicate_returns_the_recorded_versions) {
  proto::LogRecord record = make_write("key", {{"a", "one"}, {"b", "two"}});
  EXPECT_FALSE(redact_decided_lines(*record.mutable_write(), store->find_line_outcomes("key").value()));
  commit(record);
  EXPECT_TRUE(redact_decided_lines(*record.mutable_write(), store->find_line_outcomes("key").value()));
  EXPECT_THAT(record.SerializeAsString(), testing::Not(testing::HasSubstr("one")));
  const AppliedEntry duplicate = commit(record);
  EXPECT_THAT(duplicate.versions.value(), ElementsAre(1, 2));
  EXPECT_THAT(duplicate.changes, IsEmpty());
}

TEST_F(ShardStoreTest, redacted_duplicate_without_a_request_record_is_rejected_and_not_recorded) {
  commit(make_write("other", {{"b", "two"}}));
  const proto::LogRecord record = make_write("key", {{"a", "one"}});
  proto::LogRecord redacted = record;
  ASSERT_TRUE(redact_decided_lines(*redacted.mutable_write(), store->find_line_outcomes("other").value()));
  EXPECT_EQ(commit(redacted).versions.error().code, ErrorCode::kSpaceMismatch);
  commit(record);
  EXPECT_THAT(read_all_texts(*store), ElementsAre(Pair("a", "one"), Pair("b", "two")));
}

TEST_F(ShardStoreTest, retry_in_other_batches_applies_exactly_the_undecided_lines) {
  const auto commit_lines = [&](const Edits& edits, std::initializer_list<uint32_t> line_indexes) {
    proto::LogRecord record = make_write("key", edits);
    record.mutable_write()->mutable_line_indexes()->Assign(line_indexes.begin(), line_indexes.end());
    return commit(record).versions.value();
  };
  EXPECT_THAT(commit_lines({{"b", "two"}, {"d", "four"}}, {1, 3}), ElementsAre(1, 2));
  commit(make_write("later", {{"b", ""}}));
  EXPECT_THAT(commit_lines({{"a", "one"}, {"b", "two"}}, {0, 1}), ElementsAre(4, 1));
  EXPECT_THAT(commit_lines({{"a", "one"}, {"c", "three"}, {"d", "four"}}, {0, 2, 3}), ElementsAre(4, 5, 2));
  EXPECT_THAT(read_all_texts(*store), ElementsAre(Pair("a", "one"), Pair("c", "three"), Pair("d", "four")));
}

TEST_F(ShardStoreTest, rejects_write_without_digests_in_an_open_space_but_allows_its_retry) {
  commit(make_open_space(kSecondSpace));
  EXPECT_EQ(commit(make_write("key", {{"a", "one"}})).versions.error().code, ErrorCode::kSpaceMismatch);
  const AppliedEntry retry = commit(make_write("key", {{"a", "one"}}, {kSecondSpace, kFirstSpace}));
  EXPECT_EQ(retry.changes.at(0).current->find_digest(kFirstSpace),
            hash_bytes("one", to_underlying(kFirstSpace)));
}

TEST_F(ShardStoreTest, leaves_the_mutations_of_a_walled_passage_undecided_until_they_have_verdicts) {
  proto::LogRecord walled = make_write("", {{"walled", "secret"}});
  walled.mutable_write()->mutable_mutations(0)->set_metadata(R"({"matter":"x"})");
  commit(walled);
  proto::LogRecord restricted = make_write("", {{"walled", ""}, {"walled", "overwritten"}, {"new", "text"}});
  proto::WriteBatch& batch = *restricted.mutable_write();
  batch.set_request_id("restricted");
  batch.mutable_wall_protection()->add_folded_field_names("matter");
  batch.mutable_wall_protection()->set_is_caller_restricted(true);
  const AppliedEntry first = commit(restricted);
  EXPECT_THAT(first.versions.value(), ElementsAre(kUndecidedVersion, kUndecidedVersion, 2));
  ASSERT_EQ(first.refusals.size(), 1);
  EXPECT_EQ(first.refusals[0].unchecked_values().replaced(), R"({"matter":"x"})");

  proto::WallVerdict& outdated = *batch.mutable_mutations(0)->add_wall_verdicts();
  outdated.set_values_digest(compute_values_digest({}));
  outdated.set_outcome(proto::WallVerdict::ADMITTED);
  EXPECT_THAT(commit(restricted).versions.value(), ElementsAre(kUndecidedVersion, kUndecidedVersion, 2));
  for (const int index : {0, 1}) {
    proto::WallVerdict& verdict = *batch.mutable_mutations(index)->add_wall_verdicts();
    verdict.set_values_digest(compute_values_digest(first.refusals[0].unchecked_values()));
    verdict.set_outcome(proto::WallVerdict::PASSAGE_HIDDEN);
  }
  EXPECT_THAT(commit(restricted).versions.value(), ElementsAre(0, 0, 2));
  EXPECT_THAT(read_all_texts(*store), ElementsAre(Pair("new", "text"), Pair("walled", "secret")));
}

TEST_F(ShardStoreTest, keeps_superseded_version_until_the_second_purge) {
  commit(make_write("", {{"a", "old"}}));
  ASSERT_TRUE(store->write_vectors(kFirstSpace, {{{.version = 1}}}));
  commit(make_write("", {{"a", "new"}}));
  ASSERT_TRUE(store->purge_superseded_versions());
  EXPECT_EQ(store->fetch_passage(1).value().value().text(), "old");
  ASSERT_TRUE(store->purge_superseded_versions());
  EXPECT_FALSE(store->fetch_passage(1).value());
  EXPECT_FALSE(store->create_view()->find_vector(kFirstSpace, 1).value());
  EXPECT_EQ(store->fetch_passage(2).value().value().text(), "new");
}

TEST_F(ShardStoreTest, view_ignores_later_writes) {
  commit(make_write("", {{"a", "old"}}));
  const auto view = store->create_view();
  commit(make_write("", {{"a", ""}}));
  EXPECT_EQ(view->get_state().passage_count(), 1);
  EXPECT_EQ(view->find_record("a").value().value().version, 1);
  EXPECT_FALSE(store->create_view()->find_record("a").value());
}

TEST_F(ShardStoreTest, stores_vectors_with_their_measured_space) {
  commit(make_write("", {{"a", "1"}, {"b", "2"}, {"c", "3"}}));
  const StoredVector drifted{.version = 3, .measured_space = SpaceId{99}, .vector = "drifted"};
  ASSERT_TRUE(store->write_vectors(kFirstSpace, {{{.version = 1}, drifted}}));
  commit(make_write("", {{"a", ""}}));
  reopen();
  EXPECT_THAT(list_versions_with_vectors(kFirstSpace), ElementsAre(3));
  EXPECT_EQ(store->create_view()->find_vector(kFirstSpace, 3).value(), drifted);
}

TEST_F(ShardStoreTest, backfills_digests_of_live_versions_only) {
  commit(make_write("", {{"a", "1"}, {"b", "2"}, {"a", ""}}));
  EXPECT_EQ(commit(make_open_space(kSecondSpace)).opened_space->opened_after_version(), 3);
  proto::LogRecord record;
  record.mutable_digest_update()->set_space(to_underlying(kSecondSpace));
  for (const Version version : {1, 2}) {
    record.mutable_digest_update()->add_versions(version);
    record.mutable_digest_update()->add_code_digests(42);
  }
  EXPECT_EQ(commit(record).changes.size(), 1);
  EXPECT_EQ(store->create_view()->find_record("b").value()->find_digest(kSecondSpace), 42);
  EXPECT_FALSE(store->create_view()->find_record("a").value());
}

TEST_F(ShardStoreTest, retires_a_space_with_its_vectors_but_never_the_last_one) {
  commit(make_write("", {{"a", "1"}}));
  commit(make_open_space(kSecondSpace));
  for (const SpaceId space : {kFirstSpace, kSecondSpace}) {
    ASSERT_TRUE(store->write_vectors(space, {{{.version = 1}}}));
  }
  proto::LogRecord record;
  record.mutable_retire_space()->set_space(to_underlying(kSecondSpace));
  EXPECT_EQ(commit(record).retired_space, kSecondSpace);
  ASSERT_TRUE(store->write_vectors(kSecondSpace, {{{.version = 1}}}));
  record.mutable_retire_space()->set_space(to_underlying(kFirstSpace));
  EXPECT_FALSE(commit(record).retired_space);
  EXPECT_THAT(list_versions_with_vectors(kFirstSpace), ElementsAre(1));
  EXPECT_THAT(list_versions_with_vectors(kSecondSpace), IsEmpty());
}

TEST_F(ShardStoreTest, ignores_space_changes_from_stale_settings) {
  proto::LogRecord record = make_open_space(kSecondSpace);
  record.mutable_open_space()->set_settings_revision(5);
  commit(record);
  record.mutable_retire_space()->set_space(to_underlying(kSecondSpace));
  record.mutable_retire_space()->set_settings_revision(4);
  EXPECT_FALSE(commit(record).retired_space);
  record.mutable_retire_space()->set_settings_revision(5);
  EXPECT_TRUE(commit(record).retired_space);
}

}  // namespace
}  // namespace driftless
