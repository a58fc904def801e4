// Reads many passages of one shard by their versions.
#pragma once

#include "proto/write.pb.h"
#include "storage/shard_store.h"

namespace driftless {

// Visits each passage once, in any order. versions must ascend, and visitor must not read passages. Blocks on
// the disk. Fails with kUnavailable if a version was superseded so long ago that it has been purged.
[[nodiscard]] Status visit_stored_passages(
    const ShardStore& store, std::span<const Version> versions,
    absl::FunctionRef<void(size_t index, const proto::StoredPassage& passage)> visitor);

}  // namespace driftless
