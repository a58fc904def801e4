#include "storage/tables/table_erasure.h"

#include <absl/functional/function_ref.h>

#include <future>
#include <set>
#include <thread>

#include "storage/database_files.h"
#include "storage/tables/row_batch.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

constexpr auto kPollInterval = std::chrono::milliseconds(20);

// A compaction leaves this much disk space, or half of what was free, to the node's other writes.
constexpr uint64_t kReservedBytes = uint64_t{128} << 20;

uint64_t get_free_bytes(const Tables& tables) {
  std::error_code ignored;  // An error gives the maximum.
  return fs::space(tables.get_database().GetName(), ignored).available;
}

Status make_cancellation_error() {
  return make_error(ErrorCode::kUnavailable, "the compaction was cancelled");
}

Status wait_until(const Tables& tables, const std::atomic<bool>& is_cancelled,
                  absl::FunctionRef<bool()> condition) {
  while (!condition()) {
    DRIFTLESS_RETURN_IF_ERROR(is_cancelled ? make_cancellation_error() : tables.check_status({}));
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

// Moves all rows from the write-ahead log into tables. This also replaces the manifest.
Status flush_tables(const Tables& tables) {
  RowBatch batch(tables);
  // RocksDB replaces neither an empty memtable nor an empty log.
  batch.remove(Table::kNode, Key());
  DRIFTLESS_RETURN_IF_ERROR(batch.write(WriteKind::kLogAppend));
  return tables.flush_memtables();
}

// A tombstone outlives the rows that it covers, so a table without any holds no deleted row. It may hold
// overwritten ones, which includes_overwritten_rows removes too.
Status compact_tombstones(const Tables& tables, Table table, std::atomic<bool>& is_cancelled,
                          bool includes_overwritten_rows = false) {
  if (tables.are_compactions_suspended(table)) {
    return make_error(ErrorCode::kOverloaded,
                      "a damaged table cannot be compacted until the database is rebuilt: column_family={}",
                      tables.get_family(table)->GetName());
  }
  rocksdb::TablePropertiesCollection files;
  DRIFTLESS_RETURN_IF_ERROR(
      tables.check_status(tables.get_database().GetPropertiesOfAllTables(tables.get_family(table), &files)));
  if (!includes_overwritten_rows && std::ranges::all_of(files, [](const auto& file) {
        return file.second->num_deletions + file.second->num_range_deletions == 0;
      })) {
    return {};
  }
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  // The output's size is unknown, and a full disk would take the node out of service.
  const uint64_t initial_free_bytes = get_free_bytes(tables);
  const auto should_cancel = [&] {
    return is_cancelled || get_free_bytes(tables) <= std::min(kReservedBytes, initial_free_bytes / 2);
  };
  std::atomic<bool> is_compaction_cancelled = should_cancel();
  options.canceled = &is_compaction_cancelled;
  std::future<rocksdb::Status> compaction = std::async(std::launch::async | std::launch::deferred, [&] {
    return tables.get_database().CompactRange(options, tables.get_family(table), nullptr, nullptr);
  });
  while (compaction.wait_for(kPollInterval) == std::future_status::timeout) {
    is_compaction_cancelled = is_compaction_cancelled || should_cancel();
  }
  const rocksdb::Status status = compaction.get();
  if (is_cancelled) {
    return make_cancellation_error();
  }
  if (is_compaction_cancelled && status.IsManualCompactionPaused()) {
    return make_error(ErrorCode::kOverloaded, "too little disk space to compact the tables: free_mib={}",
                      initial_free_bytes >> 20);
  }
  return tables.check_status(status);
}

// Returns the files that hold rows or keys.
Result<std::vector<fs::path>> list_row_files(const Tables& tables) {
  const fs::path directory = tables.get_database().GetName();
  std::vector<std::string> names;
  DRIFTLESS_RETURN_IF_ERROR(tables.check_status(rocksdb::Env::Default()->GetChildren(directory, &names)));
  std::vector<fs::path> paths;
  for (const std::string& name : names) {
    if (is_database_entry(name) &&
        (name.ends_with(".sst") || name.ends_with(".log") || name.starts_with("MANIFEST-"))) {
      paths.push_back(directory / name);
    }
  }
  return paths;
}

}  // namespace

Status erase_deleted_rows(const Tables& tables, std::atomic<bool>& is_cancelled) {
  rocksdb::DB& database = tables.get_database();
  // A compaction keeps what an older snapshot can see.
  DRIFTLESS_RETURN_IF_ERROR(
      wait_until(tables, is_cancelled, [&, sequence = database.GetLatestSequenceNumber()] {
        uint64_t oldest_sequence = 0;  // Zero without snapshots.
        DRIFTLESS_CHECK(
            database.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_sequence));
        return oldest_sequence == 0 || oldest_sequence >= sequence;
      }));
  DRIFTLESS_RETURN_IF_ERROR(flush_tables(tables));
  for (uint32_t index = 0; index < kTableCount; ++index) {
    // An amendment overwrites the metadata in its document's row.
    DRIFTLESS_RETURN_IF_ERROR(
        compact_tombstones(tables, Table{index}, is_cancelled,
                           /*includes_overwritten_rows=*/Table{index} == Table::kState));
  }

  // The manifest still has the first and last keys of the last compaction's input.
  const Result<std::vector<fs::path>> old_paths = list_row_files(tables);
  DRIFTLESS_RETURN_IF_ERROR(old_paths);
  DRIFTLESS_RETURN_IF_ERROR(flush_tables(tables));
  DRIFTLESS_RETURN_IF_ERROR(wait_until(tables, is_cancelled, [&] {
    // This pair scans the directory for obsolete files. RocksDB otherwise finds some only every six hours.
    // RocksDB disables deletions itself after a failed manifest write, which force=true would cancel.
    DRIFTLESS_CHECK(database.DisableFileDeletions().ok() &&
                    database.EnableFileDeletions(/*force=*/false).ok());
    const std::set<fs::path> live_names = list_live_tables(database);
    return std::ranges::all_of(*old_paths, [&](const fs::path& path) {
      return live_names.contains(path.filename()) || rocksdb::Env::Default()->FileExists(path).IsNotFound();
    });
  }));
  return tables.sync_directory(database.GetName());
}

Status reclaim_transient_space(const Tables& tables, std::atomic<bool>& is_cancelled) {
  DRIFTLESS_RETURN_IF_ERROR(compact_tombstones(tables, Table::kLog, is_cancelled));
  DRIFTLESS_RETURN_IF_ERROR(compact_tombstones(tables, Table::kState, is_cancelled));
  return compact_tombstones(tables, Table::kTexts, is_cancelled);
}

}  // namespace driftless
