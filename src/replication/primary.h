// The primary's role in one epoch: it streams its log to the members and tracks their progress.
#pragma once

#include <string>
#include <vector>

#include "replication/read_quorum.h"
#include "replication/replica_actions.h"
#include "replication/replica_log.h"
#include "replication/replica_options.h"

namespace driftless {

class Primary {
 public:
  // Appends the epoch's no-op to log. log, quorum and options must outlive the object.
  Primary(const proto::ShardConfiguration& configuration, ReplicaLog& log, const ReadQuorum& quorum,
          const ReplicaOptions& options);

  // message must hold an AppendResponse of this epoch.
  void receive_response(const std::string& sender_node, const proto::ReplicationMessage& message);
  void update_own_progress(LogPosition applied_position, LogPosition synced_position);
  // See Replica for these two.
  void on_own_apply_queue_advanced();
  // See Replica::has_lagging_candidate.
  bool has_lagging_candidate() const;
  void set_disk_low(bool is_disk_low) { is_disk_low_ = is_disk_low; }
  void on_timer();
  // Adds append requests, with only their receiver and body set.
  void collect_requests(ReplicaActions& actions);

  // Returns the position up to which the log is durable on every in-sync member.
  LogPosition compute_replicated_position() const;
  // Returns the position up to which every in-sync member has applied and indexed the log.
  LogPosition compute_indexed_position() const;
  // The same, but without the members that have not responded in this epoch.
  LogPosition compute_applied_position() const;
  // Returns the position up to which the log is visible on every in-sync member, or zero until that includes
  // the no-op. Before, an evicted member may still confirm its reads.
  LogPosition compute_acknowledged_position(LogPosition own_visible_position) const;
  // Returns the published position that is durable on every in-sync member.
  LogPosition compute_synced_position() const;
  LogPosition compute_trimmable_position() const;

  void fill_report(proto::ReplicaReport& report) const;
  // Changes whenever the output of fill_report() does.
  uint64_t compute_report_signature() const;

 private:
  struct Member {
    std::string node;
    Incarnation incarnation = 0;
    bool is_in_sync = false;
    bool is_self = false;

    // As last reported.
    LogPosition matched_position{};
    LogPosition durable_position{};
    LogPosition applied_position{};
    LogPosition synced_position{};
    LogPosition visible_position{};
    bool is_installing_snapshot = false;

    // The entries in (stream_start_position, sent_position] were sent since the last rejection.
    LogPosition stream_start_position{};
    LogPosition sent_position{};
    uint64_t generation = 1;
    LogPosition sent_committed_position{};
    LogPosition sent_published_position{};
    LogPosition sent_stable_position{};
    LogPosition sent_visibility_target{};
    bool is_probe_due = false;
    // No entries are sent until the member confirms that it holds sent_position.
    bool is_probing = false;

    // Timer intervals without a response, without durable progress and without applied progress, while one
    // was due.
    uint32_t silent_intervals = 0;
    uint32_t log_wait_intervals = 0;
    uint32_t apply_wait_intervals = 0;
  };

  static void record_progress(Member& member, LogPosition durable_position, LogPosition applied_position,
                              LogPosition synced_position);
  static void restart_stream(Member& member, LogPosition position);
  void handle_rejection(Member& member, const proto::AppendRejection& rejection);
  void stream_entries(Member& member, ReplicaActions& actions);
  bool needs_positions(const Member& member) const;
  // The message has only the header, and so gets no response.
  proto::ReplicationMessage& add_message(Member& member, ReplicaActions& actions);
  void add_request(Member& member, const LogSlice& batch, ReplicaActions& actions);
  bool is_prepared() const { return compute_replicated_position() >= no_op_position_; }
  bool is_stalled(const Member& member) const;
  bool is_admission_candidate(const Member& member) const;
  bool has_apply_backlog(const Member& member) const;
  bool is_caught_up(const Member& member) const;
  LogPosition compute_in_sync_minimum(LogPosition Member::*field) const;

  ReplicaLog& log_;
  const ReadQuorum& quorum_;
  const ReplicaOptions& options_;
  LogPosition no_op_position_;
  bool is_disk_low_ = false;
  // Includes the primary itself.
  std::vector<Member> members_;
};

}  // namespace driftless
