#include "gateway/selection/shard_selection.h"

#include <cmath>

#include "common/concurrency/concurrent_tasks.h"
#include "gateway/routing/replica_call.h"
#include "words/text_conditions.h"

namespace driftless {
namespace {

// For a selection with text conditions, groups or an order. The limit stays below the 10 s for which a
// replaced text remains readable, and the timeout leaves time for a node's refusal to arrive.
constexpr std::chrono::milliseconds kExpensiveReadLimit{8000};
constexpr std::chrono::milliseconds kExpensiveReadTimeout = kExpensiveReadLimit + std::chrono::seconds(3);
constexpr std::chrono::milliseconds kExpensiveReadHedgeDelay{2000};

}  // namespace

uint32_t estimate_shard_share(uint32_t item_count, size_t shard_count) {
  const double mean_count = item_count / static_cast<double>(shard_count);
  return std::min<uint32_t>(item_count, mean_count + 6 * std::sqrt(mean_count) + 6);
}

Task<Result<std::string>> send_selection(const GatewayContext& context, ShardId shard,
                                         proto::SelectRequest request) {
  const bool is_expensive = has_text_conditions(request.filter()) || !request.group_field().empty() ||
                            !request.distinct_field().empty() || request.lists_documents() ||
                            request.has_order();
  request.set_shard(to_underlying(shard));
  request.set_space(to_underlying(context.topology_source.get_topology().value()->search_space));
  request.set_is_expensive(is_expensive);
  request.set_timeout_ms((is_expensive ? kExpensiveReadLimit : kShardReadTimeout).count());
  const TaskExecutor executor = co_await boost::asio::this_coro::executor;
  if (const RequestScope* scope = find_request_scope(executor)) {
    request.set_flow_id(to_underlying(scope->flow));
  }
  Task<Result<std::string>> call = call_any_replica(
      context, shard, get_method_id<proto::SelectRequest>(), std::exchange(request, {}).SerializeAsString(),
      Clock::now() + (is_expensive ? kExpensiveReadTimeout : kShardReadTimeout),
      is_expensive ? kExpensiveReadHedgeDelay : kShardReadHedgeDelay);
  co_return co_await std::move(call);
}

Task<Result<proto::SelectResponse>> select_in_shard(const GatewayContext& context, ShardId shard,
                                                    const std::string& filter, const std::string& after_id,
                                                    uint32_t limit) {
  proto::SelectRequest request;
  request.set_filter(filter);
  request.set_after_id(after_id);
  request.set_limit(limit);
  const Result<std::string> reply = co_await send_selection(context, shard, std::move(request));
  co_return reply.and_then(parse_message<proto::SelectResponse>);
}

Task<Status> visit_shard_or_children(const GatewayContext& context, ShardId shard,
                                     const ShardVisitor& visit_shard) {
  Status status = co_await visit_shard(shard);
  if (const ShardMap shard_map = context.topology_source.get_shard_map();
      !status && status.error().code == ErrorCode::kUnavailable && shard_map.is_split(shard)) {
    const ShardVisitor visit_child = [&](ShardId child) {
      return visit_shard_or_children(context, child, visit_shard);
    };
    status = co_await visit_shards(shard_map.list_successors(shard), SIZE_MAX, visit_child);
  }
  co_return status;
}

Task<Status> visit_shards(const GatewayContext& context, size_t max_concurrency,
                          const ShardVisitor& visit_shard) {
  const ShardMap shard_map = context.topology_source.get_shard_map();
  const ShardVisitor visit_keys = [&](ShardId shard) {
    return visit_shard_or_children(context, shard, visit_shard);
  };
  co_return co_await visit_shards(shard_map.list_shards(), max_concurrency, visit_keys);
}

Task<Status> visit_shards(std::vector<ShardId> shards, size_t max_concurrency,
                          const ShardVisitor& visit_shard) {
  const auto executor = co_await boost::asio::this_coro::executor;
  if (const RequestScope* scope = find_request_scope(executor)) {
    max_concurrency = std::min(max_concurrency, scope->max_shard_concurrency);
  }
  const IndexedTask visit_index = [&](size_t index) { return visit_shard(shards[index]); };
  co_return co_await run_concurrently(shards.size(), max_concurrency, visit_index);
}

}  // namespace driftless
