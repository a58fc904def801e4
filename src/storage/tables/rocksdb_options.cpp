#include "storage/tables/rocksdb_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <array>
#include <thread>

#include "common/concurrency/thread_pool.h"
#include "common/result.h"
#include "storage/tables/append_compaction.h"
#include "storage/tables/compaction_pacer.h"
#include "storage/tables/table_id.h"

namespace driftless {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;
constexpr std::array<const char*, kTableCount> kFamilyNames = {"default", "log",   "state",   "ids",
                                                               "records", "texts", "vectors", "summaries"};

class DatabaseListener : public rocksdb::EventListener {
 public:
  explicit DatabaseListener(DatabaseCallbacks callbacks) : callbacks_(std::move(callbacks)) {}

  // RocksDB has just switched to a new write-ahead log file, and writers still wait. Recovery cannot tell
  // that a file has lost whole records at its end, and would replay the next file after that gap. So the old
  // file is made durable before the new one gets a record.
  void OnMemTableSealed(const rocksdb::MemTableInfo& /*info*/) override { callbacks_.sync_log(); }

  // Flushes and compactions find full disks and damaged files too.
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    callbacks_.report_error(*status);
  }

  // After a failed sync, only reopening the database shows what the disk holds.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* recover_automatically) override {
    *recover_automatically = false;
  }

 private:
  const DatabaseCallbacks callbacks_;
};

// Sends RocksDB's warnings to the node's log, instead of a file that would need space on a full disk.
class WarningLogger : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::InfoLogLevel::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message{};
    vsnprintf(message.data(), message.size(), format, arguments);
    // Further lines list keys, which erasure could not remove from the node's log.
    const std::string_view lines = message.data();
    spdlog::warn("RocksDB: {}", lines.substr(0, lines.find('\n')));
  }
};

// Compactions into the last level, which are the long ones, get threads of a low priority. The short ones
// keep the normal priority: a load would starve them, and they would then rewrite each row four times instead
// of twice.
void start_last_level_threads() {
  constexpr int kThreadCount = 3;
  std::jthread([] {
    set_background_priority();  // The new threads inherit it.
    rocksdb::Env::Default()->IncBackgroundThreadsIfNeeded(kThreadCount, rocksdb::Env::BOTTOM);
  });
}

rocksdb::ColumnFamilyOptions make_family_options(Table table, std::shared_ptr<rocksdb::Cache> block_cache) {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.block_cache = std::move(block_cache);
  table_options.checksum = rocksdb::kXXH3;
  rocksdb::ColumnFamilyOptions options;
  options.write_buffer_size = 64 * kMebibyte;
  options.max_write_buffer_number = 3;
  // With this limit, RocksDB would run one compaction at a time until they lag.
  options.soft_pending_compaction_bytes_limit = 0;
  options.level_compaction_dynamic_level_bytes = true;
  if (table == Table::kRecords || table == Table::kState) {
    // A flushed table spans all shards, so each compaction of level 0 rewrites the whole base level.
    options.max_bytes_for_level_base = 32 * kMebibyte;
    options.target_file_size_base = 8 * kMebibyte;
  }
  if (table == Table::kRecords || table == Table::kState || table == Table::kIds) {
    options.bottommost_compression = rocksdb::kZSTD;
    options.bottommost_compression_opts.enabled = true;
    options.bottommost_compression_opts.level = 1;
  }
  if (table == Table::kRecords) {
    enable_append_compaction(options);
  }
  if (table == Table::kIds) {
    // RocksDB deletes no file that is newer than the oldest running compaction. Merging whole runs of IDs
    // would rewrite them less often, but takes minutes, in which a load leaves gigabytes of obsolete files.
    // Each compaction of level 0 rewrites the whole base level, so it waits for many flushes.
    options.level0_file_num_compaction_trigger = 12;
    options.level0_slowdown_writes_trigger = 26;
    options.level0_stop_writes_trigger = 42;
    options.max_bytes_for_level_base = 24 * kMebibyte;
    options.max_bytes_for_level_multiplier = 5;
    options.target_file_size_base = 2 * kMebibyte;
  }
  options.compression = rocksdb::kNoCompression;
  if (table == Table::kIds || table == Table::kState) {
    // Most lookups are for keys that do not exist yet.
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    options.memtable_whole_key_filtering = true;
    options.memtable_prefix_bloom_size_ratio = 0.02;
  } else if (table == Table::kRecords || table == Table::kVectors) {
    // These are read mostly in ranges.
    table_options.block_size = size_t{16} << 10;
  } else if (table == Table::kTexts) {
    // Every file of level 0 spans all shards, so a search would decompress a block of each for one text.
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  } else if (table == Table::kSummaries) {
    DRIFTLESS_CHECK(rocksdb::MergeOperator::CreateFromString({}, "uint64add", &options.merge_operator).ok());
  }
  if (table == Table::kIds || table == Table::kRecords || table == Table::kTexts) {
    options.compression = rocksdb::kLZ4Compression;
  }
  // This disables RocksDB's move of several files out of level 0. Before version 7.10 that move ignores the
  // key ranges of running compactions, and aborts the process. Single files are still moved.
  options.compression_per_level = {options.compression};
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

}  // namespace

rocksdb::DBOptions make_read_only_options() {
  rocksdb::DBOptions options;
  // Recovery keeps a prefix of the writes. The stricter modes would refuse the holes that a power loss
  // leaves in the unsynced tail.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  // Format version 1 tracked them. Without this, even a read-only open would write a manifest.
  options.track_and_verify_wals_in_manifest = true;
  options.info_log = std::make_shared<WarningLogger>();
  options.stats_dump_period_sec = 0;
  return options;
}

rocksdb::DBOptions make_database_options(const DatabaseCallbacks& callbacks) {
  rocksdb::DBOptions options = make_read_only_options();
  // A manifest keeps the first and last keys of deleted tables, so every change starts a new one. RocksDB 7.8
  // then reports tracked log files as missing (facebook/rocksdb#10892). synced_prefix.h covers them instead.
  options.max_manifest_file_size = 1;
  options.track_and_verify_wals_in_manifest = false;
  options.atomic_flush = true;  // For bulk mode.
  // Lets the batches of different shards enter the memtables in parallel. Tables::get_stripe_mutex restores
  // the isolation of snapshots.
  options.unordered_write = true;
  options.db_write_buffer_size = 128 * kMebibyte;
  options.max_total_wal_size = 256 * kMebibyte;
  // Large bursts of dirty pages would delay the log's fsync.
  options.bytes_per_sync = kMebibyte;
  options.rate_limiter = std::make_shared<CompactionPacer>();
  options.writable_file_max_buffer_size = kMebibyte / 4;  // A compaction can pause after each buffer.
  options.allow_fallocate = false;
  options.max_bgerror_resume_count = 0;
  // One flush, and one compaction for each of the six families that a load fills together.
  options.max_background_jobs = 7;
  start_last_level_threads();
  options.listeners.push_back(std::make_shared<DatabaseListener>(callbacks));
  return options;
}

std::vector<rocksdb::ColumnFamilyDescriptor> make_family_descriptors() {
  const std::shared_ptr<rocksdb::Cache> block_cache = rocksdb::NewLRUCache(16 * kMebibyte, 3);
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  descriptors.reserve(kTableCount);
  for (uint32_t index = 0; index < kTableCount; ++index) {
    descriptors.emplace_back(kFamilyNames[index], make_family_options(Table{index}, block_cache));
  }
  return descriptors;
}

}  // namespace driftless

#ifdef __SANITIZE_THREAD__
// These libraries are not instrumented, so ThreadSanitizer does not see the atomics that order their
// accesses. Without called_from_lib, it records RocksDB's calls of memcpy and memcmp: matching each against
// the suppressions takes so long that writes time out, and a read of a memtable's value is reported.
// RocksDB fills its block cache through LZ4 and the shared zstd. It starts the last level's threads under a
// mutex whose unlocking is a tail call, and so seems to be ours.
extern "C" const char* __tsan_default_suppressions() {
  return "called_from_lib:librocksdb.so\ncalled_from_lib:liblz4.so\ncalled_from_lib:libzstd.so\n"
         "race:librocksdb.so\nmutex:start_last_level_threads\n"
         "race:spdlog::details::registry::registry\nrace:ASN1_STRING_cmp\n";
}

// With a shorter history, the stack of a compaction's earlier access is lost, and matches no suppression.
extern "C" const char* __tsan_default_options() {
  return "history_size=7";
}
#endif
