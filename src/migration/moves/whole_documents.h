// Tells which of the documents that release 0.2.0 has listed as unfinished are whole. It blocks on the disk.
//
// A change by filter listed each document before it reached it, and left the rows of those that a repetition
// no longer matched. The rows are on shard 0, and the passages on other shards. So shard 0 reports each
// such row as further hashes, which the document's shard tests. Release 0.3.0 ignores those hashes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <vector>

#include "proto/migration.pb.h"
#include "storage/shard_store.h"

namespace driftless {

// Returns the hashes that a shard adds to the unfinished_document_hashes of its report.
[[nodiscard]] Result<std::vector<uint64_t>> list_whole_document_hashes(const ShardView& view);

// Returns the hash_unfinished_document() of this shard's documents that may be mixed. reported_hashes are
// those of all shards. Unless that is empty, it reads all records of a shard that has switched.
[[nodiscard]] Result<absl::flat_hash_set<uint64_t>> find_incomplete_documents(
    ShardId shard, const ShardView& view, const absl::flat_hash_set<uint64_t>& reported_hashes,
    const std::atomic<bool>& is_cancelled);

}  // namespace driftless
