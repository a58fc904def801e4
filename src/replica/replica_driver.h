// Performs the I/O of one replica's state machine, and holds the requests that wait for it.
#pragma once

#include <deque>
#include <memory>

#include "common/concurrency/pacer.h"
#include "membership/view_store.h"
#include "replica/host_options.h"
#include "replica/io/apply_queue.h"
#include "replica/io/node_storage.h"
#include "replica/io/peer_links.h"
#include "replica/replica_data.h"
#include "replication/pending_reads.h"
#include "replication/pending_writes.h"
#include "rpc/server.h"

namespace driftless {

class ReplicaDriver;

// A read of passages fails once the shard's children may have later writes. One of outcomes also needs
// check_write_majority(), because its reply acknowledges the writes that an earlier attempt has logged.
enum class ReadScope : uint8_t { kPassages, kWriteOutcomes, kAnyShard };

// An entry that changes users' data needs check_write_majority(). One that searches or the recovery depend on
// needs only a quorum of the voters.
enum class EntryScope : uint8_t { kUserData, kCluster };

// What the replicas of a node share. Except for the thread-safe members, use it on the loop's thread.
struct ReplicaEnvironment {
  const ReplicaHostOptions options;
  EventLoop& loop;
  ViewStore& view_store;
  // Runs on any thread. The node then closes all replicas and reopens its database.
  FailureHandler on_failure;
  // The driver has actions to take, or a report to publish, or has finished its removal.
  Callback<void(std::shared_ptr<ReplicaDriver>)> on_actions_pending;
  Callback<void(const ReplicaDriver&)> on_report_changed;
  Callback<void(const ReplicaDriver&)> on_removed;
  // The driver has closed, and a new incarnation is to continue from the stored state.
  Callback<void(ShardId)> on_reopen_needed;

  // Whether some replica has just started to store a large entry. Thread-safe.
  bool is_storing_in_bulk() const { return Clock::now() < bulk_store_end_time.load(); }

  std::atomic<TimePoint> bulk_store_end_time{};
  ClusterViewPointer view;
  bool is_controller_connected = false;
  bool is_disk_low = false;
  std::vector<uint64_t> computing_apply_tasks;  // ApplyQueue::poll_computing_tasks() at the last timer.
  // Each is reopened only once for its text digests, or a disk that fails now and then would keep it closed.
  std::set<ShardId> reopened_shards;
  std::unique_ptr<NodeStorage> storage;
  PeerLinks peers{loop, options.name, options.credentials};
  ApplyQueue apply_queue{options.thread_count};
  // Opens and closes replicas, and reads logs.
  ThreadPool maintenance_pool{"maintenance", 2};
  // Purges and writes packs.
  ThreadPool text_pool{"text-packs", (options.thread_count + 1) / 2, set_urgent_priority};
  // Apart from text_pool, because a load waits for its packs but never for its word index.
  ThreadPool word_pool{"word-index", options.thread_count, set_deferrable_priority};
};

// Used on the loop's thread only, where all its callbacks run too.
class ReplicaDriver : public std::enable_shared_from_this<ReplicaDriver> {
 public:
  using FenceCallback = Callback<void(Result<ReplicaDataPointer>)>;

  ReplicaDriver(ReplicaEnvironment& environment, ShardId shard) : environment_(environment), shard_(shard) {}

  // Loads the stored state in the background. Until then, requests fail and messages are dropped.
  void open();
  // Fails the waiting requests and all later ones.
  void stop();

  // Takes this shard's assignment from the environment's view.
  void refresh_assignment();
  void receive_message(const std::string& sender_node, proto::ReplicationMessage message);
  void on_timer();
  void purge_superseded_versions();
  // Returns the position up to which the log is going to be trimmed. Requires is_running() and get_data().
  LogPosition trim_applied_entries();
  // Call it after on_actions_pending, and then flush the environment's peers.
  void perform_actions();

  // payload is a proto::LogRecord. on_applied runs once it is durable and visible on the in-sync set.
  // A write that is not logged by deadline is dropped.
  void propose(std::string payload, TimePoint deadline, WriteCallback on_applied,
               EntryScope scope = EntryScope::kUserData);
  // on_fenced gets data that holds every entry that any replica had applied before this call.
  void fence(FenceCallback on_fenced, ReadScope scope = ReadScope::kPassages);
  // For a scan of get_data() as of get_visible_position(). After a success, get_data() is not null.
  void fence_scan(PendingReads::ReadCallback on_fenced) { add_read(ReadKind::kScan, std::move(on_fenced)); }
  // See Replica::get_unstable_suffix. pause is the node's unconfirmed one. After a success, get_data() is not
  // null.
  [[nodiscard]] tl::expected<UnstableSuffix, FenceReason> get_unstable_suffix(Epoch floor, PauseId pause);
  // See PendingReads. A lagging replica delays on_stable by about write_back_delay at most.
  void wait_until_stable(LogPosition position, Duration write_back_delay, Callback<void(Status)> on_stable);
  // For a read after fence(). The returned responder may be called on any thread.
  template <typename Response>
  Responder<Response> withhold_until_stable(Responder<Response> respond,
                                            ReadScope scope = ReadScope::kPassages) {
    return
        [self = shared_from_this(), scope, respond = std::move(respond)](Result<Response> response) mutable {
          self->post_stability_wait(
              scope, [response = std::move(response), respond = std::move(respond)](Status status) mutable {
                respond(status.and_then([&] { return std::move(response); }));
              });
        };
  }
  // Asks all peers for the fences that still lack a majority.
  void broadcast_fences();
  Duration get_fence_stall_duration(TimePoint now) const { return reads_.get_stall_duration(now); }

  ShardId get_shard() const { return shard_; }
  bool is_primary() const { return is_running() && replica_->get_status().is_primary; }
  bool is_serving() const { return is_running() && replica_->get_status().is_serving; }
  // Requires is_running().
  LogPosition get_visible_position() const { return replica_->get_status().visible_position; }
  // Null while the replica opens, installs a snapshot or closes.
  const ReplicaDataPointer& get_data() const { return data_; }
  // Null until the replica has opened.
  const Replica* get_replica() const { return replica_.get(); }
  bool is_running() const { return replica_ != nullptr && !is_stopped_ && !is_outvoted(); }
  // Its records have differed from a peer's, and no majority has confirmed them since. It still replicates,
  // but refuses reads and writes.
  bool is_disputed() const { return is_disputed_; }
  // Such a replica sends neither snapshots nor log records, which would spread passages that may be wrong.
  bool has_differing_peer() const { return is_disputed_ && comparison_ != ComparisonResult::kInconclusive; }
  // It has left the shard, and waits for its eviction in order to be rebuilt.
  bool is_outvoted() const { return comparison_ == ComparisonResult::kOutvoted; }

 private:
  struct StoredBatch {
    LogSlice slice;
    std::vector<AppliedEntry> entries;
  };
  struct QueuedWrite {
    std::string payload;
    TimePoint deadline;
    WriteCallback on_applied;
    EntryScope scope;
  };

  // Blocks, on a worker thread. Then runs on_loaded on the loop's thread, with log_ and data_ set.
  void load_state(Callback<void(const StoredReplicaState&)> on_loaded);
  VectorReplicaHooks create_vector_hooks();
  void schedule_actions();
  void update_vector_role();
  void apply_comparison(ComparisonResult result);
  // Stores the mark before any later log write. Runs on_stored on the log writer's thread.
  void set_unconfirmed_copy(
      bool is_unconfirmed, Callback<void()> on_stored = [] {});
  // Fails with code unless the replica accepts reads and writes.
  [[nodiscard]] Status check_availability(ErrorCode code) const;
  void fail_requests();

  // Returns a task for a worker thread. It runs work, and then the task that work returns on the loop's
  // thread.
  Callback<void()> create_storage_action(Callback<Result<Callback<void()>>()> work);
  void run_storage_action(ThreadPool& pool, Callback<Result<Callback<void()>>()> work);
  void finish_storage_action(Callback<void()> on_finished);
  void write_log(LogSlice slice);
  void write_published_position(LogPoint point);
  void read_log(LogRange range);
  // Applying has two stages, so that one batch is stored while the previous one is indexed.
  void store_entries(LogSlice slice);
  void index_stored_batch();
  void track_apply_queue();
  void write_next_pack();
  void poll_word_index();
  void build_word_segment();
  // Texts are slow to read until they are in a pack, so the end of a load does not wait for the next purge.
  void pack_tail_after_last_write();
  void pack_tail_during_load();
  void schedule_tail_pack(const LogSlice& slice);

  // These are in replica_removal.cpp.
  // Blocks, on a worker thread, after close_data. After a failure, the replica opens again later.
  bool retain_if_unproven(const ShardStore& store);
  void install_snapshot(const std::string& source_node);
  // store is the closed copy that the snapshot replaces.
  void prepare_snapshot(const std::shared_ptr<ShardStore>& store, const std::string& source_node);
  void receive_snapshot(const std::string& source_address);
  void prepare_removal();
  void remove_replica();
  void prepare_rebuild();
  // Blocks, on a worker thread, after close_data. Then runs on_deleted on the loop's thread.
  void delete_shard(Callback<void()> on_deleted);
  // A majority of the voters of the activated epoch.
  HandoverPeers choose_handover_peers(const proto::ShardConfiguration& configuration) const;
  // Runs on_finished with whether the handover has succeeded. A failure is delayed, which limits retries.
  void hand_over_texts(std::shared_ptr<const ShardStore> store, HandoverPeers peers,
                       Callback<void(bool)> on_finished);
  // Requires that data_ is closed.
  void reopen_replica();
  void reopen_for_text_digests();
  // Closes data_, and runs on_closed on a worker thread once no storage action is in progress.
  void close_data(Callback<void()> on_closed);

  void propose_queued_writes();
  [[nodiscard]] Status check_read_scope(ReadScope scope) const;
  void post_stability_wait(ReadScope scope, Callback<void(Status)> on_stable);
  void add_read(ReadKind kind, PendingReads::ReadCallback on_fenced);

  ReplicaEnvironment& environment_;
  const ShardId shard_;
  std::unique_ptr<Replica> replica_;
  std::shared_ptr<ShardLog> log_;
  ReplicaDataPointer data_;
  std::optional<ReplicaRole> vector_role_;  // The last one passed to data_.
  Epoch logged_epoch_{};                    // Of the last log write.
  LogPosition released_position_{};         // The last one passed to VectorReplica::release_snapshots().
  // What vector_role_ was computed from. A change of any other input updates it at once.
  ClusterViewPointer role_view_;
  bool was_controller_connected_ = false;
  std::atomic<bool> is_stopped_ = false;
  bool is_owner_recorded_ = false;
  bool is_disputed_ = false;
  bool is_unconfirmed_copy_ = false;  // See ReplicaRole.
  ComparisonResult comparison_ = ComparisonResult::kInconclusive;
  bool has_pending_actions_ = false;
  bool is_purging_ = false;
  size_t entry_count_since_purge_ = 0;
  TimePoint tail_pack_time_{};  // The maximum if no entry has been stored since the last attempt.
  bool is_writing_pack_ = false;
  bool is_building_word_index_ = false;
  bool is_indexing_ = false;
  bool is_handing_over_ = false;
  std::string logged_handover_error_;
  std::optional<StoredBatch> stored_batch_;  // Waits for the indexing of its predecessor.
  // The numbers of its last tasks in the apply queue, and the queue's started count at the last timer.
  uint64_t store_task_number_ = 0;
  uint64_t index_task_number_ = 0;
  uint64_t started_apply_task_count_ = 0;
  size_t storage_action_count_ = 0;
  Callback<void()> on_storage_idle_;
  // Not logged yet, because the proposal window is full. The callers bound its size.
  std::deque<QueuedWrite> queued_writes_;
  PendingWrites writes_;
  PendingReads reads_;
};

}  // namespace driftless
