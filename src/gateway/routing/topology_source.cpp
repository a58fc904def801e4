#include "gateway/routing/topology_source.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "gateway/aggregation_topology.h"

namespace driftless {
namespace {

using NodeIndexMap = absl::flat_hash_map<std::string, uint32_t>;

proto::ExclusionReason get_state_exclusion(proto::ReplicaState state) {
  switch (state) {
    case proto::REPLICA_DRIFTED:
      return proto::EXCLUSION_DRIFTED;
    case proto::REPLICA_REPAIRING:
      return proto::EXCLUSION_REPAIRING;
    default:
      return proto::EXCLUSION_UNVERIFIED;
  }
}

std::optional<proto::ExclusionReason> predict_exclusion(const proto::ShardRoute& route,
                                                        uint32_t replica_count) {
  uint32_t reachable_count = 0;
  bool has_verified_replica = false;
  proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
  for (const proto::ReplicaRoute& replica : route.replicas()) {
    if (replica.is_reachable()) {
      ++reachable_count;
      has_verified_replica |= replica.state() == proto::REPLICA_VERIFIED;
      reason = select_exclusion_reason(reason, get_state_exclusion(replica.state()));
    }
  }
  if (2 * reachable_count <= replica_count) {
    return proto::EXCLUSION_UNREACHABLE;
  }
  return has_verified_replica ? std::nullopt : std::optional(reason);
}

NodeIndexMap add_nodes(Topology& topology) {
  NodeIndexMap node_indexes;
  for (const auto& [name, member] : topology.view->members) {
    if (member.role() == proto::ROLE_NODE) {
      node_indexes[name] = topology.nodes.size();
      topology.nodes.push_back({name, member.address()});
    }
  }
  return node_indexes;
}

void add_shard(Topology& topology, const proto::ShardRoute& route, const NodeIndexMap& node_indexes) {
  const auto shard = static_cast<uint32_t>(topology.shards.size());
  ShardRoute& shard_route = topology.shards.emplace_back();
  for (const proto::ReplicaRoute& replica : route.replicas()) {
    const auto entry = node_indexes.find(replica.node());
    if (entry == node_indexes.end()) {
      continue;
    }
    const uint32_t replica_index = topology.add_replica(shard, entry->second);
    if (replica.is_reachable() && replica.state() == proto::REPLICA_VERIFIED) {
      shard_route.verified_replicas |= 1U << replica_index;
    }
    if (replica.node() == route.primary()) {
      shard_route.primary_node = entry->second;
    }
  }
}

}  // namespace

TopologySource::TopologySource(std::string own_name, AggregationOptions aggregation,
                               Callback<void() const> request_refresh)
    : own_name_(std::move(own_name)),
      aggregation_(aggregation),
      request_refresh_(std::move(request_refresh)) {}

void TopologySource::update(const ClusterViewPointer& view, bool is_controller_connected) {
  if (!view || view->routes.empty() || view->routes.size() != view->settings.shard_count()) {
    return;
  }
  auto topology = std::make_shared<Topology>();
  topology->view = view;
  const proto::SpaceSettings& spaces = view->settings.spaces();
  topology->search_space = SpaceId{spaces.active().space()};
  for (const uint64_t space : {spaces.active().space(), spaces.target().space(), spaces.previous().space()}) {
    if (space != 0) {
      topology->write_spaces.push_back(SpaceId{space});
    }
  }
  const TopologyPointer previous = get_topology().value_or(nullptr);
  const NodeIndexMap node_indexes = add_nodes(*topology);
  topology->inherit_loads(previous.get());
  for (const proto::ShardRoute& route : view->routes) {
    add_shard(*topology, route, node_indexes);
    if (is_controller_connected) {
      topology->shards.back().expected_exclusion = predict_exclusion(route, view->settings.replica_count());
    }
  }
  size_t max_replica_count = 1;
  for (const NodeRoute& node : topology->nodes) {
    max_replica_count = std::max(max_replica_count, node.replicas.size());
  }
  topology->max_node_share =
      static_cast<double>(max_replica_count) / static_cast<double>(view->routes.size());
  if (topology->nodes.size() >= aggregation_.min_node_count) {
    topology->aggregation_tier =
        build_aggregation_topology(*topology, own_name_, aggregation_.max_aggregator_count,
                                   previous ? previous->aggregation_tier.get() : nullptr);
  }
  const std::lock_guard lock(mutex_);
  topology_ = std::move(topology);
}

Result<TopologyPointer> TopologySource::get_topology() const {
  const std::lock_guard lock(mutex_);
  if (!topology_) {
    return make_error(ErrorCode::kUnavailable, "the gateway has no routing table from a controller yet");
  }
  return topology_;
}

}  // namespace driftless
