// Lets appended rows reach the last level of a table with a single compaction. Private to this module.
//
// A flushed file spans all shards, so it overlaps every file of the next level, although each shard only
// appends. Each level would rewrite the rows. So compactions cut their output between shards, and a file of
// consecutive versions is marked, which makes RocksDB move it down without reading it.
#pragma once

#include <rocksdb/options.h>

namespace driftless {

// For a table whose keys are a shard and a version. A file moves only between levels of equal compression.
void enable_append_compaction(rocksdb::ColumnFamilyOptions& options);

}  // namespace driftless
