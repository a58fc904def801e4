// Reads a shard document by document.
#pragma once

#include "backup/packs/pack_writer.h"
#include "storage/shard_store.h"

namespace driftless {

// Visits each document and plain passage once, by ascending anchor. It reads no text. Fails with kCorruption
// unless they have as many passages as the shard's state says.
[[nodiscard]] Status visit_shard_documents(const ShardView& view,
                                           absl::FunctionRef<Status(BackupDocument)> visit);

}  // namespace driftless
