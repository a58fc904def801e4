#include "gateway/routing/replica_call.h"

#include <algorithm>
#include <random>

#include "rpc/hedged_call.h"

namespace driftless {
namespace {

constexpr std::chrono::milliseconds kRetryBackoff{20};

// In random order, but the verified replicas first.
std::vector<std::string> list_replica_addresses(const Topology& topology, ShardId shard) {
  thread_local std::minstd_rand generator(std::random_device{}());
  const ShardRoute& route = topology.get_route(shard);
  std::vector<uint32_t> nodes = route.replica_nodes;
  std::ranges::shuffle(nodes, generator);
  std::ranges::stable_partition(
      nodes, [&](uint32_t node) { return (route.verified_replicas & route.get_replica_bit(node)) != 0; });
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const uint32_t node : nodes) {
    addresses.push_back(topology.nodes[node].address);
  }
  return addresses;
}

}  // namespace

Error add_previous_failure(Error error, std::string_view previous_message, TimePoint deadline) {
  if (Clock::now() >= deadline && !previous_message.empty() && previous_message != error.message) {
    error.message += fmt::format("; before that: {}", previous_message);
  }
  return error;
}

Task<Result<std::string>> call_any_replica(const GatewayContext& context, ShardId shard, MethodId method,
                                           std::string payload, TimePoint deadline, Duration hedge_delay,
                                           ShardScope scope) {
  const TaskExecutor executor = co_await boost::asio::this_coro::executor;
  Error cause{ErrorCode::kUnavailable};
  const auto record_timeout = [&, start_time = Clock::now()] {
    context.write_failures->record_timeout(context.cluster_loop, shard, ShardCallKind::kRead, start_time,
                                           "no replica answered a read: " + cause.message);
  };
  while (true) {
    if (const Status status = check_client_connected(executor); !status) {
      record_timeout();
      co_return tl::unexpected(status.error());
    }
    HedgedRequest request{list_replica_addresses(*context.topology_source.get_topology().value(), shard),
                          method, payload, deadline, hedge_delay};
    request.final_error_code = ErrorCode::kInvalidArgument;
    Result<std::string> reply =
        co_await await_callback<Result<std::string>>([&](Callback<void(Result<std::string>)> on_done) {
          call_hedged(
              context.cluster_loop, context.replica_client, std::move(request),
              [on_done = std::move(on_done)](const Result<HedgedReply>& result) mutable {
                on_done(result.map([](const HedgedReply& view) { return std::string(view.payload); }));
              });
        });
    if (reply || reply.error().code == ErrorCode::kOverloaded ||
        reply.error().code == ErrorCode::kInvalidArgument) {
      context.write_failures->record_success(shard, ShardCallKind::kRead);
      co_return reply;
    }
    if (scope == ShardScope::kKeys && context.topology_source.get_shard_map().is_split(shard)) {
      co_return make_error(ErrorCode::kUnavailable, "shard {} has been split", to_underlying(shard));
    }
    cause = add_previous_failure(std::move(reply.error()), cause.message, deadline);
    if (Clock::now() + 2 * kRetryBackoff >= deadline) {
      record_timeout();
      co_return make_error(ErrorCode::kUnavailable, "no replica of shard {} answered before the deadline: {}",
                           to_underlying(shard), cause.message);
    }
    co_await sleep_for(kRetryBackoff);
  }
}

}  // namespace driftless
