// Upgrades the rows of an older database format. Private to this module.
#pragma once

#include "storage/vectors/vector_store.h"

namespace driftless {

// Computes the summaries that format version 1 lacks. It may be repeated after a crash.
[[nodiscard]] Status add_row_summaries(const Tables& tables);

// Moves the shard's vectors out of the table in which format version 1 stored them. It may be repeated too.
[[nodiscard]] Status move_vectors_to_files(const Tables& tables, ShardId shard, const VectorFiles& files);

}  // namespace driftless
