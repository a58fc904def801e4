#include "latency_simulator/released/measured_runs.h"

namespace driftless::latency {
namespace {

// From the release's index benchmark on 5 million passages.
constexpr ScanCosts kReleasedScanCosts{.pass = 24ms,
                                       .pass_share_of_one_query = 0.44,
                                       .query = 560us,
                                       .far_pass = 27ms,
                                       .far_query = 1800us,
                                       .cost_sigma = 0.5,
                                       .k_exponent = 0.2,
                                       .sector_count = 8};

Scenario create_cluster(uint32_t shard_count, uint32_t node_count, size_t node_core_count) {
  return {.design = Design::kReleased,
          .shard_count = shard_count,
          .node_count = node_count,
          .node_core_count = node_core_count,
          .scan_costs = kReleasedScanCosts,
          .traffic = {.far_share = 0.1, .large_k_share = 0}};
}

}  // namespace

std::vector<MeasuredRun> list_measured_runs() {
  std::vector<MeasuredRun> runs;
  const auto add_run = [&](std::string_view name, Scenario scenario, int rate, MeasuredRange p50,
                           MeasuredRange p99) {
    scenario.traffic.searches_per_s = rate;
    runs.push_back({fmt::format("{}_{}", name, rate), std::move(scenario),
                    p50.minimum_ms == 0 ? std::nullopt : std::optional(p50), p99});
  };

  const Scenario slice = create_cluster(12, 12, 8);
  add_run("slice", slice, 500, {28}, {53});
  add_run("slice", slice, 1000, {34}, {59});
  add_run("slice", slice, 2000, {41}, {67});
  add_run("slice", slice, 4000, {55}, {88});
  add_run("slice", slice, 6000, {83}, {137});

  Scenario depth = create_cluster(4, 12, 4);
  depth.gateway_count = depth.gateway_core_count = 4;
  depth.search.tick = 6ms;
  add_run("depth_off_topic", depth, 2000, {}, {42});
  add_run("depth_off_topic", depth, 4000, {}, {49});
  add_run("depth_off_topic", depth, 6000, {}, {63});
  depth.traffic.far_share = 0;
  add_run("depth", depth, 1000, {21}, {34});
  add_run("depth", depth, 2000, {24}, {37});
  add_run("depth", depth, 4000, {27}, {41});
  add_run("depth", depth, 6000, {29, 31}, {43, 46});
  add_run("depth", depth, 8000, {33}, {48});
  add_run("depth", depth, 10000, {39}, {59});
  depth.search.tick.reset();
  add_run("depth_default_tick", depth, 6000, {}, {51, 54});

  Scenario width = create_cluster(400, 400, 1);
  width.scan_costs = get_exhaustive_scan_costs(100'000);
  width.gateway_count = 16;
  width.gateway_core_count = 2;
  width.gateway_thread_count = 1;
  width.dedicated_aggregator_count = width.search.aggregation.max_aggregator_count = 10;
  width.search.aggregation.nodes_per_slice = 40;
  add_run("width", width, 1000, {38, 50}, {67, 76});
  add_run("width", width, 2000, {48, 54}, {84, 91});
  add_run("width", width, 4000, {72}, {136, 167});
  add_run("width", width, 6000, {77, 120}, {132, 615});

  Scenario one_machine = create_cluster(400, 12, 2);
  one_machine.environment = kLoopback;
  one_machine.scan_costs = get_exhaustive_scan_costs(5000);
  add_run("one_machine", one_machine, 6000, {15, 17}, {22, 25});

  Scenario one_shard = create_cluster(1, 3, 4);
  one_shard.environment = kLoopback;
  one_shard.traffic.far_share = 0;
  add_run("one_shard", one_shard, 6000, {16, 18}, {25, 30});
  one_shard.traffic.writes_per_s = 875;
  add_run("one_shard_burst", one_shard, 6000, {26, 31}, {43, 54});
  return runs;
}

}  // namespace driftless::latency
