// Compares what the disk and the index hold for a passage with its record.
#pragma once

#include "index/shard_index.h"
#include "replica/vectors/replica_context.h"

namespace driftless {

// True if the index holds the record's row with this vector, which must match the record's digest.
bool holds_vector(const ShardIndex& index, const PassageRecord& record, std::string_view vector);

// True if the index and the disk both hold the vector that the record's digest names, and the index its
// metadata. stored is null if the disk has no vector.
bool is_row_intact(const ShardIndex& index, const PassageRecord& record, const StoredVector* stored);

// Checks a version that is neither pending nor undigested, in an index that is at applied_position and does
// not change meanwhile. It recomputes a vector that only the disk lacks. Returns the record if it is damaged.
[[nodiscard]] Result<std::optional<PassageRecord>> find_damaged_record(ReplicaContext& replica,
                                                                       const ShardIndex& index,
                                                                       LogPosition applied_position,
                                                                       const ShardView& view,
                                                                       Version version);

}  // namespace driftless
