#include "latency_simulator/fleet.h"

#include "placement/target_placement.h"

namespace driftless::latency {
namespace {

constexpr uint32_t kReplicaCount = 3;
constexpr uint32_t kFaultyIndex = 1;
constexpr double kBurstWritesPerS = 3500;
constexpr Seconds kFailureTimeout = 1500ms;
constexpr Seconds kHeartbeatDelay = 20ms;
constexpr Seconds kHeartbeatInterval = 200ms;

}  // namespace

Fleet::Fleet(Scenario scenario)
    : scenario_(std::move(scenario)), simulation_(scenario_.seed), corpus_(scenario_.shard_count) {
  for (uint32_t index = 0; index < scenario_.node_count; ++index) {
    nodes_.emplace_back(*this);
  }
  for (size_t index = 0; index < scenario_.gateway_count; ++index) {
    gateways_.push_back(std::make_unique<GatewayModel>(*this));
    if (index < scenario_.gateway_contentions.size()) {
      gateways_.back()->get_machine().set_contention(scenario_.gateway_contentions[index]);
    }
  }
  place_replicas();
  publish_routes();
}

void Fleet::place_replicas() {
  std::vector<NodeIndex> indexes;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const std::string name = std::to_string(indexes.emplace_back(index));
    routes_.nodes.push_back({name, name});
  }
  const ZoneRule rule(std::vector<ZonedNode>(indexes.size()), kReplicaCount);
  const Placement placement = plan_target_placement(rule, indexes, Placement(scenario_.shard_count)).value();
  for (const ReplicaSet& replicas : placement) {
    ShardRoute& route = routes_.shards.emplace_back();
    route.replica_nodes = replicas;
    route.primary_node = route.replica_nodes.front();
    route.verified_replicas = (1U << kReplicaCount) - 1;
    std::ranges::sort(route.replica_nodes);
  }
}

void Fleet::publish_routes() {
  is_publication_scheduled_ = false;
  routes_.shard_map = ShardMap(routes_.shards.size());
  routes_.summarize_shards();
  const bool is_first = !std::exchange(published_routes_, std::make_shared<const RouteTable>(routes_));
  for (const std::unique_ptr<GatewayModel>& gateway : gateways_) {
    const bool has_heartbeats = scenario_.drift_spread > Seconds::zero();
    if (is_first || !has_heartbeats) {
      gateway->set_routes(published_routes_);
    }
    if (is_first && has_heartbeats) {
      schedule_heartbeat(*gateway, kHeartbeatInterval * draw_uniform(simulation_.get_random()));
    }
  }
}

void Fleet::schedule_heartbeat(GatewayModel& gateway, Seconds delay) {
  simulation_.schedule_after(delay, [this, &gateway] {
    gateway.set_routes(published_routes_);
    schedule_heartbeat(gateway, kHeartbeatInterval);
  });
}

void Fleet::request_routes(GatewayModel& gateway) {
  simulation_.schedule_after(kHeartbeatDelay, [this, &gateway] { gateway.set_routes(published_routes_); });
}

void Fleet::record_write(ShardId shard) {
  if (const auto eviction = pending_evictions_.extract(shard); eviction && scenario_.has_floors) {
    simulation_.schedule_at(std::max(eviction.mapped(), simulation_.get_time()) + kHeartbeatDelay,
                            [this, shard] { floors_.request_floor(shard); });
  }
}

void Fleet::evict_after_timeout(uint32_t node) {
  for (const ShardId shard : *routes_.all_shards) {
    if (std::ranges::count(routes_.get_route(shard).replica_nodes, node) != 0) {
      pending_evictions_.emplace(shard, simulation_.get_time() + kFailureTimeout);
    }
  }
  simulation_.schedule_after(kFailureTimeout, [this, node] {
    for (ShardRoute& route : routes_.shards) {
      route.verified_replicas &= ~route.get_replica_bit(node);
      if (route.primary_node == node) {
        route.primary_node = route.replica_nodes[route.replica_nodes.front() == node ? 1 : 0];
      }
    }
    publish_routes();
  });
}

void Fleet::set_repairing(ShardId shard, uint32_t node, bool is_repairing, double core_count) {
  ShardRoute& route = routes_.shards[to_underlying(shard)];
  Machine& machine = nodes_[node].get_machine();
  nodes_[node].set_repairing(shard, is_repairing);
  machine.add_background_cores(is_repairing ? core_count : -core_count);
  route.verified_replicas &= ~route.get_replica_bit(node);
  route.verified_replicas |= !is_repairing && machine.is_running() ? route.get_replica_bit(node) : 0;
  route.expected_exclusion =
      is_repairing && route.verified_replicas == 0 ? std::optional(proto::EXCLUSION_REPAIRING) : std::nullopt;
  route.is_returning = std::ranges::count(scenario_.faults, Fault::kReturn) != 0 &&
                       std::has_single_bit(route.verified_replicas);
  if (!std::exchange(is_publication_scheduled_, true)) {
    simulation_.schedule_after(kHeartbeatDelay, [this] { publish_routes(); });
  }
}

// The repair takes the share of each node's cores that the shard's searches no longer need.
void Fleet::drift_shard(ShardId shard, size_t repaired_replica_count) {
  const double core_count = static_cast<double>(scenario_.node_core_count * scenario_.node_count) /
                            (scenario_.shard_count * kReplicaCount);
  drifted_shards_.insert(shard);
  for (const uint32_t node :
       std::span(routes_.get_route(shard).replica_nodes).subspan(repaired_replica_count)) {
    const auto drift_replica = [=, this] {
      set_repairing(shard, node, true, core_count);
      simulation_.schedule_after(scenario_.repair_cost / core_count,
                                 [=, this] { set_repairing(shard, node, false, core_count); });
    };
    if (scenario_.drift_spread == Seconds::zero() || repaired_replica_count > 0) {
      drift_replica();
    } else {
      simulation_.schedule_after(scenario_.drift_spread * draw_uniform(simulation_.get_random()),
                                 drift_replica);
    }
  }
}

void Fleet::inject_fault(Fault fault) {
  switch (fault) {
    case Fault::kWriteBurst:
      scenario_.traffic.writes_per_s = kBurstWritesPerS;
      break;
    case Fault::kLostNode:
      nodes_[kFaultyIndex].get_machine().cut_power();
      evict_after_timeout(kFaultyIndex);
      break;
    case Fault::kLostZone:
      for (const RouteGroup& group : routes_.groups) {
        const uint32_t node = group.route.replica_nodes[kFaultyIndex];
        nodes_[node].get_machine().cut_power();
        evict_after_timeout(node);
      }
      break;
    case Fault::kCutOffNode:
      nodes_[kFaultyIndex].cut_peer_links();
      evict_after_timeout(kFaultyIndex);
      break;
    case Fault::kSlowNode:
      nodes_[kFaultyIndex].get_machine().scale_speed(0.5);
      break;
    case Fault::kLostGateway:
      gateways_[kFaultyIndex]->get_machine().cut_power();
      break;
    case Fault::kSlowGateway:
      gateways_[kFaultyIndex]->get_machine().scale_speed(0.5);
      break;
    case Fault::kStorm:
    case Fault::kReturn:
      // Consecutive shards are in different groups of nodes.
      for (uint32_t shard = 0; shard < scenario_.drifted_shard_count; ++shard) {
        drift_shard(ShardId{shard}, fault == Fault::kReturn ? 1 : 0);
      }
      break;
  }
}

}  // namespace driftless::latency
