// The logic of the active controller, without I/O or clocks: heartbeats and time in, decisions out.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "controller/coordinator/incident_history.h"
#include "controller/planning/cluster_model.h"
#include "controller/planning/decision.h"
#include "controller/planning/replica_moves.h"
#include "controller/planning/restore_recovery.h"
#include "controller/planning/zone_risks.h"

namespace driftless {

struct CoordinatorOptions {
  // Shards are placed once this many nodes, and at least the replica count, have registered.
  size_t initial_node_count = 0;
  bool is_fault_injection_enabled = false;
  Duration failure_timeout = std::chrono::milliseconds(1500);
  // The replicas of a node that stays dead for this long are rebuilt on other nodes.
  Duration rebuild_timeout = std::chrono::seconds(60);
  // See choose_repair_grants. Zero suspends the repairs that need a grant.
  std::optional<size_t> repair_limit;
  // See check_recovery_witnesses. It is well below the timeout of a write, which can therefore outlast it.
  Duration recovery_delay = std::chrono::seconds(5);
  // Whether an earlier tenure created the cluster, and so may have placed the shards that have no record.
  bool is_cluster_inherited = false;
  // See ClusterModel::floor_shard.
  ShardId floor_shard = kFloorShard;
  // The zone that fell silent together with the previous controller, or empty. Its nodes get little time to
  // report, because writes have waited for them since.
  std::string failed_zone;
};

// Lives for one tenure. Not thread-safe.
class Coordinator {
 public:
  // records are those in etcd, the cluster record first. tenure must be unique and nonzero.
  Coordinator(CoordinatorOptions options, uint64_t tenure, std::span<const proto::StoredRecord> records);

  [[nodiscard]] Result<proto::HeartbeatResponse> handle_heartbeat(const proto::HeartbeatRequest& request);

  // elapsed must leave out any time in which heartbeats could not be handled.
  void advance_time(Duration elapsed, uint64_t unix_time_ms);

  // Returns the next change of the records, which may be empty. Apply it, or end the tenure, before planning
  // again. Heartbeats may be handled in between.
  Decision plan_decision();
  // Call it once etcd has committed the decision.
  void apply_decision(const Decision& decision);

  // Returns the addresses of the members that should send a heartbeat at once, and forgets them.
  std::vector<std::string> take_prompt_addresses();

  // Prompts every member for a report that is collected after this call.
  void start_round();
  uint64_t get_round() const { return round_; }
  // Whether all live members have answered the last round, and their incidents are stored.
  bool is_round_complete() const;
  // Whether the member is a node that counts as alive, but may have stopped before the last round began.
  bool is_unconfirmed_node(const MemberState& state) const;

  // True until every registered node has reported or has been declared dead. Until then a missing report
  // means nothing, so no view is sent and no shard is planned.
  bool is_warming_up() const { return is_warming_up_; }
  bool is_accepting_commands() const;
  bool has_pending_moves() const { return move_planner_.plan_replica_moves(model_).get_record_count() > 0; }
  // Returns a sentence for each kind of work that waits for disk space or memory.
  std::vector<std::string> list_shortages() const;
  bool has_unplanned_changes() const { return has_unplanned_changes_; }
  ViewVersion get_view_version() const { return view_version_; }
  proto::ClusterSettings get_settings(proto::MemberRole role) const;
  const CoordinatorOptions& get_options() const { return options_; }
  const ClusterModel& get_model() const { return model_; }
  FloorLedger& get_floors() { return model_.floors; }
  const IncidentHistory& get_incidents() const { return incidents_; }
  // Only the reports on the zones use these.
  void set_etcd_members(std::vector<EtcdMemberState> members) { etcd_members_ = std::move(members); }
  const std::vector<EtcdMemberState>& get_etcd_members() const { return etcd_members_; }
  void set_etcd_alarms(std::set<std::string> alarms) { etcd_alarms_ = std::move(alarms); }
  const std::set<std::string>& get_etcd_alarms() const { return etcd_alarms_; }

 private:
  // In coordinator_heartbeats.cpp.
  Status check_sender(const proto::HeartbeatRequest& request) const;
  void apply_report(MemberState& sender, const proto::HeartbeatRequest& request);
  void apply_known_decisions(const proto::HeartbeatRequest& request);
  void apply_known_members(const proto::HeartbeatRequest& request);
  void raise_committed_point(ShardId shard, LogPoint point);
  void update_member(MemberState& state, const proto::Member& member);
  void finish_warm_up();
  proto::ViewUpdate collect_update(const MemberState& receiver) const;

  // In coordinator_decisions.cpp.
  void plan_registrations(Decision& decision) const;
  std::vector<std::string> choose_initial_nodes() const;
  Decision plan_urgent_decision();
  Decision plan_periodic_decision();
  void plan_commit_record(Decision& decision);
  void plan_shards(Decision& decision);
  // Returns false if the shard has to be planned again even if nothing changes.
  bool plan_shard(ShardId shard, Decision& decision);
  bool plan_placement(ShardId shard, Decision& decision);
  void apply_record(const proto::StoredRecord& record, bool is_inherited);
  MemberState& add_unreported_member(const proto::Member& member);
  MemberState& add_node(const proto::NodeRecord& record);

  // In coordinator_floors.cpp.
  void update_floors();

  // In coordinator_splits.cpp.
  Decision plan_splits();
  void add_shards(uint32_t shard_id_limit);
  void apply_shard_map(ShardMap map);
  void remove_shard(ShardId shard);

  // In coordinator.cpp.
  void handle_shard_change(ShardId shard);
  void publish_assignment(ShardId shard, const std::string& node);
  void erase_member(const std::string& name);
  void update_repair_grants();
  void prompt_members();

  const CoordinatorOptions options_;
  ClusterModel model_;
  IncidentHistory incidents_;
  RestoreRecovery recovery_;
  std::vector<std::vector<std::string>> initial_placement_;            // By shard.
  mutable ReplicaMovePlanner move_planner_{options_.rebuild_timeout};  // It caches its target.
  std::vector<EtcdMemberState> etcd_members_;
  std::set<std::string> etcd_alarms_;

  ViewVersion view_version_ = 1;
  ViewVersion member_removal_version_ = 1;
  // These three keep a heartbeat from reading all members and shards.
  ViewVersion last_member_version_ = 0;
  std::map<ViewVersion, ShardId> activations_;  // By ShardState::activation_version.
  uint64_t key_revision_ = 0;                   // ClusterModel::compute_key_revision().
  Duration next_periodic_time_{};
  Duration next_commit_record_time_{};
  bool has_unrecorded_commits_ = false;
  uint64_t round_;               // Starts at the tenure, so that the rounds of different tenures differ.
  Duration round_start_time_{};  // On ClusterModel::observed_time.
  bool is_warming_up_ = true;
  bool has_unplanned_changes_ = true;
  bool are_grants_stale_ = true;
  // Whether a replica needed a grant when those were last chosen. Otherwise no route affects them.
  bool has_repair_demand_ = true;
  bool have_routes_changed_ = false;
  std::set<ShardId> unplanned_shards_;
  std::set<ShardId> obsolete_records_;  // Of removed shards.
  std::set<std::string> prompted_members_;
};

}  // namespace driftless
