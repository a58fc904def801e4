// What one node, gateway or standby controller knows about the cluster.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "proto/control.pb.h"

namespace driftless {

// A snapshot. It may be arbitrarily stale, so nothing in it but the shard count decides correctness.
struct ClusterView {
  // Increases with every new view of this process. Use it to invalidate what is derived from a view.
  uint64_t generation = 0;
  // Those of the last update.
  uint64_t term = 0;
  uint64_t view_version = 0;
  proto::ClusterSettings settings;
  // Nodes, gateways and controllers, including this process, by name.
  std::map<std::string, proto::Member, std::less<>> members;
  // On a node: the shards that it hosts or has hosted, and those that it reports.
  std::map<ShardId, proto::ShardAssignment> assignments;
  // On a gateway: one for each shard, by shard number. A route has no replicas until the shard is placed.
  std::vector<proto::ShardRoute> routes;

  // Returns null for an unknown name.
  const proto::Member* find_member(std::string_view name) const;
  // Returns the RPC addresses of the live members other than own_name, for DriftService::set_peers.
  std::vector<std::string> list_peer_addresses(std::string_view own_name) const;

  void apply_update(const proto::ViewUpdate& update);
  // Sets the fields that tell the controller what this view holds. request.base_sequence must be set.
  void describe_in(proto::HeartbeatRequest& request) const;
};

using ClusterViewPointer = std::shared_ptr<const ClusterView>;

}  // namespace driftless
