// Reads what each shard has committed, without a controller. The context must have a topology.
#pragma once

#include <vector>

#include "gateway/gateway_context.h"
#include "proto/backup.pb.h"

namespace driftless {

// By ShardId. Those that are not in the shard map have no state.
Task<Result<std::vector<proto::ShardStateResponse>>> read_shard_states(const GatewayContext& context);

std::vector<ShardId> list_read_shards(const std::vector<proto::ShardStateResponse>& shards);

// The shards would refuse a backup too, but with an error that a client retries.
[[nodiscard]] Status check_no_unfinished_restore(const std::vector<proto::ShardStateResponse>& shards);

// Returns the model that queries run in. It asks the nodes, because the gateway may have missed an upgrade.
Task<Result<proto::ModelReference>> find_active_model(const GatewayContext& context);

}  // namespace driftless
