#include "storage/tables/compaction_backlog.h"

#include <rocksdb/sst_file_manager.h>

#include <algorithm>

namespace driftless {
namespace {

// Each level is a tenth of the next, or a fifth in the small table of IDs.
constexpr uint64_t kUpperLevelDivisor = 6;
// The delay grows from zero at this backlog to its maximum at twice as much.
constexpr uint64_t kMaxUndelayedBytes = uint64_t{1536} << 20;
constexpr Duration kMaxDelay = std::chrono::milliseconds(500);

}  // namespace

uint64_t measure_compaction_backlog(const Tables& tables) {
  uint64_t settled_bytes = 0;
  for (uint32_t index = 0; index < kTableCount; ++index) {
    rocksdb::ColumnFamilyMetaData metadata;
    tables.get_database().GetColumnFamilyMetaData(tables.get_family(Table{index}), &metadata);
    const uint64_t last_level_bytes = metadata.levels.back().size;
    settled_bytes += std::min(metadata.size, last_level_bytes + last_level_bytes / kUpperLevelDivisor);
  }
  const uint64_t total_bytes = tables.get_database().GetDBOptions().sst_file_manager->GetTotalSize();
  return total_bytes - std::min(total_bytes, settled_bytes);
}

Duration compute_write_delay(uint64_t backlog_bytes) {
  const double share = std::clamp(static_cast<double>(backlog_bytes) / kMaxUndelayedBytes - 1, 0.0, 1.0);
  return std::chrono::duration_cast<Duration>(kMaxDelay * share);
}

}  // namespace driftless
