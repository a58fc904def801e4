// Runs the background work of all vector replicas of a node, and serves their RPC methods.
#pragma once

#include <memory>

#include "drift/drift_service.h"
#include "index/layout/layout_registry.h"
#include "index/scan_engine.h"
#include "replica/vectors/repair_tracker.h"
#include "replica/vectors/vector_replica.h"
#include "rpc/server.h"
#include "storage/shard_store.h"

namespace driftless {

struct VectorManagerOptions {
  // Threads for loading, scrub, repair and index maintenance: --node-threads.
  size_t thread_count = 1;
  // Off, these threads have the priority of scans. That shortens a repair on a busy node, but raises search
  // latency. See journal/repair-throttle.md.
  bool is_throttled = true;
  // The background scrub rereads every stored vector once in this period, unless the rate limit applies.
  Duration scrub_period = std::chrono::seconds(60);
  Duration repair_delay = RepairTracker::kRepairDelay;
  // Off, repair always re-embeds, which takes more processor time but none of another node's, and no network.
  // See journal/repair-method.md.
  bool may_copy_vectors = true;
  RpcCredentials credentials;
  // Runs when some replica's state has changed. Any thread; must not block.
  Callback<void() const> on_change;
  // The build of a model upgrade's space pauses while this is false. Any thread; must not block.
  std::function<bool()> has_room_for_upgrade = [] { return true; };
};

// Thread-safe. `drift` and `engine` must outlive it.
class VectorManager {
 public:
  VectorManager(DriftService& drift, ScanEngine& engine, VectorManagerOptions options);
  ~VectorManager();

  // Serves FaultRequest, VectorCheckRequest and the calls between a shard's replicas. Stop the server's
  // loop before destroying this object.
  void register_methods(RpcServer& server);

  // Also passes the settings to the DriftService. Primaries open and retire spaces to match them.
  void set_spaces(const proto::SpaceSettings& settings);

  // Returns at once, and loads and scrubs the stored vectors in the background. No ShardStore::apply may be
  // in progress. The shard's previous replica, if any, must have been closed.
  std::shared_ptr<VectorReplica> open_replica(std::shared_ptr<ShardStore> store, VectorReplicaHooks hooks);

  VectorCache& get_vector_cache();
  LayoutMemoryState get_layout_memory_state();

  // Returns when the workers last advanced the restore of a large replica or a large merge.
  TimePoint get_last_heavy_work_time() const;
  // Ends the deferral of layouts, as a search does. Never blocks.
  void start_deferred_merges();

  // Joins the threads and closes the replicas. Call it before DriftService::stop(). Destroy this object only
  // after that, and after every use of its replicas.
  void stop();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
