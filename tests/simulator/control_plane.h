// The controllers and etcd of a simulated cluster.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/control.pb.h"
#include "replication/types.h"
#include "simulator/scheduler.h"

namespace driftless {
struct ClusterModel;
}

namespace driftless::simulator {

class Cluster;

inline constexpr const char* kEtcdName = "etcd";

// Gets a node's name and the spaces in its view, and changes the report of its next heartbeat.
using ReportEditor =
    std::function<void(const std::string&, const proto::SpaceSettings&, proto::MemberReport&)>;

// Passes each change of the shard's record in etcd to Cluster::record_configuration.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  // Called on the node, periodically and after a change. report is unset if it has no replica.
  virtual void send_heartbeat(const std::string& node, const std::optional<proto::ReplicaReport>& report) = 0;
  virtual void restart_controller(size_t controller_index) = 0;

  // Called on the node for each configuration that its replica learns. Unless is_synced, it becomes durable
  // later.
  virtual void store_configuration(const std::string& /*node*/,
                                   const proto::ShardConfiguration& /*configuration*/, bool /*is_synced*/) {}
  // Called on a stopped node that gets an empty disk.
  virtual void erase_stored_view(const std::string& /*node*/) {}
  // Sets the wall clock of the controllers, which then continues from `time`.
  virtual void set_clock(SimulatedTime /*time*/) {}
  // Returns a function that restores etcd to its present content, or null if that is not modelled.
  virtual std::function<void()> save_etcd_snapshot() { return nullptr; }

  // Starts or updates a gateway that reports these nodes as unreachable, and reaches the others.
  virtual void set_unreachable_nodes(const std::vector<std::string>& /*nodes*/) {}

  // The nodes have no models, so an upgrade advances only with the reports of the editor.
  virtual void start_upgrade(uint64_t /*space*/) {}
  virtual void set_report_editor(const ReportEditor& /*editor*/) {}
  // Null unless a coordinator is active.
  virtual const ClusterModel* find_active_model() const { return nullptr; }
  // ClusterStateResponse::pending_condition. Unset unless a coordinator is active.
  virtual std::optional<std::string> find_pending_condition() const { return std::nullopt; }

  // Called when the node has joined Cluster::list_declared_nodes().
  virtual void declare_lost(const std::string& /*node*/) {}
  // Gives the command again. Returns false unless the node is still declared, its running replica is a
  // member, and a controller that has its report can take the command.
  virtual bool repeat_declaration(const std::string& /*node*/) { return false; }

  virtual const std::vector<std::string>& get_desired_nodes() const = 0;
  virtual void set_desired_nodes(std::vector<std::string> nodes) = 0;
};

// The production planner under the weakest driver that its contract allows: all controllers plan at once,
// from reports in any order and from stale configurations.
std::unique_ptr<ControlPlane> create_planner_control_plane(Cluster& cluster);

// The production Coordinator and heartbeat encoding, with tenures, failure detection and automatic
// rebuilding.
std::unique_ptr<ControlPlane> create_coordinator_control_plane(Cluster& cluster);

}  // namespace driftless::simulator
