// A cluster, its traffic and its faults.
#pragma once

#include <map>

#include "latency_simulator/servers/scan_model.h"
#include "search/search_options.h"

namespace driftless::latency {

// Each lasts until the end of the run, except that drifted shards are repaired.
enum class Fault : uint8_t {
  kWriteBurst,
  kLostNode,
  kLostZone,    // One node of each group.
  kCutOffNode,  // From its peers, but not from the gateways.
  kSlowNode,    // Half speed.
  kLostGateway,
  kSlowGateway,
  kStorm,
  kReturn,  // The shards of a storm have one repaired replica each.
};

// How a client chooses the gateway of a search.
enum class Balancing : uint8_t {
  kRandom,
  kFewestOpen,
  kByLatency,  // As the benchmark does.
};

struct Scenario {
  uint64_t seed = 1;
  Environment environment = kBusyTunnelledMachines;

  uint32_t shard_count = 0;  // Each has three replicas.
  uint32_t node_count = 0;
  size_t node_core_count = 6;
  ScanCosts scan_costs;
  bool has_fence = true;
  bool has_floors = false;  // Gateways read the floors, and scans fence only below them.

  size_t gateway_count = 2;
  size_t gateway_core_count = 8;
  size_t gateway_thread_count = 4;
  SearchOptions search;
  // Of the first gateways, instead of random ones. See Environment::contention_sigma.
  std::vector<double> gateway_contentions;

  size_t client_count = 1;
  Balancing balancing = Balancing::kFewestOpen;
  bool has_client_hedges = false;  // With kByLatency. See HedgePolicy.
  Traffic traffic;
  Seconds warm_up = 1s;
  double initial_rate_share =
      1;  // The rate of searches rises from this share in the first half of the warm-up.
  Seconds duration = 10s;

  std::vector<Fault> faults;  // They begin after a tenth of the duration.
  uint32_t drifted_shard_count = 30;
  Seconds repair_cost = 35s;  // For each replica.
  // If it is not zero, each replica notices its drift within this time, and gateways learn of that by their
  // heartbeats.
  Seconds drift_spread{};
};

// Returns the predefined clusters by name.
const std::map<std::string, Scenario>& get_scenarios();

}  // namespace driftless::latency
