// A majority of the shard, which is half of all nodes, loses its links to the controller.
#include "simulator/random_run.h"
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class RelayedHeartbeats : public Scenario, public testing::WithParamInterface<uint64_t> {};

TEST_P(RelayedHeartbeats, let_the_shard_survive_the_failure_of_any_node) {
  start_cluster({.seed = GetParam(),
                 .node_count = 4,
                 .has_coordinator = true,
                 .optional_faults = {.has_relayed_heartbeats = true}});
  cluster->cut_controller_links("a");
  cluster->cut_controller_links("b");
  std::vector<std::string> request_ids;
  for (const std::string& name : cluster->get_node_names()) {
    cluster->run_for(cluster->get_random().draw_duration(seconds(6)));
    start_write(get_configuration().primary(), "pending-" + name);
    get_node(name).cut_power();
    cluster->run_for(seconds(20));
    const uint64_t epoch = get_configuration().epoch();
    cluster->run_for(seconds(20));
    ASSERT_EQ(get_configuration().epoch(), epoch);
    ASSERT_TRUE(write_to_primary(request_ids.emplace_back("write-" + name)));
    get_node(name).start_process();
    cluster->run_for(seconds(10));
  }
  expect_recovery_with(request_ids);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayedHeartbeats, testing::Range<uint64_t>(1, 21));

TEST(RandomRun, keeps_all_properties_when_heartbeats_are_relayed) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_EQ(run_seed(seed, 0, FaultSet::kLoseDisks, {.has_relayed_heartbeats = true}).violation, "")
        << "replay with: simulate -v --relay-heartbeats --seed " << seed;
  }
}

}  // namespace
}  // namespace driftless::simulator
