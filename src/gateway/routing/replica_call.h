// Reads from one shard, through any of its replicas.
#pragma once

#include "common/concurrency/coroutine.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Returns the failure of an attempt. One that the deadline has cut short says little about the shard, so it
// also gets previous_message, that of the attempt before it.
Error add_previous_failure(Error error, std::string_view previous_message, TimePoint deadline);

// Asks a further replica after a failure or hedge_delay, and starts over until the deadline while the
// replicas are unavailable and the client is connected. context must have a topology.
Task<Result<std::string>> call_any_replica(const GatewayContext& context, ShardId shard, MethodId method,
                                           std::string payload, TimePoint deadline, Duration hedge_delay);

template <typename Response, typename Request>
Task<Result<Response>> call_any_replica(const GatewayContext& context, ShardId shard, const Request& request,
                                        TimePoint deadline, Duration hedge_delay) {
  const Result<std::string> payload = co_await call_any_replica(
      context, shard, get_method_id<Request>(), request.SerializeAsString(), deadline, hedge_delay);
  co_return payload.and_then(parse_message<Response>);
}

}  // namespace driftless
