// Turns each cluster view into a Topology.
#pragma once

#include <map>
#include <set>
#include <string>

#include "common/concurrency/mutex.h"
#include "gateway/routing/topology.h"

namespace driftless {

class EventLoop;
class RpcServer;

// Holds the current topology. Thread-safe.
class TopologySource {
 public:
  // request_refresh asks for a newer view. It must be thread-safe, and cheap to call often.
  TopologySource(std::string own_name, Callback<void() const> request_refresh);

  // Receives the notices of overloaded nodes. Stop loop, which is the server's, before destroying this
  // object.
  void register_methods(RpcServer& server, EventLoop& loop);

  void update(const ClusterViewPointer& view, bool is_controller_connected);
  // Fails with kUnavailable until a view with shards has arrived.
  [[nodiscard]] Result<TopologyPointer> get_topology() const;
  // Requires that get_topology() has succeeded once.
  ShardMap get_shard_map() const { return get_topology().value()->shard_map; }
  void request_refresh() const { request_refresh_(); }

 private:
  void record_overload(const std::string& node);
  void expire_overloads();
  // Sets shard_route.is_returning.
  void track_return(const proto::ShardRoute& route, ShardRoute& shard_route)
      EXCLUSIVE_LOCKS_REQUIRED(update_mutex_);
  void publish_topology() EXCLUSIVE_LOCKS_REQUIRED(update_mutex_);

  const std::string own_name_;
  const Callback<void() const> request_refresh_;
  Mutex update_mutex_;
  ClusterViewPointer view_ GUARDED_BY(update_mutex_);
  bool is_controller_connected_ GUARDED_BY(update_mutex_) = false;
  // The nodes that have sent a NodeOverloadNotice.
  std::map<std::string, TimePoint> overload_end_times_ GUARDED_BY(update_mutex_);
  std::set<ShardId> drifted_shards_ GUARDED_BY(update_mutex_);  // Those that are excluded or returning.
  mutable Mutex mutex_;
  TopologyPointer topology_ GUARDED_BY(mutex_);
};

}  // namespace driftless
