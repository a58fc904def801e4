#include "latency_simulator/scenario.h"

namespace driftless::latency {
namespace {

// For 5 million passages. journal/latency-simulator.md gives the sources.
constexpr ScanCosts kCellCosts{.pass = 2ms,
                               .pass_share_of_one_query = 0.1,
                               .query = 380us,
                               .cost_sigma = 0.7,
                               .k_exponent = 0.15,
                               .threshold_factor = 0.5};

std::map<std::string, Scenario> create_scenarios() {
  const Scenario slice{
      .shard_count = 24, .node_count = 12, .scan_costs = kCellCosts, .drifted_shard_count = 4};
  const Scenario fleet{.shard_count = 400, .node_count = 201, .scan_costs = kCellCosts, .gateway_count = 10};
  Scenario width = fleet;
  width.node_core_count = 2;
  width.gateway_count = 12;
  width.gateway_core_count = 4;
  // A tenth of the passages.
  width.scan_costs.pass /= 10;
  width.scan_costs.query /= 6;
  Scenario measured = width;
  measured.balancing = Balancing::kRandom;
  measured.shard_count = 96;
  measured.node_count = 48;
  measured.gateway_count = 4;
  measured.gateway_core_count = 8;
  measured.scan_costs.query = 150us;
  Scenario measured_width = width;
  measured_width.environment = kContendedMachines;
  // The cost of a query includes the node's other threads, which share its two cores.
  measured_width.scan_costs = {.query = 235us, .cost_sigma = 1, .k_exponent = 0.15, .threshold_factor = 0.42};
  // It assumes 1.2 core-ms for a search of a node's six shards.
  Scenario full_size = measured_width;
  full_size.node_core_count = 6;
  full_size.client_count = 4;
  full_size.gateway_count = 11;
  full_size.gateway_core_count = 8;
  full_size.scan_costs.query = 295us;
  Scenario dense_slice = full_size;
  dense_slice.shard_count = slice.shard_count;
  dense_slice.node_count = slice.node_count;
  dense_slice.gateway_count = slice.gateway_count;
  // 32 groups on 640 cores. It assumes that a scan costs a third as much as in full_size.
  Scenario narrow_fleet = full_size;
  narrow_fleet.node_count = 96;
  narrow_fleet.gateway_count = 8;
  narrow_fleet.scan_costs.query /= 3;
  // The same width on the machines of its real runs, with a hundredth of the passages.
  Scenario oversubscribed = narrow_fleet;
  oversubscribed.environment = kOversubscribedMachines;
  oversubscribed.has_fence = false;
  oversubscribed.balancing = Balancing::kByLatency;
  oversubscribed.gateway_contentions = {8, 6, 5, 2, 2, 1.5, 1, 0.5};
  oversubscribed.scan_costs.query /= 3;
  // 96 nodes at full size: the hosts also stop machines for longer, and a node's shards share layouts.
  Scenario contended_fleet = oversubscribed;
  contended_fleet.has_floors = true;
  contended_fleet.gateway_count = 12;
  contended_fleet.gateway_core_count = 6;
  contended_fleet.gateway_contentions.clear();
  contended_fleet.environment.mean_stall_interval = 150ms;
  contended_fleet.environment.mean_stall_duration = 6ms;
  contended_fleet.environment.stall_sigma = 1.2;
  contended_fleet.environment.contention_sigma = 0.8;
  contended_fleet.scan_costs.query = 160us;
  contended_fleet.scan_costs.min_shard_count = 6;
  contended_fleet.drift_spread = 300ms;
  return {{"slice", slice},
          {"contended-fleet", contended_fleet},
          {"width", width},
          {"measured", measured},
          {"fleet", fleet},
          {"dense-slice", dense_slice},
          {"measured-width", measured_width},
          {"full-size", full_size},
          {"narrow-fleet", narrow_fleet},
          {"oversubscribed", oversubscribed}};
}

}  // namespace

const std::map<std::string, Scenario>& get_scenarios() {
  static const std::map<std::string, Scenario> scenarios = create_scenarios();
  return scenarios;
}

}  // namespace driftless::latency
