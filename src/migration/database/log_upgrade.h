// Prepares the log of a release before 0.2.0, which did not record how it evaluated filters.
#pragma once

#include "migration/value_rules/value_rules.h"
#include "storage/shard_log.h"
#include "storage/tables/tables.h"

namespace driftless::legacy {

// Sets WriteBatch.value_rules in the shard's log entries that have a filter but no such version. An entry
// then has its release's outcome on every replica that receives it. An applied entry may stem from a release
// before that of `rules`, so it is trimmed instead, and a replica that lacks it copies a snapshot. It may be
// repeated.
[[nodiscard]] Status add_value_rules_to_log(const Tables& tables, ShardLog& log, ShardId shard,
                                            ValueRules rules);

}  // namespace driftless::legacy
