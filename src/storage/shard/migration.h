// Upgrades the rows of an older database format. Private to this module.
#pragma once

#include "storage/vectors/vector_store.h"

namespace driftless {

// Computes the summaries that format version 1 lacks. It may be repeated after a crash.
[[nodiscard]] Status add_row_summaries(const Tables& tables);

// Moves the shard's live vectors to `files`, from the table of database format version 1 and from vector
// files of version 1. Both may also hold vectors of purged passages. It may be repeated too.
[[nodiscard]] Status migrate_vectors(const Tables& tables, ShardId shard, const ShardView& view,
                                     const VectorFiles& files);

}  // namespace driftless
