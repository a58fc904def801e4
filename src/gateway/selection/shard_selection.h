// The steps that count, list and delete share. The context must have a topology.
#pragma once

#include <functional>

#include "gateway/gateway_context.h"
#include "proto/selection.pb.h"

namespace driftless {

// How long the replicas of one shard are tried for one read.
inline constexpr std::chrono::milliseconds kShardReadTimeout{5000};
inline constexpr std::chrono::milliseconds kShardReadHedgeDelay{250};

inline constexpr size_t kMaxConcurrentReadCount = 64;

// Returns a bound that one shard's share of item_count items hardly ever exceeds, if they are hashed to
// shards.
uint32_t estimate_shard_share(uint32_t item_count, size_t shard_count);

// Completes the request with the space and the timeout. Returns the serialized proto::SelectResponse.
Task<Result<std::string>> send_selection(const GatewayContext& context, ShardId shard,
                                         proto::SelectRequest request);

// See proto::SelectRequest.
Task<Result<proto::SelectResponse>> select_in_shard(const GatewayContext& context, ShardId shard,
                                                    const std::string& filter, const std::string& after_id,
                                                    uint32_t limit);

using ShardVisitor = std::function<Task<Status>(ShardId)>;

// If the visit fails with kUnavailable and the shard has been split, it visits the children instead. So a
// visit that fails must leave nothing that theirs would add again.
Task<Status> visit_shard_or_children(const GatewayContext& context, ShardId shard,
                                     const ShardVisitor& visit_shard);

// Runs visit_shard_or_children for all shards, max_concurrency at a time. After an error it starts no more,
// and returns that error once the running ones have ended.
Task<Status> visit_shards(const GatewayContext& context, size_t max_concurrency,
                          const ShardVisitor& visit_shard);
// The same with visit_shard, for exactly these shards.
Task<Status> visit_shards(std::vector<ShardId> shards, size_t max_concurrency,
                          const ShardVisitor& visit_shard);

}  // namespace driftless
