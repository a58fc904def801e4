// What the parts of the vector side share: per node, and per replica.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "common/background_budget.h"
#include "drift/drift_service.h"
#include "replica/vectors/code_cache.h"
#include "replica/vectors/vector_replica.h"
#include "rpc/client.h"
#include "storage/shard_store.h"

namespace driftless {

struct NodeContext {
  DriftService& drift;
  BackgroundBudget& budget;
  RpcClient& rpc;
  Duration scrub_period;
  Duration repair_delay;
  bool may_copy_vectors;
  std::function<void()> notify_change;
  std::function<void()> wake_workers;
  CodeCache code_cache;
};

// Thread-safe. `store` and `hooks` are valid until the replica is closed.
class ReplicaContext {
 public:
  ReplicaContext(NodeContext& node_context, std::shared_ptr<ShardStore> shard_store,
                 VectorReplicaHooks replica_hooks)
      : node(node_context),
        shard(shard_store->get_shard()),
        store(std::move(shard_store)),
        hooks(std::move(replica_hooks)) {}

  void set_role(ReplicaRole role) {
    const std::lock_guard lock(mutex_);
    is_primary_ = role.is_primary;
    may_repair_ = role.may_repair;
    peer_addresses_ = std::move(role.peer_addresses);
  }
  bool is_primary() const { return is_primary_; }
  bool may_repair() const { return may_repair_; }
  std::vector<std::string> get_peer_addresses() const {
    const std::lock_guard lock(mutex_);
    return peer_addresses_;
  }

  // Reports a failed read of the store, once.
  void report_source_damage(const Error& error) {
    if (!is_source_damaged_.exchange(true) && hooks.on_source_damage) {
      hooks.on_source_damage(error);
    }
  }

  NodeContext& node;
  const ShardId shard;
  std::shared_ptr<ShardStore> store;
  VectorReplicaHooks hooks;

 private:
  mutable std::mutex mutex_;
  std::atomic<bool> is_primary_ = false;
  std::atomic<bool> may_repair_ = true;
  std::atomic<bool> is_source_damaged_ = false;
  std::vector<std::string> peer_addresses_;
};

}  // namespace driftless
