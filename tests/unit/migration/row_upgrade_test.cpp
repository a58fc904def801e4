#include "migration/storage_migration.h"
#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

constexpr int kPassageCount = 3000;

// Passage n has version n.
class SummaryUpgradeTest : public testing::Test, protected TestStorage {
 protected:
  SummaryUpgradeTest() : TestStorage(&get_storage_migration()) {
    commit(make_open_space(kFirstSpace));
    Edits edits;
    for (int number = 1; number <= kPassageCount; ++number) {
      edits.emplace_back(std::to_string(number), "text");
    }
    commit(make_write("first", edits));
  }

  // Leaves a closed database of format version 1, without the record of lost_version.
  void downgrade_database(Version lost_version = 0) {
    close();
    const std::shared_ptr<Tables> tables = Tables::open(get_path(), {}).value();
    rocksdb::DB& raw = tables->get_database();
    proto::DatabaseIdentity identity;
    identity.set_format_version(1);
    ASSERT_TRUE(raw.Put({}, kIdentityKey, identity.SerializeAsString()).ok());
    ASSERT_TRUE(
        raw.Delete({}, tables->get_family(Table::kRecords), make_version_key(kShard, lost_version)).ok());
    ASSERT_TRUE(raw.DropColumnFamily(tables->get_family(Table::kSummaries)).ok());
  }
};

TEST_F(SummaryUpgradeTest, adds_summaries_that_later_writes_keep_right) {
  downgrade_database();
  remove_all(get_path() / "synced");
  reopen();
  commit(make_write("second", {{"1", ""}, {"2", "edited"}}));
  TestStorage target;
  const auto reader = store->create_snapshot_reader();
  ASSERT_TRUE(target.database->install_snapshot(kShard, [&] { return reader->read_chunk(30'000); }));
  target.reopen_shard();
  EXPECT_EQ(read_all_texts(*target.store).size(), kPassageCount - 1);
}

TEST_F(SummaryUpgradeTest, refuses_a_shard_that_was_copied_incompletely) {
  downgrade_database(9);
  remove_all(get_path() / "synced");
  EXPECT_THAT(
      Database::open(get_path(), {.migration = migration}).value()->open_shard(kShard).error().message,
      testing::HasSubstr("record_count=2999"));
}

TEST(VectorMigration, keeps_only_the_live_vectors_of_format_version_1) {
  TestStorage storage(&get_storage_migration());
  storage.commit(make_open_space(kFirstSpace));
  storage.commit(make_write("", {{"deleted", "1"}, {"kept", "2"}}));
  storage.commit(make_write("", {{"deleted", ""}}));
  storage.close();
  const auto old_path = storage.get_path() / "vectors/255/0000000000000011.vectors1";
  std::string content(140, '\0');
  for (const Version version : {1, 2}) {
    const std::string slot =
        std::string(128, static_cast<char>('0' + version)) + "\x11" + std::string(7, '\0');
    const auto checksum = static_cast<uint32_t>(hash_bytes(slot, version) | 1);
    content += slot + std::string(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  }
  ASSERT_TRUE(write_file_atomically(old_path, content));
  storage.reopen();
  const auto view = storage.store->create_view();
  EXPECT_EQ(view->find_vector(kFirstSpace, 1).value(), std::nullopt);
  EXPECT_EQ(view->find_vector(kFirstSpace, 2).value(), (StoredVector{2, kFirstSpace, std::string(128, '2')}));
  EXPECT_FALSE(exists(old_path));
}

}  // namespace
}  // namespace driftless
