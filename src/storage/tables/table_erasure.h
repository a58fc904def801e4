// Removes the bytes of deleted rows from RocksDB's files. Private to this module.
#pragma once

#include <atomic>

#include "storage/tables/tables.h"

namespace driftless {

// See Database::erase_deleted_rows.
[[nodiscard]] Status erase_deleted_rows(const Tables& tables, std::atomic<bool>& is_cancelled);
// Frees the disk space of the flushed log entries and text rows that have been deleted.
[[nodiscard]] Status reclaim_transient_space(const Tables& tables, std::atomic<bool>& is_cancelled);

}  // namespace driftless
