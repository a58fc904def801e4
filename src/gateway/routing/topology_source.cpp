#include "gateway/routing/topology_source.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "proto/membership.pb.h"
#include "rpc/server.h"

namespace driftless {
namespace {

using NodeIndexMap = absl::flat_hash_map<std::string, uint32_t>;

// A node sends its next notice after at most one heartbeat's timeout.
constexpr Duration kOverloadNoticeLifetime = std::chrono::milliseconds(2500);
constexpr Duration kOverloadExpiryInterval = std::chrono::milliseconds(250);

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

std::optional<proto::ExclusionReason> predict_exclusion(const proto::ShardRoute& route) {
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
  if (reachable_count < route.majority()) {
    return proto::EXCLUSION_UNREACHABLE;
  }
  return has_verified_replica ? std::nullopt : std::optional(reason);
}

NodeIndexMap add_nodes(Topology& topology) {
  NodeIndexMap node_indexes;
  for (const auto& [name, member] : topology.view->members) {
    if (member.role() == proto::ROLE_NODE) {
      node_indexes[name] = topology.nodes.size();
      topology.nodes.push_back({name, get_peer_address(member)});
    } else if (member.role() == proto::ROLE_CONTROLLER && member.is_alive()) {
      topology.controller_addresses.push_back(get_peer_address(member));
    }
  }
  return node_indexes;
}

void add_shard(Topology& topology, const proto::ShardRoute& route, const NodeIndexMap& node_indexes) {
  ShardRoute& shard_route = topology.shards.emplace_back();
  if (route.majority() != 0) {
    shard_route.read_majority = route.majority();
  }
  for (const proto::ReplicaRoute& replica : route.replicas()) {
    const auto entry = node_indexes.find(replica.node());
    if (entry == node_indexes.end()) {
      continue;
    }
    shard_route.replica_nodes.push_back(entry->second);
    if (replica.is_reachable() && replica.state() == proto::REPLICA_VERIFIED) {
      shard_route.verified_replicas |= shard_route.get_replica_bit(entry->second);
    }
    if (replica.node() == route.primary()) {
      shard_route.primary_node = entry->second;
    }
  }
}

size_t count_live_gateways(const ClusterView& view, const std::string& own_name) {
  return std::ranges::count_if(view.members, [&](const auto& entry) {
    return entry.second.role() == proto::ROLE_GATEWAY && (entry.second.is_alive() || entry.first == own_name);
  });
}

}  // namespace

TopologySource::TopologySource(std::string own_name, Callback<void() const> request_refresh)
    : own_name_(std::move(own_name)), request_refresh_(std::move(request_refresh)) {}

void TopologySource::register_methods(RpcServer& server, EventLoop& loop) {
  server.register_notification<proto::NodeOverloadNotice>(
      [this](const proto::NodeOverloadNotice& notice) { record_overload(notice.node()); });
  loop.post_periodically(kOverloadExpiryInterval, [this] { expire_overloads(); });
}

void TopologySource::record_overload(const std::string& node) {
  const MutexLock lock(update_mutex_);
  if (view_ && overload_end_times_.insert_or_assign(node, Clock::now() + kOverloadNoticeLifetime).second) {
    publish_topology();
  }
}

void TopologySource::expire_overloads() {
  const MutexLock lock(update_mutex_);
  if (std::erase_if(overload_end_times_, [](const auto& entry) { return entry.second <= Clock::now(); }) !=
      0) {
    publish_topology();
  }
}

void TopologySource::update(const ClusterViewPointer& view, bool is_controller_connected) {
  if (!view || view->routes.empty() || view->routes.size() != view->shard_map.get_shard_id_limit()) {
    return;
  }
  const MutexLock lock(update_mutex_);
  view_ = view;
  is_controller_connected_ = is_controller_connected;
  publish_topology();
}

void TopologySource::track_return(const proto::ShardRoute& route, ShardRoute& shard_route) {
  const ShardId shard{route.shard()};
  if (shard_route.expected_exclusion == proto::EXCLUSION_DRIFTED ||
      shard_route.expected_exclusion == proto::EXCLUSION_REPAIRING) {
    drifted_shards_.insert(shard);
    return;
  }
  shard_route.is_returning =
      drifted_shards_.contains(shard) && !shard_route.expected_exclusion &&
      std::has_single_bit(shard_route.verified_replicas) &&
      !shard_route.has_majority_without(shard_route.get_unverified_replicas()) &&
      std::ranges::count(route.replicas(), proto::REPLICA_REPAIRING, &proto::ReplicaRoute::state) > 0;
  if (!shard_route.is_returning) {
    drifted_shards_.erase(shard);
  }
}

void TopologySource::publish_topology() {
  const ClusterViewPointer& view = view_;
  auto topology = std::make_shared<Topology>();
  topology->view = view;
  topology->shard_map = view->shard_map;
  topology->is_controller_connected = is_controller_connected_;
  const proto::SpaceSettings& spaces = view->settings.spaces();
  topology->search_space = SpaceId{spaces.active().space()};
  for (const uint64_t space : {spaces.active().space(), spaces.target().space(), spaces.previous().space()}) {
    if (space != 0) {
      topology->write_spaces.push_back(SpaceId{space});
    }
  }
  const NodeIndexMap node_indexes = add_nodes(*topology);
  for (const proto::ShardRoute& route : view->routes) {
    add_shard(*topology, route, node_indexes);
    if (is_controller_connected_) {
      topology->shards.back().expected_exclusion = predict_exclusion(route);
      track_return(route, topology->shards.back());
    }
    for (const proto::ReplicaRoute& replica : route.replicas()) {
      const bool is_overloaded = (is_controller_connected_ && replica.is_node_overloaded()) ||
                                 overload_end_times_.contains(replica.node());
      if (is_overloaded && !topology->shards.back().expected_exclusion) {
        topology->overloaded_shards.insert(ShardId{route.shard()});
      }
    }
  }
  topology->summarize_shards();
  topology->gateway_count = count_live_gateways(*view, own_name_);
  const MutexLock lock(mutex_);
  topology_ = std::move(topology);
}

Result<TopologyPointer> TopologySource::get_topology() const {
  const MutexLock lock(mutex_);
  if (!topology_) {
    return make_error(ErrorCode::kUnavailable, "the gateway has no routing table from a controller yet");
  }
  return topology_;
}

}  // namespace driftless
