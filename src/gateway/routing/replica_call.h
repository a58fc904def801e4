// Reads from one shard, through any of its replicas.
#pragma once

#include "common/concurrency/coroutine.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Returns the failure of an attempt. One that the deadline has cut short says little about the shard, so it
// also gets previous_message, that of the attempt before it.
Error add_previous_failure(Error error, std::string_view previous_message, TimePoint deadline);

// Whether a call concerns the keys of a shard, and so ends once that has been split, or the shard itself.
enum class ShardScope : uint8_t { kKeys, kShard };

// Asks a further replica after a failure or hedge_delay, and starts over until the deadline while the
// replicas are unavailable and the client is connected. context must have a topology.
Task<Result<std::string>> call_any_replica(const GatewayContext& context, ShardId shard, MethodId method,
                                           std::string payload, TimePoint deadline, Duration hedge_delay,
                                           ShardScope scope = ShardScope::kKeys);

template <typename Response, typename Request>
Task<Result<Response>> call_any_replica(const GatewayContext& context, ShardId shard, const Request& request,
                                        TimePoint deadline, Duration hedge_delay,
                                        ShardScope scope = ShardScope::kKeys) {
  const Result<std::string> payload = co_await call_any_replica(
      context, shard, get_method_id<Request>(), request.SerializeAsString(), deadline, hedge_delay, scope);
  co_return payload.and_then(parse_message<Response>);
}

// Runs read(), which returns a Task of a Result, and again as long as it fails while a shard is split. It
// must take its shards from the current map. context must have a topology.
template <typename Reader>
std::invoke_result_t<const Reader&> repeat_after_split(const GatewayContext& context, const Reader& read) {
  while (true) {
    const SplitCounts counts = context.topology_source.get_shard_map().get_split_counts();
    auto result = co_await read();
    if (result || context.topology_source.get_shard_map().get_split_counts().switched == counts.switched) {
      co_return result;
    }
  }
}

}  // namespace driftless
