// The replicas of one node: creates and removes them as the cluster view says, and reports on them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <span>

#include "common/concurrency/mutex.h"
#include "replica/replica_driver.h"
#include "replication/closed_log.h"
#include "replication/write_pressure.h"
#include "rpc/server.h"

namespace driftless {

struct ReplicaHostCallbacks {
  FailureHandler on_failure;
  Callback<void()> request_heartbeat;
  // Runs when the first replica becomes a primary, if the database has a
  // DatabaseIdentity.previous_value_rules.
  Callback<void(uint32_t previous_value_rules)> on_migrated_database;
};

// Used on the loop's thread, except where noted. It opens the database when the first view has arrived, so
// that the logs of another cluster are never reported.
class ReplicaHost {
 public:
  // If is_database_corrupt, it replaces the database by an empty one once other nodes hold all its data.
  // Until then it runs the replicas that it can open, and replaces each of the others on the same condition.
  ReplicaHost(const ReplicaHostOptions& options, EventLoop& loop, ViewStore& view_store,
              bool is_database_corrupt, ReplicaHostCallbacks callbacks);

  // Serves ReplicationBatch, SnapshotRequest and TextHandoverRequest.
  void register_methods(RpcServer& server);
  void set_view(ClusterViewPointer view, std::span<const ShardId> changed_shards);
  void set_controller_connected(bool is_connected) { environment_.is_controller_connected = is_connected; }
  // The first grant starts a check of the tables. If one is damaged, a later grant runs on_failure.
  void handle_rebuild_grant();

  // Has no shards before the first view.
  ShardMap get_shard_map() const { return environment_.view ? environment_.view->shard_map : ShardMap(); }
  // Returns null unless this node hosts the shard.
  ReplicaDriver* find_replica(ShardId shard) const;
  // Fails unless passage_id belongs to shard. Requires that this node hosts the shard.
  [[nodiscard]] Status check_shard_of_id(std::string_view passage_id, ShardId shard) const;
  std::vector<ReplicaDriver*> list_replicas() const;
  const std::set<ShardId>& get_damaged_shards() const { return damaged_shards_; }
  // Null until it is open. It then lives as long as the host.
  Database* find_database() const {
    return environment_.storage ? environment_.storage->database.get() : nullptr;
  }
  // See PauseMonitor.
  PauseId find_unconfirmed_pause() const { return environment_.options.find_unconfirmed_pause(); }
  // Requires an open database.
  const ClusterView& get_view() const { return *environment_.view; }

  // See ShardAssignment.is_disk_full. Only a controller can end that state, so it needs one.
  bool is_disk_full(ShardId shard) const {
    const auto assignment = get_view().assignments.find(shard);
    return environment_.is_controller_connected && assignment != get_view().assignments.end() &&
           assignment->second.is_disk_full();
  }
  bool should_throttle_changes() const { return environment_.options.should_throttle_changes(); }
  proto::NodeResources get_resources() const { return environment_.options.get_resources(); }

  // These three are thread-safe, and never block.
  // See MemberReport.quarantined_shards. database.corrupt must not be deleted while there are any.
  std::set<ShardId> list_quarantined_shards() const;
  ReplicaDataPointer find_data(ShardId shard) const;
  void collect_statuses(proto::MemberReport& report) const;
  // Thread-safe. For parse_filter_text().
  const RestrictionSource* get_restrictions() const { return environment_.options.restrictions; }
  // Thread-safe.
  proto::WritePressure get_write_pressure() const { return write_pressure_; }
  // Thread-safe. See ApplyQueue.
  void wait_for_apply_capacity() { environment_.apply_queue.wait_for_capacity(); }

  // Fails all requests and joins the worker threads. Call it from another thread, while the loop runs.
  void stop();

 private:
  struct PublishedReplica {
    proto::ReplicaReport report;
    ReplicaDataPointer data;
    bool is_disputed = false;
  };

  // See create_checkpoint().
  enum class CheckpointState : uint8_t { kAbsent, kTemporary, kRetained };

  // These are in replica_host_damage.cpp.
  void quarantine_when_redundant(TimePoint deadline);
  void quarantine_database();
  void postpone_quarantine(TimePoint deadline, std::string_view reason);
  // Runs on_finished on the loop, unless the host has stopped.
  void hand_over_packs(const std::filesystem::path& database_directory, const std::set<ShardId>& shards,
                       Callback<void(const Status&)> on_finished);
  // Tries one quarantined shard after another, beginning at first_shard, until none is left.
  void hand_over_quarantined_packs(ShardId first_shard);
  void discard_damaged_replica(ShardId shard);
  void delete_damaged_replica(ShardId shard);

  void open_storage(bool should_quarantine, bool are_packs_handed_over = false);
  void open_replica(ShardId shard);
  void apply_assignment(ShardId shard);
  void schedule_actions(std::shared_ptr<ReplicaDriver> driver);
  void run_replica_timers();
  void purge_replicas();
  void publish_report(const ReplicaDriver& driver);
  void erase_replica(const ReplicaDriver& driver);

  const bool is_database_corrupt_;
  Callback<void()> request_heartbeat_;
  Callback<void(uint32_t previous_value_rules)> on_migrated_database_;
  std::atomic<bool> is_stopped_ = false;
  ReplicaEnvironment environment_;
  absl::flat_hash_map<ShardId, std::shared_ptr<ReplicaDriver>> drivers_;
  // Replicas that cannot be opened in a corrupt database that was kept, and those of them being deleted.
  std::set<ShardId> damaged_shards_;
  std::set<ShardId> discarding_shards_;
  CheckpointState checkpoint_state_ = CheckpointState::kAbsent;
  // Null unless the database is corrupt. Unlike that of NodeStorage, it needs no open database.
  std::unique_ptr<TextHandover> pack_handover_;
  bool has_table_check_started_ = false;
  std::optional<Error> table_damage_;
  std::vector<std::shared_ptr<ReplicaDriver>> drivers_with_actions_;
  WritePressureMeter write_pressure_meter_;
  std::atomic<proto::WritePressure> write_pressure_ = proto::WRITE_PRESSURE_MODERATE;

  mutable Mutex published_mutex_;
  std::map<ShardId, PublishedReplica> published_ GUARDED_BY(published_mutex_);
  std::set<ShardId> outvoted_shards_ GUARDED_BY(published_mutex_);
  std::map<ShardId, ClosedLog> closed_logs_ GUARDED_BY(published_mutex_);  // Of damaged_shards_.
  std::set<ShardId> quarantined_shards_ GUARDED_BY(published_mutex_);
  bool has_suspect_tables_ GUARDED_BY(published_mutex_) = false;
  // Unset until the database is open.
  std::optional<size_t> stored_replica_count_ GUARDED_BY(published_mutex_);
};

}  // namespace driftless
