// A process that drives the production Replica, taking every liberty that ReplicaActions allows a driver.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/epoch_floors.h"
#include "replication/pending_reads.h"
#include "replication/pending_writes.h"
#include "simulator/disk.h"
#include "simulator/scheduler.h"
#include "simulator/vectors.h"

namespace driftless::simulator {

class Cluster;

// Called with true on success. It is never called if the process crashes first.
using CompletionCallback = std::function<void(bool)>;

struct UnfencedReply {
  LogPosition position{};  // Of the snapshot.
  size_t unstable_entry_count = 0;
};

class Node {
 public:
  Node(Cluster& cluster, std::string name);

  const std::string& get_name() const { return name_; }
  Disk& get_disk() { return disk_; }
  // The disk as it was before the last truncation, which is the most misleading one to restore.
  const std::optional<DiskImage>& get_divergent_image() const { return divergent_image_; }
  uint64_t get_start_count() const { return start_count_; }
  bool is_running() const { return process_ != nullptr; }
  // Null unless the process is running and hosts the shard.
  const Replica* get_replica() const { return process_ ? process_->replica.get() : nullptr; }

  void start_process();
  void kill_process();
  // Kills the process, and drops unsynced writes.
  void cut_power();
  // Kills the process. The next ones report only the closed log, and rebuild the replica once it is evicted.
  void damage_store();
  bool has_damaged_store() const { return disk_.get_current_image().has_damaged_store; }
  // Kills the process, and lets one with another name open the disk and learn the configuration in etcd.
  void run_under_other_name();
  void pause_process();
  void resume_process();
  void set_max_disk_delay(SimulatedTime delay) { max_disk_delay_ = delay; }
  void set_min_sync_delay(SimulatedTime delay) { min_sync_delay_ = delay; }
  void set_min_apply_delay(SimulatedTime delay) { min_apply_delay_ = delay; }
  // Whether an apply spends min_apply_delay behind the tasks of other shards, instead of in a blocked thread.
  void set_apply_queue_shared(bool is_shared) { is_apply_queue_shared_ = is_shared; }
  void set_min_snapshot_duration(SimulatedTime duration) { min_snapshot_duration_ = duration; }
  void set_sync_blocked(bool is_blocked) { is_sync_blocked_ = is_blocked; }
  void set_repair_suspended(bool is_suspended) { is_repair_suspended_ = is_suspended; }
  void inject_drift(bool are_vectors_rewritten);
  bool is_verified() const { return process_ && process_->vectors && process_->vectors->is_verified(); }

  // A cluster entry, such as a floor, needs no majority of the configured replicas.
  void submit_write(const std::string& request_id, CompletionCallback callback,
                    bool is_cluster_entry = false);
  void submit_read(CompletionCallback callback, ReadKind kind = ReadKind::kLinearizable);
  // Reads one passage. The callback gets nothing if the scan would need a fence.
  void submit_unfenced_scan(Epoch floor, size_t key,
                            std::function<void(const std::optional<UnfencedReply>&)> callback);
  // As a replica of the floor shard. The callback does not run if the read would need a fence.
  void submit_floor_read(const proto::ReadFloorsRequest& request,
                         std::function<void(const proto::ReadFloorsResponse&)> callback);
  void receive_configuration(const proto::ShardConfiguration& configuration);
  void send_report();
  void record_current_view(SimulatedTime heartbeat_time);
  // Runs task in the current process, if there is one, once it is not paused.
  void run_task(std::function<void()> task);

 private:
  struct Process {
    std::unique_ptr<Replica> replica;
    // Null without a replica, and while a snapshot is installed.
    std::shared_ptr<Vectors> vectors;
    // Zero without a replica.
    Incarnation incarnation = 0;
    Epoch logged_epoch{};
    PauseMonitor pauses;
    PendingWrites writes;
    PendingReads reads;
    // As in the node, one batch is stored while the previous one is indexed.
    bool has_stored_batch = false;
    bool is_indexing = false;
    bool is_paused = false;
    std::vector<std::function<void()>> paused_tasks;
    bool is_flush_scheduled = false;
  };

  // Runs task after delay, unless the replica has been destroyed.
  void schedule_replica_task(SimulatedTime delay, std::function<void()> task);
  void schedule_timer(uint64_t start_count, uint64_t timer_interval_count);
  void schedule_flush();
  void schedule_sync(SimulatedTime delay, void (Replica::*on_synced)());
  SimulatedTime draw_disk_delay();

  void create_replica();
  void delete_replica();
  void send_message(OutgoingMessage outgoing);
  void wait_until_stable(ReadKind kind, LogPosition position, CompletionCallback callback);
  LogPosition get_scanned_position() const;
  void reply_to_read(LogPosition position, const CompletionCallback& callback, bool is_success);
  void perform_actions();
  void perform_storage_actions(ReplicaActions& actions);
  void apply_entries(const LogSlice& slice);
  void index_stored_batch();
  TimePoint get_time_point() const;
  void run_repair_step();
  void install_snapshot(const std::string& source);

  Cluster& cluster_;
  std::string name_;
  Disk disk_;
  std::optional<DiskImage> divergent_image_;
  SimulatedTime max_disk_delay_ = std::chrono::milliseconds(2);
  SimulatedTime min_sync_delay_{};
  SimulatedTime min_apply_delay_{};
  SimulatedTime min_snapshot_duration_{};
  bool is_apply_queue_shared_ = false;
  bool is_sync_blocked_ = false;
  bool is_repair_suspended_ = false;
  std::unique_ptr<Process> process_;
  uint64_t start_count_ = 0;
};

}  // namespace driftless::simulator
