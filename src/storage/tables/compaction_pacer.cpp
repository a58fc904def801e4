#include "storage/tables/compaction_pacer.h"

#include "common/concurrency/pacer.h"
#include "common/concurrency/thread_pool.h"
#include "storage/tables/compaction_backlog.h"

namespace driftless {
namespace {

constexpr auto kBacklogCheckInterval = std::chrono::milliseconds(250);
// Half of what compute_write_delay() tolerates.
constexpr uint64_t kMaxPacedBacklogBytes = uint64_t{768} << 20;
// Below the number of files in a table's level 0 at which RocksDB delays all writes.
constexpr size_t kLevelZeroFileMargin = 10;

bool are_compactions_overdue(const Tables& tables) {
  for (uint32_t index = 0; index < kTableCount; ++index) {
    rocksdb::ColumnFamilyMetaData metadata;
    tables.get_database().GetColumnFamilyMetaData(tables.get_family(Table{index}), &metadata);
    const size_t slowdown_count =
        tables.get_database().GetOptions(tables.get_family(Table{index})).level0_slowdown_writes_trigger;
    if (metadata.levels.front().files.size() + kLevelZeroFileMargin > slowdown_count) {
      return true;
    }
  }
  return tables.find_scarce_free_bytes() || measure_compaction_backlog(tables) > kMaxPacedBacklogBytes;
}

// RocksDB stops all writes once a table has max_write_buffer_number unflushed memtables, however small.
bool has_queued_flush(const Tables& tables) {
  for (uint32_t index = 0; index < kTableCount; ++index) {
    uint64_t memtable_count = 0;
    if (!tables.get_database().GetIntProperty(tables.get_family(Table{index}),
                                              rocksdb::DB::Properties::kNumImmutableMemTable,
                                              &memtable_count) ||
        memtable_count > 1) {
      return true;
    }
  }
  return false;
}

// A flush starts at db_write_buffer_size. Single writes add half of that within seconds, and a load at once.
bool is_flush_overdue(const Tables& tables) {
  uint64_t size_bytes = 0;
  return !tables.get_database().GetAggregatedIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables,
                                                         &size_bytes) ||
         size_bytes > tables.get_database().GetDBOptions().db_write_buffer_size * 3 / 2 ||
         has_queued_flush(tables) || tables.find_scarce_free_bytes();
}

}  // namespace

std::shared_ptr<CompactionPacer> CompactionPacer::get_pacer(const Tables& tables) {
  return std::static_pointer_cast<CompactionPacer>(tables.get_database().GetDBOptions().rate_limiter);
}

// Only a compaction has IO_LOW, and only a flush IO_HIGH. Both lose that when RocksDB delays writes.
bool CompactionPacer::is_paced(rocksdb::Env::IOPriority priority) const {
  return (priority == rocksdb::Env::IO_LOW && !is_overdue_) ||
         (priority == rocksdb::Env::IO_HIGH && !is_flush_overdue_ && flush_waiter_count_ == 0);
}

void CompactionPacer::Request(int64_t /*bytes*/, rocksdb::Env::IOPriority priority) {
  if (is_paced(priority)) {
    pace_thread(WorkPriority::kDeferrable);
  } else {
    skip_thread_pacing();
  }
}

void CompactionMonitor::follow_backlog() {
  set_thread_name("compaction-lag");
  const std::shared_ptr<CompactionPacer> pacer = CompactionPacer::get_pacer(tables_);
  const std::future<void> stopped = stop_signal_.get_future();
  while (stopped.wait_for(kBacklogCheckInterval) == std::future_status::timeout) {
    if (Pacer::get_instance().is_limited()) {
      pacer->set_overdue(are_compactions_overdue(tables_));
      pacer->set_flush_overdue(is_flush_overdue(tables_));
    }
  }
}

}  // namespace driftless
