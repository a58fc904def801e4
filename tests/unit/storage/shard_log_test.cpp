#include "storage/shard_log.h"

#include <gtest/gtest.h>

#include "storage/database.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

TEST(ShardLogTest, keeps_the_published_position_of_entries_that_are_not_applied) {
  const TemporaryDirectory directory;
  auto entry = std::make_shared<proto::LogEntry>();
  entry->set_epoch(1);
  for (LogPosition position{}; position < LogPosition{3}; ++position) {
    const auto database = Database::open(directory.get_path() / "database", {}).value();
    ASSERT_TRUE(database->open_shard(ShardId{0}));
    const auto log = database->open_log(ShardId{0});
    const StoredReplicaState state = log->load_state().value();
    EXPECT_EQ(state.published_position, position);
    EXPECT_EQ(state.entries.size(), to_underlying(position));
    ASSERT_TRUE(log->write_entries({position + 1, {entry}}));
    ASSERT_TRUE(log->write_published_position({Epoch{1}, position + 1}));
    ASSERT_TRUE(database->sync_logs());
  }
}

}  // namespace
}  // namespace driftless
