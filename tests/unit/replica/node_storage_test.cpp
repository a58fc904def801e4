#include "replica/io/node_storage.h"

#include <gtest/gtest.h>

#include "common/files/file.h"
#include "storage/published_points.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

TEST(NodeStorageTest, copy_of_an_intact_shard_keeps_its_mark_and_its_published_entries) {
  constexpr ShardId kShard{0};
  const TemporaryDirectory directory;
  const ReplicaHostOptions options{.name = "node", .data_directory = directory.get_path()};
  {
    const auto database = open_node_database(options, "cluster", false, {}).value();
    ASSERT_TRUE(database->open_shard(kShard));
    const auto log = database->open_log(kShard);
    ASSERT_TRUE(log->load_state());
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_epoch(1);
    ASSERT_TRUE(log->write_entries({LogPosition{1}, {entry, entry, entry}}));
    ASSERT_TRUE(log->write_published_position({Epoch{1}, LogPosition{2}}));
    ASSERT_TRUE(database->set_unconfirmed_copy(kShard, true));
    ASSERT_TRUE(database->sync());
  }
  const auto database = open_node_database(options, "cluster", true, {}).value();
  copy_intact_shards(options, "cluster", *database, false);

  EXPECT_TRUE(database->is_unconfirmed_copy(kShard).value());
  const StoredReplicaState state = database->open_log(kShard)->load_state().value();
  EXPECT_EQ(state.published_position, LogPosition{2});
  EXPECT_EQ(state.entries.size(), 2);
}

TEST(NodeStorageTest, salvage_takes_the_later_of_the_published_record_and_the_log) {
  constexpr ShardId kShard{0};
  const TemporaryDirectory directory;
  const ReplicaHostOptions options{.name = "node", .data_directory = directory.get_path()};
  const std::filesystem::path path = get_database_path(options.data_directory) / "published";
  const std::filesystem::path outdated_path = options.data_directory / "outdated";
  constexpr LogPoint kLastPoint{Epoch{1}, LogPosition{2}};
  {
    const auto database = open_node_database(options, "cluster", false, {}).value();
    ASSERT_TRUE(database->open_shard(kShard));
    const auto log = database->open_log(kShard);
    ASSERT_TRUE(log->load_state());
    auto entry = std::make_shared<proto::LogEntry>();
    entry->set_epoch(1);
    ASSERT_TRUE(log->write_entries({LogPosition{1}, {entry, entry}}));
    ASSERT_TRUE(log->write_published_position({Epoch{1}, LogPosition{1}}));
    copy_file(path, outdated_path);
    ASSERT_TRUE(log->write_published_position(kLastPoint));
    ASSERT_TRUE(database->sync());
  }
  rename(outdated_path, path);
  salvage_published_points(path.parent_path(), options, "cluster", 1);
  EXPECT_EQ(read_published_points(path.parent_path()).at(kShard), kLastPoint);
}

TEST(NodeStorageTest, only_the_quarantine_of_a_release_is_retained_without_a_comparison) {
  for (const bool is_released : {false, true}) {
    const TemporaryDirectory directory;
    const ReplicaHostOptions options{.name = "node", .data_directory = directory.get_path()};
    ASSERT_TRUE(open_node_database(options, "cluster", false, {}));
    ASSERT_TRUE(open_node_database(options, "cluster", true, {}));
    const std::filesystem::path quarantine_path = get_quarantine_path(options.data_directory);
    ASSERT_TRUE(!is_released || remove(quarantine_path / "published"));
    ASSERT_TRUE(retain_released_quarantine(quarantine_path));
    EXPECT_NE(remove_quarantined_database(options.data_directory).has_value(), is_released);
    EXPECT_EQ(exists(quarantine_path / "CURRENT"), is_released);
  }
}

TEST(NodeStorageTest, foreign_log_does_not_count_as_the_quarantine_of_a_release) {
  const TemporaryDirectory directory;
  const std::filesystem::path quarantine_path = get_quarantine_path(directory.get_path());
  create_directory(quarantine_path);
  ASSERT_TRUE(write_file_atomically(quarantine_path / "fsck.log", ""));
  ASSERT_TRUE(retain_released_quarantine(quarantine_path));
  EXPECT_FALSE(exists(quarantine_path / "forked"));
  ASSERT_TRUE(write_file_atomically(quarantine_path / "000004.log", ""));
  ASSERT_TRUE(retain_released_quarantine(quarantine_path));
  EXPECT_TRUE(exists(quarantine_path / "forked"));
}

TEST(NodeStorageTest, interrupted_deletion_does_not_count_as_the_quarantine_of_a_release) {
  // The order of a directory's entries depends on their names.
  for (int table_number = 0; table_number < 16; ++table_number) {
    const TemporaryDirectory directory;
    const std::filesystem::path target = directory.get_path() / "target";
    // Behind a link, the deletion fails at a directory that it cannot empty.
    create_directories(target / (std::to_string(table_number) + ".sst") / "lost+found");
    for (const char* name : {"published", "handed-over", "quarantined"}) {
      ASSERT_TRUE(write_file_atomically(target / name, ""));
    }
    const std::filesystem::path quarantine_path = get_quarantine_path(directory.get_path());
    create_directory_symlink(target, quarantine_path);
    ASSERT_FALSE(remove_quarantined_database(directory.get_path()));
    ASSERT_FALSE(exists(target / "published"));
    remove(quarantine_path);
    rename(target, quarantine_path);
    ASSERT_TRUE(retain_released_quarantine(quarantine_path));
    EXPECT_FALSE(exists(quarantine_path / "forked"));
  }
}

}  // namespace
}  // namespace driftless
