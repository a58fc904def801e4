// Counts and lists the passages that match a filter, over all shards or not at all. The context must have a
// topology.
#pragma once

#include "gateway/selection/passage_fetch.h"

namespace driftless {

Task<Result<uint64_t>> count_passages(const GatewayContext& context, const std::string& filter);

// Stops at the first shard that has a match.
Task<Result<bool>> has_matching_passage(const GatewayContext& context, const std::string& filter);

// Returns the IDs and versions of up to `limit` matches after after_id, ordered by ID.
Task<Result<PassagePage>> list_passage_ids(const GatewayContext& context, const std::string& filter,
                                           const std::string& after_id, uint32_t limit);

// The same with texts and metadata. A page of large passages ends early. memory grows by the texts.
Task<Result<PassagePage>> list_passages(const GatewayContext& context, const std::string& filter,
                                        const std::string& after_id, uint32_t limit,
                                        MemoryReservation& memory);

}  // namespace driftless
