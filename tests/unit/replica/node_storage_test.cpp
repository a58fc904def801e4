#include "replica/io/node_storage.h"

#include <gtest/gtest.h>

#include "replica/io/damaged_databases.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

std::vector<ShardId> list_retained_shards(const std::filesystem::path& data_directory) {
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    if (entry.path().filename().string().starts_with("database.corrupt-")) {
      return Database::open(entry.path()).value()->list_shards().value();
    }
  }
  return {};
}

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

TEST(NodeStorageTest, second_quarantine_keeps_the_first_database) {
  const TemporaryDirectory directory;
  const ReplicaHostOptions options{.name = "node", .data_directory = directory.get_path()};
  ASSERT_TRUE(open_node_database(options, "cluster", false, {}).value()->open_shard(ShardId{0}));
  EXPECT_TRUE(check_no_damaged_database(options.data_directory));
  ASSERT_TRUE(open_node_database(options, "cluster", true, {}));
  ASSERT_TRUE(open_node_database(options, "cluster", true, {}));

  remove_all(get_quarantine_path(options.data_directory));
  EXPECT_EQ(list_retained_shards(options.data_directory), std::vector{ShardId{0}});
  EXPECT_FALSE(check_no_damaged_database(options.data_directory));
}

TEST(NodeStorageTest, retained_checkpoint_keeps_a_replica_that_is_deleted_afterwards) {
  const TemporaryDirectory directory;
  const ReplicaHostOptions options{.name = "node", .data_directory = directory.get_path()};
  ASSERT_TRUE(open_node_database(options, "cluster", false, {}).value()->open_shard(ShardId{0}));
  ASSERT_TRUE(create_checkpoint(get_database_path(options.data_directory)));
  {
    const auto database = open_node_database(options, "cluster", false, {}).value();
    ASSERT_TRUE(retain_checkpoint(options.data_directory));
    ASSERT_TRUE(database->remove_shard(ShardId{0}));
    std::atomic<bool> is_cancelled = false;
    ASSERT_TRUE(database->erase_deleted_rows(is_cancelled));
  }
  ASSERT_TRUE(remove_checkpoint(options.data_directory));
  EXPECT_EQ(list_retained_shards(options.data_directory), std::vector{ShardId{0}});
}

}  // namespace
}  // namespace driftless
