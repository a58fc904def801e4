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

}  // namespace

// Only a compaction has IO_LOW, and it loses that when RocksDB delays writes.
void CompactionPacer::Request(int64_t /*bytes*/, rocksdb::Env::IOPriority priority) {
  if (priority == rocksdb::Env::IO_LOW && !is_overdue_) {
    set_work_priority(WorkPriority::kDeferrable);
    pace_thread();
  }
}

void CompactionMonitor::follow_backlog() {
  set_thread_name("compaction-lag");
  const auto pacer =
      std::static_pointer_cast<CompactionPacer>(tables_.get_database().GetDBOptions().rate_limiter);
  const std::future<void> stopped = stop_signal_.get_future();
  while (stopped.wait_for(kBacklogCheckInterval) == std::future_status::timeout) {
    if (Pacer::get_instance().is_limited()) {
      pacer->set_overdue(are_compactions_overdue(tables_));
    }
  }
}

}  // namespace driftless
