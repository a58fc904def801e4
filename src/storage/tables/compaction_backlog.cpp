#include "storage/tables/compaction_backlog.h"

#include <algorithm>

namespace driftless {
namespace {

// Each level is a tenth of the next.
constexpr uint64_t kUpperLevelDivisor = 8;
// The delay grows from zero at this backlog to its maximum at twice as much.
constexpr uint64_t kMaxUndelayedBytes = uint64_t{768} << 20;
constexpr Duration kMaxDelay = std::chrono::milliseconds(250);

}  // namespace

uint64_t measure_compaction_backlog(const Tables& tables) {
  uint64_t backlog_bytes = 0;
  // The table of IDs is small, and has no levels.
  for (const Table table : {Table::kLog, Table::kState, Table::kRecords, Table::kTexts}) {
    rocksdb::ColumnFamilyMetaData metadata;
    tables.get_database().GetColumnFamilyMetaData(tables.get_family(table), &metadata);
    const uint64_t last_level_bytes = metadata.levels.back().size;
    backlog_bytes +=
        metadata.size - std::min(metadata.size, last_level_bytes + last_level_bytes / kUpperLevelDivisor);
  }
  return backlog_bytes;
}

Duration compute_write_delay(uint64_t backlog_bytes) {
  const double share = std::clamp(static_cast<double>(backlog_bytes) / kMaxUndelayedBytes - 1, 0.0, 1.0);
  return std::chrono::duration_cast<Duration>(kMaxDelay * share);
}

}  // namespace driftless
