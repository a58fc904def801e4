// What one node, gateway or standby controller knows about the cluster.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "placement/shard_map.h"
#include "proto/control.pb.h"
#include "replication/types.h"

namespace driftless {

// Returns the address of an RPC call that only this member may receive. See rpc/peer_address.h.
std::string get_peer_address(const proto::Member& member);

// A snapshot. It may be arbitrarily stale, so nothing in it but the shard map decides correctness.
struct ClusterView {
  // Increases with every new view of this process. Use it to invalidate what is derived from a view.
  uint64_t generation = 0;
  // Those of the last update.
  uint64_t tenure = 0;
  uint64_t view_version = 0;
  proto::ClusterSettings settings;
  // Decoded from settings. It never goes back, not even after a rollback of etcd.
  ShardMap shard_map;
  // Nodes, gateways and controllers, including this process, by name.
  std::map<std::string, proto::Member, std::less<>> members;
  // On a node: the shards that it hosts or has hosted, and those that it reports.
  std::map<ShardId, proto::ShardAssignment> assignments;
  // On a gateway: one for each shard, by shard number. A route has no replicas until the shard is placed, and
  // after it is removed.
  std::vector<proto::ShardRoute> routes;
  // The last entry of each shard that this process knows to be committed. No shard restarts without it.
  std::map<ShardId, LogPoint> commits;

  // Returns null for an unknown name.
  const proto::Member* find_member(std::string_view name) const;
  // Returns the HOST:PORT of all members with that role, by name, for call_peers.
  std::map<std::string, std::string> list_member_addresses(proto::MemberRole role) const;
  // Returns the peer addresses of the live members other than own_name, for DriftService::set_peers.
  std::vector<std::string> list_peer_addresses(std::string_view own_name) const;

  void apply_update(const proto::ViewUpdate& update);
  // Stores the configuration in its shard's assignment, and returns true, if it is newer than the one there.
  bool apply_configuration(const proto::ShardConfiguration& configuration);
  // Stores the point in commits, and returns true, if it is later than the one there.
  bool apply_commit(ShardId shard, LogPoint point);
  // Returns an update of no tenure, which turns an empty view into this one.
  proto::ViewUpdate to_update() const;

  // Sets the fields that tell the controller which update this view needs. request.base_sequence must be set.
  void describe_in(proto::HeartbeatRequest& request) const;
  // Adds the decisions in this view that the controller may lack: all of them to a complete report, and
  // otherwise those that are newer than it has sent. current_view holds what it has sent, and may be null.
  void add_known_decisions(const ClusterView* current_view, proto::HeartbeatRequest& request) const;
};

using ClusterViewPointer = std::shared_ptr<const ClusterView>;

}  // namespace driftless
