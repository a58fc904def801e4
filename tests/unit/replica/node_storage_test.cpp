#include "replica/io/node_storage.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace driftless
