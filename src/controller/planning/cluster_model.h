// What the active controller knows: the records in etcd, and the members' reports.
#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "common/progress_estimator.h"
#include "common/types.h"
#include "controller/planning/floor_ledger.h"
#include "placement/floor_shard.h"
#include "placement/shard_map.h"
#include "proto/control.pb.h"
#include "proto/controller.pb.h"
#include "replication/closed_log.h"
#include "replication/types.h"

namespace driftless {

// Counts the changes of one tenure that members have to learn.
using ViewVersion = uint64_t;

struct MemberState {
  proto::Member member;
  ViewVersion member_version = 0;
  // Nodes only. Unset until the node's registration is in etcd.
  std::optional<proto::NodeRecord> record;
  // The same for a gateway or controller.
  std::optional<proto::Member> member_record;

  // sequence is zero until the first heartbeat of this tenure.
  uint64_t incarnation = 0;
  uint64_t superseded_incarnation = 0;
  uint64_t sequence = 0;
  uint64_t round = 0;
  ViewVersion applied_view_version = 0;
  uint64_t key_revision = 0;
  Duration last_heartbeat_time{};  // On ClusterModel::observed_time.

  // The last observed time at which one of the node's replicas counted as failed. See replica_health.h.
  std::optional<Duration> last_replica_failure_time;
  // For how long the node has been draining while no shard names it, and whether that exceeds the rebuild
  // timeout. It normally hands over and deletes its moved replicas in that time.
  Duration handover_duration{};
  bool is_handover_overdue = false;

  // Whether no gateway can reach the node, and for how long the reports have contradicted that value. See
  // node_reachability.h.
  bool is_unreachable = false;
  Duration reachability_change_duration{};

  // The member's oldest file operation in progress, or zero, and for how long it has been reported.
  uint64_t file_operation_id = 0;
  Duration file_operation_duration{};
  // Whether the disk counts as hung, and until which observed time. See disk_health.h.
  bool has_hung_disk = false;
  Duration hung_disk_end_time{};

  // Whether writes wait for this node alone, and until which observed time, or else for how long the reports
  // have shown that. See slow_members.h.
  bool has_slow_writes = false;
  Duration slow_writes_end_time{};
  Duration slow_writes_duration{};

  // A dead node's last reports are kept, but not used.
  std::map<ShardId, proto::ReplicaStatus> replicas;
  proto::EmbedderReport embedder;
  proto::ProbeReport probes;
  proto::NodeResources resources;
  bool has_corrupt_database = false;
  bool has_rebuild_grant = false;            // See HeartbeatResponse.
  std::map<ShardId, ClosedLog> closed_logs;  // See MemberReport.
  // The replicas on the node's disk, running or not. Unset until the node has listed them in this tenure.
  std::optional<size_t> stored_replica_count;
  // The shards that the node hosts, has hosted or has reported in this tenure, with their last change.
  std::map<ShardId, ViewVersion> assignment_versions;

  bool is_node() const { return member.role() == proto::ROLE_NODE; }
  bool is_lost() const { return record && record->is_lost(); }
  bool is_handover_awaited() const { return member.is_alive() && !is_handover_overdue; }
  bool is_reporting() const { return member.is_alive() && sequence > 0; }
};

struct ReplicaStall {
  // For how long the replica has been stalled since it was last in sync, or since max_applied last rose.
  Duration duration{};
  LogPoint max_applied;
};

struct ShardState {
  // Unset until the shard is placed.
  std::optional<proto::ShardRecord> record;
  proto::ShardRoute route;
  ViewVersion route_version = 0;
  // The last count that a serving replica reported.
  uint64_t passage_count = 0;
  // Until this observed time, a shard that no replica serves waits for the reports of all live members.
  Duration start_deadline{};
  // The nodes that have the shard in assignment_versions.
  std::set<std::string> subscribers;
  std::set<std::string> repair_grants;
  bool is_disk_full = false;                   // See ShardAssignment.
  std::map<std::string, ReplicaStall> stalls;  // By node.
  // The planner's reason why the shard cannot commit writes, or empty.
  std::string blocked_reason;
  // Declaring these nodes lost would end that wait.
  std::vector<std::string> awaited_nodes;
  // The last entry that any member has reported as committed. The CommitRecord follows it.
  LogPoint committed;
  // An entry that a member has reported as committed after a recovery had dropped it.
  LogPoint dropped_commit;
  // Of the last activation, which every member learns.
  ViewVersion activation_version = 0;
  // The observed time since which the shard could restart from the replicas that have reported.
  std::optional<Duration> recovery_start_time;

  // A tenure cannot tell whether etcd was restored before it began. These fields guard against that case.
  // Whether the record's epoch was read from etcd or from a member, and not issued by this tenure.
  bool is_epoch_inherited = false;
  // Whether an epoch after the record's activated one may have been activated too.
  bool is_activation_uncertain = false;
  // The nodes that have reported a replica of the shard since they learned of this tenure.
  std::set<std::string> reported_nodes;
  // Those of them whose replica is empty, so that they may have forgotten the shard's later epochs.
  std::set<std::string> nodes_without_log;
  // The greatest epoch of any configuration or log that was reported in this tenure.
  Epoch max_reported_epoch{};

  // Its children have replaced it, and nothing else of it remains.
  bool is_removed = false;
  proto::SplitStage requested_split_stage = proto::SPLIT_NONE;
  // Of the change of the shard map that has replaced it, or of the start of the tenure.
  ViewVersion switch_version = 0;
  Duration switch_time{};

  ShardId get_id() const { return ShardId{route.shard()}; }
  bool has_serving_majority() const;
  // Fails while it commits with too few replicas for a client's write. See check_write_majority().
  [[nodiscard]] Status check_copy_count(size_t replica_count) const;
  // A search needs a verified replica, and a majority for its read fence.
  bool can_answer_searches() const;
};

struct ClusterModel {
  proto::ClusterRecord cluster;
  std::map<std::string, MemberState, std::less<>> members;
  ShardMap shard_map;              // That of `cluster`.
  std::vector<ShardState> shards;  // By ShardId.
  // The time for which this tenure has been able to receive heartbeats. It stands still while the controller
  // is paused or starved, so that such a controller declares no member dead.
  Duration observed_time{};
  // The observed_time by which each running member has sent its first heartbeat of this tenure.
  Duration first_report_deadline{};
  uint64_t unix_time_ms = 0;
  // Random, unique and nonzero.
  uint64_t tenure = 0;
  // Of the last change of the spaces or the shard map, or of the start of the tenure.
  ViewVersion settings_version = 0;
  Duration settings_change_time{};
  // Of the current upgrade in this tenure. It keeps the progress from falling when a node restarts.
  ProgressEstimator build_progress;
  // The simulator sets one outside `shards`, and then passes its state to `floors` itself.
  ShardId floor_shard = kFloorShard;
  FloorLedger floors;

  bool has_floor(ShardId shard) const {
    return shard != floor_shard && cluster.replica_count() >= kMinReplicaCountForFloors;
  }
  ShardState& get_shard(ShardId shard) { return shards[to_underlying(shard)]; }
  const ShardState& get_shard(ShardId shard) const { return shards[to_underlying(shard)]; }
  bool has_shard(uint32_t number) const { return number < shards.size() && !shards[number].is_removed; }
  // These two omit the removed shards.
  auto list_shards() const {
    return shards | std::views::filter([](const ShardState& shard) { return !shard.is_removed; });
  }
  std::vector<ShardId> list_shard_ids() const;
  // Returns null unless the node is alive and runs a replica of the shard.
  const proto::ReplicaStatus* find_replica(std::string_view node, ShardId shard) const;
  // Fails unless the node is registered.
  [[nodiscard]] Result<const MemberState*> find_node(std::string_view name) const;
  bool is_alive(std::string_view name) const;
  // False for a member that may be paused, even if it still counts as alive.
  bool has_recent_report(const MemberState& state) const;
  // Whether the node was declared lost in this tenure, and has not run since. Only then is it known to have
  // neither a process nor a disk.
  bool is_node_gone(const MemberState& state) const;
  void update_passage_count(ShardId shard);
  proto::ClusterTotals compute_totals() const;
  // Returns the greatest revision of the API keys among the live members.
  uint64_t compute_key_revision() const;

  // Derives the route from the shard's configuration and reports. A replica whose fingerprint is not the
  // reference space is drifted, whatever state it reports.
  proto::ShardRoute compute_route(ShardId shard) const;
};

// Returns null if the space is not among the reports.
const proto::SpaceReport* find_space_report(
    const google::protobuf::RepeatedPtrField<proto::SpaceReport>& reports, uint64_t space);

// Whether the report exists, is verified, and has the fingerprint of its space.
bool is_verified(const proto::SpaceReport* report);

// Whether a search can use the replica.
bool is_searchable(const proto::ReplicaRoute& replica);

}  // namespace driftless
