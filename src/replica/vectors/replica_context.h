// What the parts of the vector side share: per node, and per replica.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "common/concurrency/mutex.h"
#include "common/concurrency/thread_pool.h"
#include "drift/drift_service.h"
#include "index/layout/layout_registry.h"
#include "index/snapshot.h"
#include "replica/vectors/chunk_ranking.h"
#include "replica/vectors/vector_cache.h"
#include "rpc/client.h"
#include "storage/shard_store.h"

namespace driftless {

// The result of comparing a replica's passage records with those of the shard's other serving replicas.
enum class ComparisonResult : uint8_t {
  kConfirmed,     // A majority of the voters has these records.
  kOutvoted,      // A majority agrees on other records.
  kUncontested,   // No peer differs, but the equal replicas are a majority only with unconfirmed copies.
  kDisputed,      // A peer has other records, and no majority agrees.
  kInconclusive,  // Too few peers have replied, and none of them differs.
};

// How the vector side reaches the replica's log. Called from background threads, with no lock held.
struct VectorReplicaHooks {
  // Logs the record if this replica is the active primary. Runs the callback once, on any thread, after the
  // record has been applied here or has failed.
  Callback<void(proto::LogRecord, Callback<void(Status)>) const> propose;
  // The stored passages cannot be read, or contradict their own hashes. The replica has to be rebuilt.
  Callback<void(Error) const> on_source_damage;
  Callback<void(ComparisonResult) const> on_comparison;
  // Records lack their text digests, and no text is known to be damaged any more. Opening the store adds
  // them.
  Callback<void() const> on_missing_digests;
  // If set, it gets each snapshot of the index with its log position, and returns what readers may see of it.
  IndexSnapshotPointer (*hide_rows)(const ShardStore&, IndexSnapshotPointer, LogPosition) = nullptr;
};

// The log's view of the replica. The vector side needs it for proposals and for repair from peers.
struct ReplicaRole {
  // True for a primary that serves reads. It opens and retires spaces, and backfills digests.
  bool is_primary = false;
  // The RPC addresses of the shard's other members, in their order, and where this one comes among them.
  std::vector<std::string> peer_addresses;
  size_t member_index = 0;
  // Also has the nodes that only the activated epoch still names.
  std::vector<std::string> hosting_peer_addresses;
  // True if the controller has granted a repair, and also while no controller is reachable.
  bool may_repair = true;
  // The activated epoch in which this replica is in sync, or zero, and the size of a majority of its voters.
  Epoch serving_epoch{};
  size_t majority = 1;
  // It has caught up from one peer, and no comparison has confirmed it since. Its records only repeat that
  // peer's, so it has no vote between replicas that differ.
  bool is_unconfirmed_copy = false;

  ChunkRanking get_ranking() const { return {member_index, peer_addresses.size() + 1}; }
  bool operator==(const ReplicaRole&) const = default;
};

struct NodeContext {
  DriftService& drift;
  RpcClient& rpc;
  ThreadPool& flush_pool;  // It has the priority of searches.
  size_t core_count;
  Duration scrub_period;
  Duration repair_delay;
  bool may_copy_vectors;
  std::function<void()> notify_change;
  std::function<void()> wake_workers;
  std::function<Duration()> get_scan_queueing_delay;
  std::function<bool()> has_room_for_upgrade = [] { return true; };
  VectorCache vector_cache;
  LayoutRegistry layout_registry;
  // Until then, a restore is likely to supply the records of the large replicas' trees. See SourceComparison.
  std::atomic<TimePoint> tree_deferral_end_time{};
  std::atomic<bool> is_stopping = false;  // Ends the workers, and their long steps.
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
    const MutexLock lock(mutex_);
    is_primary_ = role.is_primary;
    may_repair_ = role.may_repair;
    role_ = std::move(role);
  }
  bool is_primary() const { return is_primary_; }
  bool may_repair() const { return may_repair_; }
  ReplicaRole get_role() const {
    const MutexLock lock(mutex_);
    return role_;
  }

  // Reports a failed read of the store, once. kUnavailable is a damaged text, which TextRepair replaces.
  void report_source_damage(const Error& error) {
    if (error.code != ErrorCode::kUnavailable && !is_source_damaged_.exchange(true) &&
        hooks.on_source_damage) {
      hooks.on_source_damage(error);
    }
  }

  NodeContext& node;
  const ShardId shard;
  std::shared_ptr<ShardStore> store;
  VectorReplicaHooks hooks;
  // See VectorReport.
  std::atomic<bool> has_intact_texts = false;
  std::atomic<bool> has_unrepaired_texts = false;

 private:
  mutable Mutex mutex_;
  std::atomic<bool> is_primary_ = false;
  std::atomic<bool> may_repair_ = true;
  std::atomic<bool> is_source_damaged_ = false;
  ReplicaRole role_ GUARDED_BY(mutex_);
};

}  // namespace driftless
