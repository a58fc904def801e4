// The code of src/search under faults. Large clusters run too briefly for a meaningful p99, so their tests
// bound the median; docs/internals/latency-simulator.md has full runs.
#include <gtest/gtest.h>

#include "latency_simulator/run.h"

namespace driftless::latency {
namespace {

constexpr double kObjectiveMs = 50;

Scenario create_scenario(const std::string& name, double searches_per_s, Seconds duration,
                         std::vector<Fault> faults = {}) {
  Scenario scenario = get_scenarios().at(name);
  scenario.environment = kTunnelledMachines;
  scenario.traffic.searches_per_s = searches_per_s;
  scenario.warm_up = std::min<Seconds>(duration / 4, 500ms);
  scenario.duration = duration;
  scenario.faults = std::move(faults);
  return scenario;
}

TEST(LatencySimulator, replays_identically_from_its_seed) {
  Scenario scenario = create_scenario("width", 2000, 80ms, {Fault::kLostNode});
  const Recorder first = run_scenario(scenario);
  EXPECT_EQ(run_scenario(scenario).latencies, first.latencies);
  ++scenario.seed;
  EXPECT_NE(run_scenario(scenario).latencies, first.latencies);
}

TEST(LatencySimulator, rejects_an_answer_with_a_missing_hit_or_text) {
  Random random(1);
  const Corpus corpus(2);
  const QueryPointer query = corpus.draw_query(random, {}, 0);
  SearchAnswer answer{.hits = corpus.find_hits(*query, {{ShardId{0}}}, {query->k}),
                      .excluded = {{ShardId{1}}}};
  EXPECT_FALSE(Corpus::is_exact(*query, answer));
  for (SearchHit& hit : answer.hits) {
    hit.text = SharedText("text");
  }
  EXPECT_TRUE(Corpus::is_exact(*query, answer));
  answer.excluded.clear();
  EXPECT_FALSE(Corpus::is_exact(*query, answer));
}

using SliceFault = testing::TestWithParam<Fault>;

TEST_P(SliceFault, leaves_every_answer_full_and_within_the_objective) {
  const Recorder result = run_scenario(create_scenario("slice", 2500, 10s, {GetParam()}));
  EXPECT_EQ(result.get_share(Outcome::kFull), 1) << result.format_summary();
  EXPECT_LE(result.get_p99_ms(), kObjectiveMs);
}

INSTANTIATE_TEST_SUITE_P(OneNode, SliceFault,
                         testing::Values(Fault::kWriteBurst, Fault::kLostNode, Fault::kCutOffNode,
                                         Fault::kSlowNode));

TEST(Slice, refuses_overload_early_and_excludes_no_shard) {
  Scenario scenario = create_scenario("slice", 12000, 2s);
  scenario.gateway_count = 6;
  const Recorder result = run_scenario(scenario);
  SCOPED_TRACE(result.format_summary());
  EXPECT_GT(result.get_share(Outcome::kRefused), 0.25);
  EXPECT_GT(result.get_share(Outcome::kFull), 0.25);
  EXPECT_DOUBLE_EQ(result.get_share(Outcome::kFull) + result.get_share(Outcome::kRefused), 1);
  EXPECT_LE(result.get_p99_ms(), 2 * kObjectiveMs);
}

TEST(Width, loses_only_the_open_searches_of_a_lost_gateway) {
  const Recorder result =
      run_scenario(create_scenario("width", 6000, 600ms, {Fault::kLostGateway, Fault::kLostNode}));
  SCOPED_TRACE(result.format_summary());
  EXPECT_GE(result.get_share(Outcome::kFull), 0.99);
  EXPECT_DOUBLE_EQ(result.get_share(Outcome::kFull) + result.get_share(Outcome::kRefused), 1);
  EXPECT_LE(result.get_p50_ms(), kObjectiveMs);
}

TEST(NarrowFleet, answers_in_full_through_one_tier_with_a_lost_and_a_cut_off_node) {
  for (const Fault fault : {Fault::kLostNode, Fault::kCutOffNode}) {
    const Recorder result = run_scenario(create_scenario("narrow-fleet", 6000, 500ms, {fault}));
    EXPECT_EQ(result.get_share(Outcome::kFull), 1) << result.format_summary();
    EXPECT_LE(result.get_p50_ms(), kObjectiveMs / 2);
  }
}

TEST(NarrowFleet, repeats_few_requests_while_the_floors_rise_after_the_loss_of_a_zone) {
  Scenario scenario = create_scenario("narrow-fleet", 1500, 2500ms, {Fault::kLostZone});
  scenario.has_floors = true;
  const Recorder result = run_scenario(scenario);
  SCOPED_TRACE(result.format_summary());
  EXPECT_EQ(result.get_share(Outcome::kFull), 1);
  EXPECT_LE(result.get_p99_ms(), kObjectiveMs);
  EXPECT_FALSE(result.stage_latencies.at("fence").empty());
  EXPECT_LE(result.retried_unit_count, result.first_unit_count / 20);
}

TEST(NarrowFleet, refuses_nothing_on_hosts_that_delay_each_wakeup) {
  Scenario scenario = get_scenarios().at("oversubscribed");
  scenario.environment.mean_core_wakeup_delay = 1300us;
  scenario.balancing = Balancing::kFewestOpen;
  scenario.duration = 1500ms;
  const Recorder result = run_scenario(scenario);
  EXPECT_EQ(result.get_share(Outcome::kFull), 1) << result.format_summary();
}

TEST(Fleet, storm_of_30_shards_excludes_only_those_and_refuses_nothing) {
  Scenario scenario = create_scenario("fleet", 3000, 600ms, {Fault::kStorm});
  scenario.node_count = 400;
  scenario.node_core_count = 8;
  scenario.gateway_count = 32;
  scenario.repair_cost = 700ms;
  const Recorder result = run_scenario(scenario);
  SCOPED_TRACE(result.format_summary());
  EXPECT_NEAR(result.get_share(Outcome::kPartial), 0.5, 0.1);
  EXPECT_DOUBLE_EQ(result.get_share(Outcome::kFull) + result.get_share(Outcome::kPartial), 1);
  EXPECT_LE(result.get_p50_ms(), kObjectiveMs);
}

}  // namespace
}  // namespace driftless::latency
