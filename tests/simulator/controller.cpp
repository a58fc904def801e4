#include "simulator/controller.h"

#include "replication/configuration.h"
#include "simulator/cluster.h"

namespace driftless::simulator {
namespace {

constexpr std::chrono::milliseconds kPlanningInterval{100};
constexpr std::chrono::milliseconds kEtcdTimeout{500};

}  // namespace

Controller::Controller(Cluster& cluster, std::string name) : cluster_(cluster), name_(std::move(name)) {
  restart_process();
  schedule_planning();
}

void Controller::restart_process() {
  reports_.clear();
  configuration_ = cluster_.get_configuration();
}

void Controller::schedule_planning() {
  cluster_.get_scheduler().schedule_task(kPlanningInterval, [this] {
    plan_shard();
    schedule_planning();
  });
}

void Controller::receive_heartbeat(const std::string& node,
                                   const std::optional<proto::ReplicaReport>& report) {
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
  plan_shard();
}

void Controller::send_configuration(const std::string& node) {
  cluster_.get_network().send_packet(name_, node,
                                     [&receiver = cluster_.get_node(node), configuration = configuration_] {
                                       receiver.receive_configuration(configuration);
                                     });
}

void Controller::plan_shard() {
  const SimulatedTime time = cluster_.get_scheduler().get_time();
  if (time < next_request_time_) {
    return;
  }
  std::erase_if(reports_, [&](const auto& entry) {
    return time - heartbeat_times_[entry.first] > cluster_.get_options().failure_timeout;
  });
  ShardPlan plan = plan_configuration(configuration_, reports_, cluster_.get_desired_nodes());
  if (!plan.configuration && !is_newer(cluster_.get_configuration(), configuration_)) {
    return;
  }
  // Without a plan the request only refreshes the configuration, as a watch does.
  next_request_time_ = time + kEtcdTimeout;
  cluster_.get_network().send_packet(name_, kEtcdName, [this, expected = configuration_, plan] {
    if (plan.configuration) {
      cluster_.compare_and_swap(expected, plan);
    }
    cluster_.get_network().send_packet(kEtcdName, name_, [this, stored = cluster_.get_configuration()] {
      if (is_newer(stored, configuration_)) {
        configuration_ = stored;
        for (const auto& node : list_hosting_nodes(configuration_)) {
          send_configuration(node);
        }
      }
      next_request_time_ = {};
    });
  });
}

}  // namespace driftless::simulator
