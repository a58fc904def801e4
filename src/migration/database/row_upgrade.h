// Upgrades the rows of an older database format.
#pragma once

#include "storage/shard_store.h"
#include "storage/vectors/vector_store.h"

namespace driftless::legacy {

// Computes the summaries that format version 1 lacks. It may be repeated after a crash.
[[nodiscard]] Status add_row_summaries(const Tables& tables);

// Adds the text_digest to the store's records that lack it, and sets state.has_text_digests unless a text is
// unreadable. state is the store's, which nothing else may use meanwhile. It may be repeated.
[[nodiscard]] Status add_text_digests(const Tables& tables, const ShardStore& store,
                                      proto::ShardState& state);

// Moves the shard's live vectors to `files`, from the table of database format version 1 and from vector
// files of version 1. Both may also hold vectors of purged passages. It may be repeated too.
[[nodiscard]] Status migrate_vectors(const Tables& tables, ShardId shard, const ShardView& view,
                                     const VectorFiles& files);

}  // namespace driftless::legacy
