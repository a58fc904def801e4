// What the reports on a shard prove about its logs: which hold every committed entry, and which have forked.
#pragma once

#include "replication/planner.h"

namespace driftless {

// The arguments of the constructor must outlive the object.
class LogSurvey {
 public:
  LogSurvey(const proto::ShardConfiguration& current, const ReplicaReports& reports,
            const ShardEvidence& evidence)
      : current_(current), activated_(current.activated()), reports_(reports), evidence_(evidence) {}

  // A forked log that the operator has given up counts as absent, as does an ambiguous report.
  const proto::ReplicaReport* find_report(const std::string& node) const;
  // A node that reports is judged by its log, whatever the operator has declared.
  bool is_lost(const std::string& node) const;
  // Whether the node runs an in-sync incarnation of the last activated epoch. No entry committed without it.
  bool is_serving(const std::string& node) const;
  // Returns a lower bound of the committed log.
  LogPoint get_committed_point() const;
  // Whether an epoch that was never activated continues the node's log before the committed point. Such a log
  // is outdated, however great its last epoch is.
  bool has_obsolete_log(const std::string& node) const;
  // Whether a process has reported under this in-sync member's name, from a copied database or with a log
  // that lacks committed entries, while the member's incarnation may still be running.
  bool is_replaced(const std::string& node) const;
  // The same for an element of ShardConfiguration.readers.
  bool is_reader_replaced(const proto::ShardMember& reader) const;
  // Whether the incarnation is declared lost, or its node has restarted on the same data directory.
  bool has_stopped(const proto::ShardMember& member) const;
  // Whether an activation needs the floor although the reader's node has restarted. A process that has found
  // neither the reader's shutdown nor the end of its process may run on a clone of its block device. False if
  // the reader is declared lost, or if the shard has no serving majority, so that its reads would wait too.
  bool is_clone_awaited(const proto::ShardMember& reader) const;
  // Whether the in-sync incarnations of the activated epoch can still form a read quorum after in_sync_nodes
  // have learned of the next one. A restart on the same data directory shows that an incarnation has stopped.
  bool can_old_quorum_survive(const std::vector<std::string>& in_sync_nodes) const;
  // Returns the nodes outside the configuration whose logs only a later activation would supersede.
  std::vector<std::string> list_unassigned_logs() const;

  // Returns a node with applied entries that a recovery dropped, also if it has stopped since, or else an
  // absent member that may hold ShardEvidence::dropped_commit.
  std::optional<std::string> find_forked_node() const;

  // Returns the first of the restarted in-sync nodes with the most complete log, once they are a majority of
  // the voters. One of their disks is then intact, and the old epoch can commit nothing more. A lost node
  // counts as one that has restarted with an empty disk. A closed replica counts if it confirms the result.
  // Before the first activation, in_sync_nodes are the voters.
  std::optional<std::string> find_recovered_primary(const std::vector<std::string>& in_sync_nodes) const;

  // Whether a recovery would trust only databases that were copied from running or crashed nodes, although an
  // absent in-sync member may hold the writes that followed.
  bool are_only_copies_complete() const;

  // Returns the voter with the most complete log among those that go beyond the activated epoch. Such a log
  // holds every entry of that epoch, and may hold later committed ones that the serving nodes lack.
  std::optional<std::string> find_later_log(const std::vector<std::string>& voters) const;

 private:
  bool has_forked_log(const proto::ReplicaReport& report) const;
  bool is_declared_lost(const std::string& node) const;
  // Whether the report is from another incarnation of an in-sync member, and predates the activated epoch. It
  // may be delayed, or come from a replacement, which must not catch up before is_replaced is recorded.
  bool is_report_ambiguous(const std::string& node, const proto::ReplicaReport& report) const;
  // Whether the log of node, which must have reported, holds every write that was acknowledged with
  // closed_node in sync, according to the latter's entry in ShardEvidence::closed_logs.
  bool is_confirmed_by_closed_log(const std::string& node, const std::string& closed_node) const;
  // The node must have reported. These two refer to its incarnation in the activated epoch.
  proto::Predecessor::State get_predecessor_state(const std::string& node) const;
  // Returns the log end below which the node's earlier incarnation may be running on another data directory.
  LogPoint compute_min_restarted_log_end(const std::string& node) const;

  const proto::ShardConfiguration& current_;
  const proto::ActivatedEpoch& activated_;
  const ReplicaReports& reports_;
  const ShardEvidence& evidence_;
};

}  // namespace driftless
