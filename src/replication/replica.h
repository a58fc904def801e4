// One replica of one shard, as a state machine without I/O. See docs/internals/replication.md.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "common/result.h"
#include "common/types.h"
#include "replication/pause_monitor.h"
#include "replication/replica_actions.h"
#include "replication/replica_options.h"
#include "replication/types.h"
#include "replication/unstable_suffix.h"

namespace driftless {

// The interval at which the driver calls Replica::on_timer().
inline constexpr std::chrono::milliseconds kReplicaTimerInterval{50};

struct ReplicaStatus {
  // propose() accepts writes.
  bool is_primary = false;
  // start_fence() accepts reads. Otherwise the replica's public state is "recovering".
  bool is_serving = false;
  // Other nodes have activated an epoch that is later than this log, and that continues its applied entries:
  // destroy the Replica and delete its data. Delete on no other ground, since a controller can be stale.
  bool is_removed = false;
  LogPosition last_position{};
  LogPosition applied_position{};
  LogPosition indexed_position{};
  // A scan reads the index as of this position. It follows indexed_position once every in-sync member has
  // indexed the entries, so that no scan waits for another member's apply.
  LogPosition visible_position{};
  // Includes the apply in progress, whose effects the store may already show.
  LogPosition applying_position{};
  LogPosition stable_position{};
  // No scan needs the index as of an earlier position. At most visible_position.
  LogPosition retained_position{};
};

// Not thread-safe. No method blocks or calls back. After any call or batch of calls, the driver calls
// take_actions() and performs the result; batching more calls makes fewer messages and fsyncs.
//
// Only the log and the applied state are stored. The configuration and the epoch are not: a new
// incarnation takes part only in epochs that name it.
class Replica {
 public:
  // incarnation must be new for every object, and the previous object of this shard and node must be gone,
  // with its storage actions finished or abandoned. stored_state must be durable.
  Replica(ShardId shard, std::string node, Incarnation incarnation, const StoredReplicaState& stored_state,
          const ReplicaOptions& options = {});
  ~Replica();

  // Takes a configuration that etcd has committed. Old and repeated ones are ignored.
  void set_configuration(const proto::ShardConfiguration& configuration);
  void receive_message(const std::string& sender_node, proto::ReplicationMessage message);
  void on_timer();

  // Appends a nonempty payload. Fails with kNotPrimary or kOverloaded, and then logs nothing. The caller
  // drops a write whose deadline has passed instead of proposing it.
  [[nodiscard]] Result<LogPoint> propose(std::string payload);
  // Whether a write should wait instead of being proposed. Logged entries can commit all at once, as after a
  // failover, and every read then waits until they are applied. False unless is_primary.
  bool is_proposal_window_full() const;
  // Whether a member has the log, and its admission waits only until it has applied more of it. Large writes
  // should then slow down, or it may never catch up. False unless is_primary.
  bool has_lagging_candidate() const;

  // Call it after a read has arrived. ReplicaActions later completes or fails the fence; once it is complete,
  // reads see every entry that any replica had applied before this call. All calls between two
  // take_actions() share one fence. Fails with kUnavailable unless is_serving.
  [[nodiscard]] Result<FenceId> start_fence(FenceWidth width = FenceWidth::kAllPeers);
  // Asks all peers if a fence lacks a majority. Without this call, that happens after two timer intervals.
  void broadcast_fences();
  // Makes an applied position stable without waiting for a lagging member, which then has to repeat its
  // scans. If no majority responds, all fences fail.
  void write_back(LogPosition position);

  // For a scan without a fence, after it has arrived. Its reply is valid if no entry of the result can change
  // it, and the floor shard confirms that the shard's floor was still `floor` after the search had begun.
  [[nodiscard]] tl::expected<UnstableSuffix, FenceReason> get_unstable_suffix(Epoch floor) const;

  // Returns the records that await their apply, or nothing unless all are in memory. Every fence that starts
  // from now on, on any replica, completes only after they are applied there.
  std::optional<std::vector<LogEntryPointer>> list_published_records() const;

  // See ReadQuorum::set_unconfirmed_pause.
  void set_unconfirmed_pause(PauseId pause);

  // The log then keeps no more for a member that catches up than for one that is down.
  void set_disk_low(bool is_disk_low);
  // The replica's apply computes, or has moved forward in a queue that it shares with others, so it is
  // busy and not stalled.
  void on_apply_queue_advanced();

  // Completions of the storage actions.
  void on_log_written();
  void on_log_read(LogSlice slice);
  void on_entries_applied();
  // Call it before the next on_entries_applied(). The next apply may start meanwhile.
  void on_entries_indexed();
  void on_published_position_synced();
  // Deletes the entries up to position once they are applied. A member that still needs them gets a snapshot.
  void trim_log(LogPosition position);
  void on_snapshot_finished(LogPoint installed);

  [[nodiscard]] ReplicaActions take_actions();

  // Send it to the controller with every heartbeat in which it differs from the last one delivered.
  proto::ReplicaReport get_report() const;
  ReplicaStatus get_status() const;
  Incarnation get_incarnation() const;
  // The newest known configuration, which may have come from a peer. Its epoch is 0 if there is none.
  const proto::ShardConfiguration& get_configuration() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
