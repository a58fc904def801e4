#include "latency_simulator/scenario.h"

namespace driftless::latency {
namespace {

// Of 5 million passages: halfway between the index benchmark's results on quiet and on busy hosts.
constexpr ScanCosts kFullShardCosts{.pass = 12ms,
                                    .pass_share_of_one_query = 0.44,
                                    .query = 560us,
                                    .far_query = 1850us,
                                    .cost_sigma = 0.5,
                                    .k_exponent = 0.15,
                                    .radius_factor = 0.55,
                                    .sector_count = 8,
                                    .row_count = 5'000'000};

// On mixed traffic, filters and the first hits cost each query a time that does not depend on the rows.
ScanCosts get_small_shard_costs(double row_count) {
  ScanCosts costs = get_exhaustive_scan_costs(row_count);
  costs.far_query = costs.query += 12us;
  return costs;
}

Scenario create_fleet(uint32_t shard_count, uint32_t node_count, size_t gateway_count) {
  return {.shard_count = shard_count,
          .node_count = node_count,
          .scan_costs = kFullShardCosts,
          .gateway_count = gateway_count};
}

std::map<std::string, Scenario> create_scenarios() {
  Scenario width = create_fleet(400, 240, 12);
  width.node_core_count = 1;
  width.gateway_core_count = 4;
  width.scan_costs = get_small_shard_costs(10'000);
  Scenario slice = create_fleet(12, 12, 2);
  slice.drifted_shard_count = 4;
  Scenario dense_slice = create_fleet(20, 12, 2);
  dense_slice.drifted_shard_count = 2;
  Scenario small_slice = slice;
  small_slice.node_core_count = 2;
  small_slice.gateway_core_count = 4;
  small_slice.scan_costs = get_small_shard_costs(100'000);
  return {{"slice", slice},
          {"small-slice", small_slice},
          {"dense-slice", dense_slice},
          {"width", width},
          {"fleet", create_fleet(400, 400, 32)},
          {"dense-fleet", create_fleet(400, 240, 15)},
          {"tenfold-fleet", create_fleet(4000, 4000, 192)}};
}

}  // namespace

ScanCosts get_exhaustive_scan_costs(double row_count) {
  const Seconds query_cost = 0.43ns * row_count;
  return {.pass = 13ns * row_count, .query = query_cost, .far_query = query_cost};
}

const std::map<std::string, Scenario>& get_scenarios() {
  static const std::map<std::string, Scenario> scenarios = create_scenarios();
  return scenarios;
}

}  // namespace driftless::latency
