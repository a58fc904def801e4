// A controller that drives the production planner. Several may run at once, each with stale reports and a
// stale copy of the configuration.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "replication/planner.h"
#include "simulator/scheduler.h"

namespace driftless::simulator {

class Cluster;

class Controller {
 public:
  Controller(Cluster& cluster, std::string name);

  const std::string& get_name() const { return name_; }
  // Forgets all reports, as a new process does.
  void restart_process();
  void receive_heartbeat(const std::string& node, const std::optional<proto::ReplicaReport>& report);

 private:
  void schedule_planning();
  void plan_shard();
  void send_configuration(const std::string& node);

  Cluster& cluster_;
  std::string name_;
  proto::ShardConfiguration configuration_;
  ReplicaReports reports_;
  std::map<std::string, SimulatedTime> heartbeat_times_;
  // The earliest time at which a new etcd request may be sent.
  SimulatedTime next_request_time_{0};
};

}  // namespace driftless::simulator
