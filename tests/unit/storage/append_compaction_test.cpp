#include <gtest/gtest.h>

#include <random>

#include "storage/tables/row_batch.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace driftless {
namespace {

constexpr uint32_t kShardCount = 3;
constexpr Version kFlushVersionCount = 100;

// Appends kFlushVersionCount records of 4 KiB to each shard, often enough for one compaction of level 0.
void append_and_flush(const Tables& tables, Version begin) {
  std::mt19937 random(begin);
  std::string value(4096, '\0');
  for (Version flush_begin = begin; flush_begin < begin + 4 * kFlushVersionCount;
       flush_begin += kFlushVersionCount) {
    RowBatch batch(tables);
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      for (Version version = flush_begin; version < flush_begin + kFlushVersionCount; ++version) {
        std::ranges::generate(value, std::ref(random));
        batch.insert(Table::kRecords, make_version_key(ShardId{shard}, version), value);
      }
    }
    ASSERT_TRUE(batch.write() && tables.flush_memtables());
  }
}

// Returns the numbers of the files of records, if all are in the last level, and otherwise none.
std::set<uint64_t> list_settled_files(const Tables& tables) {
  rocksdb::ColumnFamilyMetaData family;
  tables.get_database().GetColumnFamilyMetaData(tables.get_family(Table::kRecords), &family);
  std::set<uint64_t> numbers;
  for (const rocksdb::SstFileMetaData& file : family.levels.back().files) {
    numbers.insert(file.file_number);
  }
  return numbers.size() == family.file_count ? numbers : std::set<uint64_t>();
}

TEST(AppendCompactionTest, moves_appended_records_to_the_last_level_without_rewriting_earlier_ones) {
  const TemporaryDirectory directory;
  const std::shared_ptr<Tables> tables = Tables::open(directory.get_path(), {}).value();
  std::set<uint64_t> files;
  size_t round_count = 0;
  const auto append_round = [&] {
    append_and_flush(*tables, 4 * kFlushVersionCount * round_count++);
    ASSERT_TRUE(wait_until([&] { return !(files = list_settled_files(*tables)).empty(); }));
  };
  // Until the table outgrows its base level, that is also the last.
  constexpr size_t kInitialRoundCount = 8;
  while (round_count < kInitialRoundCount) {
    append_round();
  }
  const std::set<uint64_t> earlier_files = files;
  append_round();
  append_round();
  EXPECT_TRUE(std::ranges::includes(files, earlier_files));
  EXPECT_EQ(files.size(), earlier_files.size() + 2 * kShardCount);
}

}  // namespace
}  // namespace driftless
