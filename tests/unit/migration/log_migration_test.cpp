#include "migration/storage_migration.h"
#include "proto/legacy_write.pb.h"
#include "storage/tables/row_batch.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

proto::LogRecord make_legacy_record(const proto::LogRecord& record) {
  proto::LogRecord legacy;
  *legacy.mutable_legacy_write() = record.write();
  return legacy;
}

class LogMigrationTest : public testing::TestWithParam<uint32_t>, public TestStorage {
 protected:
  LogMigrationTest() : TestStorage(&get_storage_migration()) {
    commit(make_open_space(kFirstSpace));
    proto::LogRecord put = make_write("put", {{"lease", "text"}});
    put.mutable_write()->mutable_mutations(0)->set_metadata(R"({"signed":"1st March 2024","Client":"acme"})");
    commit(put);
  }

  // Version 3 of the value rules is the first to read the passage's date.
  static proto::LogRecord make_walled_delete() {
    proto::LogRecord record = make_write("delete", {{"lease", ""}});
    // The present format keeps the legacy field as an unknown one.
    proto::legacy::WriteBatch legacy_fields;
    legacy_fields.set_access_filter(R"({"signed":{"gte":"2024-01-01"}})");
    record.mutable_write()->MergeFromString(legacy_fields.SerializeAsString());
    return record;
  }

  void reopen_from_earlier_format() {
    close();
    {
      const std::shared_ptr<Tables> tables = Tables::open(get_path(), {}).value();
      proto::DatabaseIdentity identity;
      identity.set_format_version(GetParam());
      RowBatch batch(*tables);
      batch.put(Table::kNode, Key().append(kIdentityKey), identity.SerializeAsString());
      ASSERT_TRUE(batch.write());
      ASSERT_TRUE(tables->sync());
    }
    reopen();
  }

  // Logs record under the earlier format, and applies it after the migration.
  void replay_record(const proto::LogRecord& record, const proto::legacy::LogRecord& legacy_fields = {}) {
    constexpr LogPosition kPosition{3};
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_epoch(1);
    entry->set_payload(make_legacy_record(record).SerializeAsString() + legacy_fields.SerializeAsString());
    ASSERT_TRUE(log->write_entries({kPosition, {entry}}));
    reopen_from_earlier_format();
    reopen_from_earlier_format();  // As after a crash before the end of the migration.
    const LogSlice slice = log->read_entries({kPosition, kPosition}).value();
    ASSERT_TRUE(store->apply({{{kPosition, Epoch{1}, slice.entries.at(0)->payload()}}}));
  }
};

TEST_P(LogMigrationTest, an_unapplied_entry_has_the_outcome_of_its_release) {
  replay_record(make_walled_delete());
  EXPECT_EQ(read_all_texts(*store).contains("lease"), GetParam() == 2);
}

TEST_P(LogMigrationTest, an_unapplied_put_may_name_another_spelling_of_a_wall_field) {
  proto::LogRecord record = make_write("reload", {{"lease", "reloaded"}});
  record.mutable_write()->mutable_mutations(0)->set_metadata(R"({"client":"pending"})");
  proto::legacy::LogRecord walls;
  walls.mutable_write()->set_wall_filter(R"([{"client":{"none_of_folded":"acme"}}])");
  replay_record(record, walls);
  EXPECT_EQ(read_all_texts(*store).at("lease"), "reloaded");
}

TEST_P(LogMigrationTest, an_unapplied_put_may_not_omit_a_wall_field) {
  proto::LogRecord record = make_write("reload", {{"lease", "reloaded"}});
  proto::legacy::LogRecord walls;
  walls.mutable_write()->add_wall_fields("client");
  replay_record(record, walls);
  EXPECT_EQ(read_all_texts(*store).at("lease"), "text");
}

TEST_P(LogMigrationTest, an_applied_entry_with_a_filter_is_trimmed) {
  commit(make_legacy_record(make_walled_delete()));
  commit(make_write("later", {{"other", "text"}}));
  reopen_from_earlier_format();
  EXPECT_EQ(stored_state.trimmed.position, LogPosition{3});
  EXPECT_EQ(stored_state.entries.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, LogMigrationTest, testing::Values(2, 3));

}  // namespace
}  // namespace driftless
