// Finds the matches of a change's filter in a replica's index.
#pragma once

#include "query/filter.h"
#include "replica/replica_data.h"

namespace driftless {

struct IndexedMatches {
  std::vector<Version> versions;  // Ascending.
  LogPosition position{};         // The index has applied at least the entries up to this one.
};

// Fails with kUnavailable unless the index of some open space is verified, and with kInvalidArgument if the
// filter cannot be evaluated on a stored value.
[[nodiscard]] Result<IndexedMatches> list_indexed_matches(const ReplicaData& data, const Filter& filter,
                                                          TimePoint deadline);

[[nodiscard]] Result<std::shared_ptr<const ShardView>> create_shard_view(const ReplicaData& data);

}  // namespace driftless
