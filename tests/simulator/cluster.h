// One shard on simulated nodes, controllers and etcd. Any call that advances time may throw Violation.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replication/planner.h"
#include "simulator/checker.h"
#include "simulator/control_plane.h"
#include "simulator/floor_shard.h"
#include "simulator/network.h"
#include "simulator/node.h"
#include "simulator/scheduler.h"

namespace driftless::simulator {

// Further faults of random runs. Each requires ClusterOptions::has_coordinator.
struct OptionalFaults {
  bool has_damaged_databases = false;
  // A node that reaches no controller sends its heartbeats through another node.
  bool has_relayed_heartbeats = false;
  // Repairs are suspended, and the nodes report whether their indexes are verified.
  bool has_suspended_repairs = false;
  // The operator declares a lost node again while it catches up. Requires has_declared_losses.
  bool has_repeated_declarations = false;
  // Adds a floor shard with faults of its own, and searches without a fence.
  bool has_unfenced_scans = false;

  bool operator==(const OptionalFaults&) const = default;
};

struct ClusterOptions {
  uint64_t seed = 1;
  // The nodes are named "a", "b" and so on. The first replica_count of them host the shard at the start.
  size_t node_count = 3;
  size_t replica_count = 3;
  size_t controller_count = 1;
  // Selects create_coordinator_control_plane() instead of create_planner_control_plane().
  bool has_coordinator = false;
  // For the coordinator. Unset, the shard is placed once all nodes have registered.
  std::optional<size_t> initial_node_count;
  // Random runs then restore etcd from old snapshots, and a lost disk is always empty. Requires
  // has_coordinator.
  bool has_etcd_restores = false;
  // In random runs, the operator then declares some of the lost disks.
  bool has_declared_losses = false;
  OptionalFaults optional_faults;
  ReplicaOptions replica;
  SimulatedTime failure_timeout = std::chrono::seconds(1);
  SimulatedTime max_snapshot_duration = std::chrono::milliseconds(100);
  // Unset, the fence of a scan asks all peers only after two timer intervals.
  std::optional<SimulatedTime> fence_broadcast_delay;
  // Of a linearizable read. The default is shorter than a node's, so that random runs have many write-backs.
  SimulatedTime write_back_delay = std::chrono::milliseconds(5);
  bool is_tracing = false;
  bool is_tracing_messages = false;
};

struct Statistics {
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  // Scans whose fence found their initial state too old.
  uint64_t repeated_scan_count = 0;
  uint64_t unfenced_read_count = 0;
  // Those of them on a replica with unstable writes.
  uint64_t unstable_read_count = 0;
  uint64_t message_count = 0;
  uint64_t epoch_count = 0;
  uint64_t truncation_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t lost_disk_count = 0;
  uint64_t membership_change_count = 0;
  // Indexes that became verified after a start, a snapshot or a drift.
  uint64_t restore_count = 0;

  Statistics& operator+=(const Statistics& other);
};

class Cluster {
 public:
  explicit Cluster(const ClusterOptions& options);

  const ClusterOptions& get_options() const { return options_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Random& get_random() { return random_; }
  Network& get_network() { return network_; }
  Checker& get_checker() { return checker_; }
  Statistics& get_statistics() { return statistics_; }
  Node& get_node(const std::string& name) { return nodes_.at(name); }
  const std::vector<std::string>& get_node_names() const { return node_names_; }
  const std::vector<std::string>& get_controller_names() const { return controller_names_; }
  ControlPlane& get_control_plane() { return *control_plane_; }
  // The last epoch that was activated without waiting for its floor.
  Epoch get_max_owed_floor() const { return max_owed_floor_; }
  // These two require OptionalFaults::has_unfenced_scans.
  FloorShard& get_floor_shard() { return floor_shard_; }
  SearchGateway& get_search_gateway(FloorSource source) {
    return source == FloorSource::kFloorShard ? search_gateway_ : majority_gateway_;
  }

  // The configuration in etcd.
  const proto::ShardConfiguration& get_configuration() const { return configuration_; }
  const std::vector<std::string>& get_desired_nodes() const { return control_plane_->get_desired_nodes(); }
  void set_desired_nodes(std::vector<std::string> nodes);
  // Whether the configuration is converged and names the running incarnations, which all know it.
  bool is_settled();

  void run_for(SimulatedTime duration);
  // Returns false if condition does not hold within timeout.
  bool run_until(const std::function<bool()>& condition, SimulatedTime timeout);

  // Whether losing this node's disk now stays within the fault model.
  bool can_lose_disk(const std::string& node) const;
  // Kills the node and gives it an old or empty disk.
  void replace_disk(const std::string& node, const DiskImage& image);
  // Node::damage_store, after which the disk counts as lost.
  void damage_store(const std::string& node);
  bool is_disk_lost(const std::string& node) const { return lost_disks_.contains(node); }
  // The operator's `nodes remove --lost`. It lasts as long as the disk counts as lost.
  void declare_lost(const std::string& node);
  const std::vector<std::string>& list_declared_nodes() const { return declared_nodes_; }
  // Cuts both directions between nodes and all other nodes and controllers.
  void isolate_nodes(const std::vector<std::string>& nodes);
  void cut_controller_links(const std::string& node);

  // The remaining methods serve Node and ControlPlane.
  Incarnation allocate_incarnation() { return ++last_incarnation_; }
  void record_configuration(const proto::ShardConfiguration& configuration);
  void record_commit(LogPoint point) { recorded_commit_ = point; }
  // Like record_configuration, for one that etcd has held before.
  void restore_configuration(const proto::ShardConfiguration& configuration);
  // Requires that the entry is durable on a majority, of which some disks may since have been lost.
  void check_durability(LogPoint point);
  // configuration is that of the primary, which acknowledges the write at point.
  void check_acknowledgement(const proto::ShardConfiguration& configuration, LogPoint point);

 private:
  // Only declared losses can make it less than the option.
  size_t count_replicas() const;
  void record_lost_disk(const std::string& node);
  bool is_outdated_copy(const DiskImage& image) const;
  void check_transition(const proto::ShardConfiguration& next);
  void check_old_read_quorum(const proto::ShardConfiguration& next);
  void check_replaced_readers(const proto::ShardConfiguration& next);

  ClusterOptions options_;
  Scheduler scheduler_;
  Random random_;
  Network network_;
  Checker checker_;
  Statistics statistics_;
  std::vector<std::string> node_names_;
  std::map<std::string, Node> nodes_;
  std::vector<std::string> controller_names_;
  FloorShard floor_shard_;
  SearchGateway search_gateway_{*this, FloorSource::kFloorShard};
  SearchGateway majority_gateway_{*this, FloorSource::kSimulatedShard};
  std::unique_ptr<ControlPlane> control_plane_;

  proto::ShardConfiguration configuration_;
  LogPoint recorded_commit_;  // As in etcd.
  Incarnation last_incarnation_ = 0;
  // For each lost disk, last_incarnation_ at the loss. It is lost until a later incarnation is activated.
  std::map<std::string, Incarnation> lost_disks_;
  // A restore of etcd can make a disk that was lost at any earlier time count as lost again.
  std::set<std::string> replaced_nodes_;
  // By node, while it has only received empty, outdated or copied disks. They stand for processes paused
  // elsewhere.
  std::map<std::string, std::set<Incarnation>> replaced_incarnations_;
  // The same for a node whose last disk was a current clone of its block device.
  std::map<std::string, std::set<Incarnation>> cloned_incarnations_;
  Epoch max_owed_floor_{};
  // Each of those incarnations, with the last epoch that it knew.
  std::set<std::pair<Incarnation, uint64_t>> informed_incarnations_;
  std::vector<std::string> declared_nodes_;
  bool has_declared_loss_ = false;
};

}  // namespace driftless::simulator
