// Slows a load down while compactions lag behind it, which bounds the disk space of deleted rows.
//
// RocksDB's own write stalls would also delay the appends to the replicated logs, and with them every shard's
// commits and read fences.
#pragma once

#include "common/types.h"
#include "storage/tables/tables.h"

namespace driftless {

// A writer calls compute_write_delay() after each this many bytes of log entries.
inline constexpr size_t kWriteDelayIntervalBytes = size_t{256} << 10;

// Returns the size of the table files that finished compactions would not leave: the excess of the upper
// levels, and the obsolete files that RocksDB keeps while an older compaction or iterator exists.
uint64_t measure_compaction_backlog(const Tables& tables);

Duration compute_write_delay(uint64_t backlog_bytes);

}  // namespace driftless
