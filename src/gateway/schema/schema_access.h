// Gives a request the current schema. The tasks run on the cluster loop, and need a topology.
#pragma once

#include "gateway/gateway_context.h"
#include "gateway/schema/schema_cache.h"
#include "placement/floor_shard.h"
#include "query/filter_binding.h"

namespace driftless {

// A linearizable read, which updates the cache.
Task<Result<proto::SchemaState>> read_schema_state(const GatewayContext& context, ShardId shard,
                                                   Duration timeout);
// The same from the authoritative shard. It needs no topology.
Task<Result<SchemaPointer>> read_schema(const GatewayContext& context);
// Updates the cache from whichever shards answer soon. It serves searches, which need no particular shard.
Task<Status> refresh_schema(const GatewayContext& context);

// Runs task on the cluster loop, outside the scope of any request, and resumes on the caller's loop.
Task<Status> run_on_cluster_loop(const GatewayContext& context, Task<Status> task);

// Returns parse(binder), for a binder with the current schema. parse takes body_bytes of input, and returns a
// Result. It runs again if the cached schema turns out to be old.
template <typename Parse>
Task<std::invoke_result_t<Parse, FilterBinder&>> parse_with_schema(const GatewayContext& context,
                                                                   size_t body_bytes, const Parse& parse) {
  FilterBinder binder(context.schema_cache.get_schema());
  auto result = co_await run_request_parser(context, body_bytes, [&] { return parse(binder); });
  if (!binder.has_used_schema()) {
    co_return result;
  }
  const Result<SchemaPointer> schema = co_await read_schema(context);
  if (!schema) {
    // A refusal under the cached schema proves nothing either.
    co_return tl::unexpected(schema.error());
  }
  if ((*schema)->get_version() == binder.get_schema()->get_version()) {
    co_return result;
  }
  binder = FilterBinder(*schema);
  co_return co_await run_request_parser(context, body_bytes, [&] { return parse(binder); });
}

}  // namespace driftless
