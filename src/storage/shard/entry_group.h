// Selects consecutive log entries that can share one write to the tables. Private to this module.
#pragma once

#include <span>

#include "storage/shard/decoded_entry.h"

namespace driftless {

// Returns the length of a nonempty prefix of entries in which no entry reads a row that an earlier one
// writes. state is the one before the first entry. Replicas may group differently, and store the same rows.
size_t count_independent_entries(std::span<const Result<DecodedEntry>> entries,
                                 const proto::ShardState& state);

}  // namespace driftless
