// Counts and lists the passages that match a filter, over all shards or not at all. The context must have a
// topology.
#pragma once

#include "gateway/selection/passage_fetch.h"
#include "proto/selection.pb.h"

namespace driftless {

Task<Result<uint64_t>> count_passages(const GatewayContext& context, const std::string& filter);

// Stops at the first shard that has a match.
Task<Result<bool>> has_matching_passage(const GatewayContext& context, const std::string& filter);

// Returns up to `limit` matches after after_position, which is empty or from an earlier page. They are
// ordered by `order` if it has a value, and then by ID. A page of large passages ends early. memory grows by
// the texts.
Task<Result<PassagePage>> list_passages(const GatewayContext& context, const std::string& filter,
                                        const std::string& after_position, uint32_t limit,
                                        MemoryReservation& memory,
                                        std::optional<proto::ListOrder> order = std::nullopt);

}  // namespace driftless
