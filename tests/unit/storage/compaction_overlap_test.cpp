#include <gtest/gtest.h>
#include <rocksdb/listener.h>

#include <future>

#include "storage/tables/database_directory.h"
#include "storage/tables/table_id.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace driftless {
namespace {

// Blocks a manual compaction within one level, until is_released is set.
struct CompactionBlocker final : rocksdb::EventListener {
  void OnCompactionBegin(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& job) override {
    if (job.base_input_level == job.output_level &&
        job.compaction_reason == rocksdb::CompactionReason::kManualCompaction) {
      is_blocking = true;
      is_released.wait(false);
    }
  }

  std::atomic<bool> is_blocking = false;
  std::atomic<bool> is_released = false;
};

class CompactionOverlapTest : public testing::TestWithParam<Table> {};

TEST_P(CompactionOverlapTest, flushed_file_is_not_moved_between_the_inputs_of_a_running_compaction) {
  const TemporaryDirectory directory;
  const auto blocker = std::make_shared<CompactionBlocker>();
  rocksdb::DBOptions options;
  options.max_background_jobs = 8;
  options.listeners.push_back(blocker);
  OpenedDatabase opened;
  ASSERT_TRUE(open_database_directory(directory.get_path(), options, false, opened).ok());
  rocksdb::DB& database = *opened.database;
  rocksdb::ColumnFamilyHandle* family = opened.families[static_cast<size_t>(GetParam())].get();
  ASSERT_TRUE(database.SetOptions(family, {{"soft_pending_compaction_bytes_limit", "0"}}).ok());
  const auto flush_row = [&](const char* key) {
    ASSERT_TRUE(database.Put({}, family, key, key).ok() && database.Flush({}, family).ok());
  };
  rocksdb::CompactRangeOptions range_options;
  range_options.exclusive_manual_compaction = false;
  for (const char* key : {"a", "z"}) {
    flush_row(key);
    const rocksdb::Slice bound = key;
    ASSERT_TRUE(database.CompactRange(range_options, family, &bound, &bound).ok());
  }

  range_options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  std::future<rocksdb::Status> compaction = std::async(
      std::launch::async, [&] { return database.CompactRange(range_options, family, nullptr, nullptr); });
  EXPECT_TRUE(wait_until([&] { return blocker->is_blocking.load(); }));
  for (const char* key : {"b", "c", "d", "e", "f"}) {
    flush_row(key);  // The fourth file triggers a compaction of level 0.
  }
  blocker->is_released = true;
  blocker->is_released.notify_all();

  EXPECT_TRUE(compaction.get().ok());
  for (const char* key : {"a", "b", "c", "d", "e", "f", "z"}) {
    std::string value;
    EXPECT_TRUE(database.Get({}, family, key, &value).ok()) << key;
    EXPECT_EQ(value, key);
  }
}

// The tables that reclaim_transient_space compacts, and the one with a partitioner.
INSTANTIATE_TEST_SUITE_P(LeveledTables, CompactionOverlapTest,
                         testing::Values(Table::kLog, Table::kState, Table::kTexts, Table::kRecords));

}  // namespace
}  // namespace driftless
