// The commit position as a register on the in-sync members of the last activated epoch, and the read fence
// that queries it (after Attiya, Bar-Noy and Dolev, 1995).
//
// An entry is committed once it is durable on every in-sync member, and published once a majority of the
// voters knows that. Only published entries are applied, so any majority knows of every entry that a client
// has seen, and a fence needs neither the primary nor a timeout.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "replication/configuration.h"
#include "replication/pause_monitor.h"
#include "replication/replica_actions.h"
#include "replication/replica_options.h"
#include "replication/types.h"

namespace driftless {

class ReadQuorum {
 public:
  ReadQuorum(LogPosition applied_position, const ReplicaOptions& options);

  // Call it for each newly known activation. node and incarnation identify this replica.
  void set_activated_epoch(const proto::ActivatedEpoch& activated, const std::string& node,
                           Incarnation incarnation);
  // Fences ask the peers last that a later epoch, with these members, is about to evict.
  void demote_evicted_peers(const MemberList& members);
  // Whether this replica is an in-sync member of the activated epoch.
  bool is_member() const { return is_member_; }
  size_t get_majority() const { return majority_; }

  LogPosition get_committed_position() const { return committed_position_; }
  LogPosition get_published_position() const { return published_position_; }
  // The replica's log must be final up to position.
  void raise_committed_position(LogPosition position);
  void raise_published_position(LogPosition position);
  // Sets both positions after a snapshot has replaced the log.
  void reset_positions(LogPosition position);

  // A position is stable once it is visible on every in-sync member, or a majority knows that it is served.
  LogPosition get_stable_position() const { return stable_position_; }
  LogPosition get_served_position() const { return served_position_; }
  void raise_stable_position(LogPosition position);
  void write_back(LogPosition position);

  // Scans see no indexed entry beyond this position. It affects only how long they wait, never their safety.
  LogPosition get_visibility_target() const { return visibility_target_; }
  void raise_visibility_target(LogPosition position);

  // Takes the positions and the fence response of any message. It ignores other epochs and non-members.
  void observe_message(const std::string& sender_node, const proto::ReplicationMessage& message);

  // Pass it PauseMonitor::find_unconfirmed_pause() before collecting actions. A majority that was paused may
  // have been declared lost, so a fence then also needs a peer that was not paused, or all peers.
  void set_unconfirmed_pause(PauseId pause);
  bool is_after_pause() const { return last_fence_before_pause_.has_value(); }

  // Requires is_member().
  FenceId start_fence(FenceWidth width);
  void broadcast_fences();
  void on_timer();
  // Adds fence requests, with only their receiver and body set, and finished fences.
  void collect_actions(LogPosition indexed_position, ReplicaActions& actions);

 private:
  struct Peer {
    std::string node;
    Incarnation incarnation = 0;
    size_t vote_weight = 0;
    LogPosition committed_position{};
    LogPosition served_position{};
    FenceId confirmed_fence = 0;
    bool is_after_pause = false;  // As of confirmed_fence.
  };

  // The fences up to id complete when position is applied.
  struct ConfirmedFence {
    FenceId id = 0;
    LogPosition position{};
  };

  // Returns the highest value of field that a majority has reached, given that this replica has own_value.
  template <typename Value>
  Value compute_majority_value(Value Peer::*field, Value own_value) const;
  // Whether a fence lacks a majority, or a position is not published or not written back.
  bool is_waiting_for_peers() const;
  void raise_served_position(LogPosition position);
  bool is_pause_confirmed() const;
  void confirm_fences();
  void fail_fences();

  uint32_t fence_timeout_intervals_;
  Epoch activated_epoch_{};
  bool is_member_ = false;
  size_t majority_ = 1;
  size_t missing_weight_ = 0;  // What the peers must add to this replica's vote for a quorum.
  std::vector<Peer> peers_;    // In the order in which FenceWidth::kFewestPeers selects them.

  // published_position_ <= committed_position_.
  LogPosition committed_position_;
  LogPosition published_position_;
  LogPosition visibility_target_;
  LogPosition stable_position_{};
  LogPosition served_position_{};
  LogPosition write_back_position_{};  // That of this replica's own reads.

  // The fences up to confirmed_fence_ have a majority or have failed.
  // confirmed_fence_ <= sent_fence_ <= started_fence_.
  FenceId started_fence_ = 0;
  FenceId sent_fence_ = 0;
  FenceId confirmed_fence_ = 0;
  FenceId unreported_failed_fence_ = 0;
  FenceId unreported_confirmed_fence_ = 0;
  std::deque<ConfirmedFence> confirmed_fences_;
  PauseId last_pause_ = 0;
  std::optional<FenceId> last_fence_before_pause_;
  // The committed position in the last requests.
  LogPosition sent_committed_position_{};
  bool is_retransmission_due_ = false;
  bool needs_all_peers_ = false;  // Of the fence that is started and not sent yet.
  uint32_t waiting_intervals_ = 0;
};

}  // namespace driftless
