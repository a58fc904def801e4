#include <deque>
#include <map>

#include "replication/configuration.h"
#include "replication/planner.h"
#include "simulator/cluster.h"

namespace driftless::simulator {
namespace {

constexpr std::chrono::milliseconds kPlanningInterval{100};
constexpr std::chrono::milliseconds kEtcdTimeout{500};

class Controller {
 public:
  Controller(Cluster& cluster, std::string name) : cluster_(cluster), name_(std::move(name)) {
    restart_process();
    schedule_planning();
  }

  const std::string& get_name() const { return name_; }

  void restart_process() {
    reports_.clear();
    committed_ = {};
    configuration_ = cluster_.get_configuration();
  }

  void receive_heartbeat(const std::string& node, const std::optional<proto::ReplicaReport>& report) {
    heartbeat_times_[node] = cluster_.get_scheduler().get_time();
    if (!report) {
      reports_.erase(node);
      send_configuration(node);
      return;
    }
    if (report->epoch() != configuration_.epoch() ||
        report->activated_epoch() != configuration_.activated().epoch()) {
      send_configuration(node);
    }
    reports_[node] = *report;
    committed_ = std::max(committed_, decode_log_point(report->applied()));
    plan_shard();
  }

 private:
  void schedule_planning() {
    cluster_.get_scheduler().schedule_task(kPlanningInterval, [this] {
      plan_shard();
      schedule_planning();
    });
  }

  void send_configuration(const std::string& node) {
    cluster_.get_network().send_packet(name_, node,
                                       [&receiver = cluster_.get_node(node), configuration = configuration_] {
                                         receiver.receive_configuration(configuration);
                                       });
  }

  void plan_shard() {
    const SimulatedTime time = cluster_.get_scheduler().get_time();
    if (time < next_request_time_) {
      return;
    }
    std::erase_if(reports_, [&](const auto& entry) {
      return time - heartbeat_times_[entry.first] > cluster_.get_options().failure_timeout;
    });
    ShardPlan plan =
        plan_configuration(configuration_, reports_, cluster_.get_desired_nodes(),
                           {.committed = committed_, .lost_nodes = cluster_.list_declared_nodes()});
    if (!plan.configuration && !is_newer(cluster_.get_configuration(), configuration_)) {
      return;
    }
    // Without a plan the request only refreshes the configuration, as a watch does.
    next_request_time_ = time + kEtcdTimeout;
    cluster_.get_network().send_packet(name_, kEtcdName, [this, expected = configuration_, plan] {
      if (plan.configuration && !is_newer(cluster_.get_configuration(), expected)) {
        cluster_.record_configuration(*plan.configuration);
      }
      cluster_.get_network().send_packet(
          kEtcdName, name_, [this, stored = cluster_.get_configuration()] { receive_record(stored); });
    });
  }

  void receive_record(const proto::ShardConfiguration& stored) {
    if (is_newer(stored, configuration_)) {
      configuration_ = stored;
      for (const auto& node : list_hosting_nodes(configuration_)) {
        send_configuration(node);
      }
    }
    next_request_time_ = {};
  }

  Cluster& cluster_;
  std::string name_;
  proto::ShardConfiguration configuration_;
  ReplicaReports reports_;
  LogPoint committed_;
  std::map<std::string, SimulatedTime> heartbeat_times_;
  // The earliest time at which a new etcd request may be sent.
  SimulatedTime next_request_time_{0};
};

class PlannerControlPlane : public ControlPlane {
 public:
  explicit PlannerControlPlane(Cluster& cluster)
      : cluster_(cluster), desired_nodes_(list_hosting_nodes(cluster.get_configuration())) {
    for (const auto& name : cluster.get_controller_names()) {
      controllers_.emplace_back(cluster, name);
    }
  }

  void send_heartbeat(const std::string& node, const std::optional<proto::ReplicaReport>& report) override {
    for (auto& controller : controllers_) {
      cluster_.get_network().send_packet(node, controller.get_name(), [&controller, node, report] {
        controller.receive_heartbeat(node, report);
      });
    }
  }

  void restart_controller(size_t controller_index) override {
    controllers_[controller_index].restart_process();
  }
  const std::vector<std::string>& get_desired_nodes() const override { return desired_nodes_; }
  void set_desired_nodes(std::vector<std::string> nodes) override { desired_nodes_ = std::move(nodes); }

 private:
  Cluster& cluster_;
  std::vector<std::string> desired_nodes_;
  std::deque<Controller> controllers_;
};

}  // namespace

std::unique_ptr<ControlPlane> create_planner_control_plane(Cluster& cluster) {
  return std::make_unique<PlannerControlPlane>(cluster);
}

}  // namespace driftless::simulator
