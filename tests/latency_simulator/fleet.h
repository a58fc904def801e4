// The machines of one run, the controller's routes, and the faults.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "latency_simulator/scenario.h"
#include "latency_simulator/servers/floor_model.h"
#include "latency_simulator/servers/gateway_model.h"
#include "latency_simulator/servers/node_model.h"

namespace driftless::latency {

class Fleet {
 public:
  explicit Fleet(Scenario scenario);

  const Scenario& get_scenario() const { return scenario_; }
  Simulation& get_simulation() { return simulation_; }
  Recorder& get_recorder() { return recorder_; }
  const Corpus& get_corpus() const { return corpus_; }
  const RouteTable& get_routes() const { return routes_; }

  NodeModel& get_node(size_t index) { return nodes_[index]; }
  GatewayModel& get_gateway(size_t index) { return *gateways_[index]; }
  NodeModel& get_server(const std::string& address) { return nodes_[std::stoul(address)]; }
  Machine create_machine(size_t core_count, size_t worker_count) {
    return {simulation_, scenario_.environment, core_count, worker_count};
  }

  void inject_fault(Fault fault);
  // The first write after a node's loss activates the shard's eviction.
  void record_write(ShardId shard);
  FloorModel& get_floors() { return floors_; }
  // The gateway gets the routes before its next heartbeat.
  void request_routes(GatewayModel& gateway);
  bool has_drifted(ShardId shard) const { return drifted_shards_.contains(shard); }

 private:
  void place_replicas();
  void publish_routes();
  void schedule_heartbeat(GatewayModel& gateway, Seconds delay);
  void evict_after_timeout(uint32_t node);
  void drift_shard(ShardId shard, size_t repaired_replica_count);
  void set_repairing(ShardId shard, uint32_t node, bool is_repairing, double core_count);

  Scenario scenario_;
  Simulation simulation_;
  Corpus corpus_;
  Recorder recorder_;
  RouteTable routes_;
  RouteTablePointer published_routes_;
  FloorModel floors_{simulation_, scenario_.shard_count};
  std::map<ShardId, Seconds> pending_evictions_;  // With the time at which the controller issues each.
  bool is_publication_scheduled_ = false;
  std::deque<NodeModel> nodes_;
  std::vector<std::unique_ptr<GatewayModel>> gateways_;
  std::set<ShardId> drifted_shards_;
};

}  // namespace driftless::latency
