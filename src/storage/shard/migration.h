// Upgrades the rows of an older database format. Private to this module.
#pragma once

#include "common/passages/value_rules.h"
#include "storage/shard_store.h"
#include "storage/vectors/vector_store.h"

namespace driftless {

class ShardLog;

// Computes the summaries that format version 1 lacks. It may be repeated after a crash.
[[nodiscard]] Status add_row_summaries(const Tables& tables);

// Sets WriteBatch.value_rules in the shard's log entries that have a filter but no such version. An entry
// then has its release's outcome on every replica that receives it. An applied entry may stem from a release
// before that of `rules`, so it is trimmed instead, and a replica that lacks it copies a snapshot. It may be
// repeated.
[[nodiscard]] Status add_value_rules_to_log(const Tables& tables, ShardLog& log, ShardId shard,
                                            ValueRules rules);

// Adds the text_digest to the store's records that lack it, and sets state.has_text_digests unless a text is
// unreadable. state is the store's, which nothing else may use meanwhile. It may be repeated.
[[nodiscard]] Status add_text_digests(const Tables& tables, const ShardStore& store,
                                      proto::ShardState& state);

// Moves the shard's live vectors to `files`, from the table of database format version 1 and from vector
// files of version 1. Both may also hold vectors of purged passages. It may be repeated too.
[[nodiscard]] Status migrate_vectors(const Tables& tables, ShardId shard, const ShardView& view,
                                     const VectorFiles& files);

}  // namespace driftless
