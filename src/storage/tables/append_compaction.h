// Lets appended rows skip the intermediate levels of a table. Private to this module.
//
// A flushed file spans all shards, so it overlaps every file of the next level, although each shard only
// appends. Each level would rewrite the rows. So compactions cut their output between shards, and a file of
// consecutive versions is marked. RocksDB then moves it down without reading it, and rewrites it only for the
// last level. See journal/write-path.md.
#pragma once

#include <rocksdb/options.h>

namespace driftless {

// For a table whose keys are a shard and a version.
void enable_append_compaction(rocksdb::ColumnFamilyOptions& options);

}  // namespace driftless
