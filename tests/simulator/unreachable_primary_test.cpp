// The gateways lose their links to some nodes, while nodes and controllers restart.
#include <random>

#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class UnreachablePrimary : public Scenario, public testing::WithParamInterface<uint64_t> {};

TEST_P(UnreachablePrimary, is_replaced_without_losing_a_write) {
  start_cluster({.seed = GetParam(), .has_coordinator = true});
  std::mt19937_64 generator(GetParam());
  std::vector<std::string> request_ids;
  for (int round = 0; round < 5; ++round) {
    const std::string primary = get_configuration().primary();
    cluster->get_control_plane().set_unreachable_nodes({primary});
    cluster->run_for(milliseconds(generator() % 4000));
    start_write(primary, fmt::format("pending-{}", round));
    restart_node(cluster->get_node_names()[generator() % 3]);
    if (generator() % 2 == 0) {
      cluster->get_control_plane().restart_controller(0);
    }
    cluster->run_for(seconds(15));
    const uint64_t epoch = get_configuration().epoch();
    cluster->run_for(seconds(30));
    ASSERT_EQ(get_configuration().epoch(), epoch);
    ASSERT_NE(get_configuration().primary(), primary);
    ASSERT_TRUE(write_to_primary(request_ids.emplace_back(fmt::format("write-{}", round))));
  }
  cluster->get_control_plane().set_unreachable_nodes({});
  expect_recovery_with(request_ids);
}

TEST_P(UnreachablePrimary, leaves_no_pending_condition_of_the_shard) {
  start_cluster(
      {.seed = GetParam(), .has_coordinator = true, .optional_faults = {.has_suspended_repairs = true}});
  std::mt19937_64 generator(GetParam());
  const std::string primary = get_configuration().primary();
  cluster->get_control_plane().set_unreachable_nodes({primary});
  cluster->run_for(milliseconds(generator() % 4000));
  restart_node(cluster->get_node_names()[generator() % 3]);
  if (generator() % 2 == 0) {
    cluster->get_control_plane().restart_controller(0);
  }
  cluster->run_for(seconds(15));
  ASSERT_NE(get_configuration().primary(), primary);
  // A shard's condition precedes this one, which remains because simulated members confirm no view.
  EXPECT_EQ(cluster->get_control_plane().find_pending_condition(), "a has not confirmed the current state");
  cluster->get_control_plane().set_unreachable_nodes({});
  expect_recovery_with({"initial"});
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnreachablePrimary, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace driftless::simulator
