#include "storage/tables/compaction_backlog.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/tables/row_batch.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace driftless {
namespace {

TEST(CompactionBacklogTest, counts_flushed_rows_until_they_are_only_in_the_last_level) {
  constexpr size_t kValueBytes = size_t{1} << 20;
  const TemporaryDirectory directory;
  const std::shared_ptr<Tables> tables = Tables::open(directory.get_path(), {}).value();
  std::string value(kValueBytes, '\0');
  std::ranges::generate(value, std::mt19937(1));
  RowBatch batch(*tables);
  batch.insert(Table::kTexts, make_version_key(ShardId{0}, 1), value);
  ASSERT_TRUE(batch.write() && tables->flush_memtables());
  EXPECT_GE(measure_compaction_backlog(*tables), kValueBytes);
  std::unique_ptr<rocksdb::Iterator> iterator = tables->create_iterator({}, Table::kTexts);
  rocksdb::CompactRangeOptions options;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  ASSERT_TRUE(
      tables->get_database().CompactRange(options, tables->get_family(Table::kTexts), nullptr, nullptr).ok());
  EXPECT_GE(measure_compaction_backlog(*tables), kValueBytes / 2) << "the iterator keeps the obsolete file";
  iterator.reset();
  EXPECT_TRUE(wait_until([&] { return measure_compaction_backlog(*tables) < kValueBytes / 2; }));
}

TEST(CompactionBacklogTest, delays_writes_only_for_a_large_backlog_and_for_a_bounded_time) {
  EXPECT_EQ(compute_write_delay(uint64_t{1} << 30), Duration::zero());
  EXPECT_GT(compute_write_delay(uint64_t{2} << 30), Duration::zero());
  EXPECT_LT(compute_write_delay(uint64_t{2} << 30), compute_write_delay(uint64_t{3} << 30));
  EXPECT_LT(compute_write_delay(UINT64_MAX), std::chrono::seconds(1));
}

}  // namespace
}  // namespace driftless
