// Nodes that keep damaged or moved data, while nodes and controllers restart.
#include "controller/planning/node_removal.h"
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class DamagedStorage : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  void start_nodes(size_t node_count) {
    start_cluster({.seed = GetParam(), .node_count = node_count, .has_coordinator = true});
  }

  ControlPlane& get_control_plane() { return cluster->get_control_plane(); }

  const ClusterModel& wait_for_model() {
    wait_until([&] { return get_control_plane().find_active_model() != nullptr; });
    return *get_control_plane().find_active_model();
  }

  // The next controller has no report of "c".
  void move_shard_off_dead_node() {
    start_nodes(4);
    get_node("c").cut_power();
    wait_until([&] { return list_hosting_nodes(get_configuration()) == NodeList{"a", "b", "d"}; });
    cluster->run_for(cluster->get_random().draw_duration(seconds(2)));
    get_control_plane().restart_controller(0);
    cluster->run_for(seconds(5));
  }

  // Requires throughout duration that at most one live node has a rebuild grant. Returns the last holders.
  NodeList watch_rebuild_grants(SimulatedTime duration) {
    NodeList holders;
    for (SimulatedTime time{}; time < duration; time += milliseconds(10)) {
      cluster->run_for(milliseconds(10));
      holders.clear();
      for (const auto& [name, state] : wait_for_model().members) {
        if (state.has_rebuild_grant && state.member.is_alive()) {
          holders.push_back(name);
        }
      }
      require(holders.size() <= 1, "too many rebuild grants: {}", holders.size());
    }
    return holders;
  }
};

TEST_P(DamagedStorage, power_loss_under_writes_leaves_no_forked_published_point) {
  start_nodes(3);
  for (int round = 0; round < 5; ++round) {
    get_node(get_configuration().primary()).submit_write(fmt::format("write-{}", round), [](bool) {});
    cluster->run_for(cluster->get_random().draw_duration(milliseconds(10)));
    get_node("c").cut_power();
    restart_node("a");
    restart_node("b");
    wait_for_serving_nodes({"a", "b"});
    EXPECT_FALSE(is_forked(get_configuration(), get_image("c").published));
    cluster->damage_store("c");
    expect_recovery_with({"initial"});
  }
}

TEST_P(DamagedStorage, new_controller_sends_the_assignment_of_a_quarantined_shard_that_has_moved) {
  move_shard_off_dead_node();
  const auto has_assignment = [&] {
    return wait_for_model().members.at("c").assignment_versions.contains(ShardId{0});
  };
  cluster->replace_disk("c", {});
  get_node("c").start_process();
  cluster->run_for(seconds(2));
  ASSERT_FALSE(has_assignment());
  get_control_plane().set_report_editor(
      [](const std::string& node, const auto& /*spaces*/, proto::MemberReport& report) {
        if (node == "c") {
          report.add_quarantined_shards(0);
        }
      });
  cluster->run_for(seconds(2));
  EXPECT_TRUE(has_assignment());
  expect_recovery_with({"initial"});
}

TEST_P(DamagedStorage, node_is_needed_until_it_has_listed_no_stored_replica) {
  move_shard_off_dead_node();
  EXPECT_FALSE(plan_node_removal(wait_for_model(), "c"));
  const auto count_replicas = [&](bool is_opening_database, uint32_t stored_replica_count) {
    get_control_plane().set_report_editor(
        [=](const std::string& node, const auto& /*spaces*/, proto::MemberReport& report) {
          if (node == "c") {
            report.set_is_opening_database(is_opening_database);
            report.set_stored_replica_count(stored_replica_count);
          }
        });
    restart_node("c");
    cluster->run_for(seconds(2));
    return count_hosted_replicas(wait_for_model())["c"];
  };
  EXPECT_EQ(count_replicas(false, 1), 1);
  EXPECT_EQ(count_replicas(true, 0), 1);
  EXPECT_EQ(count_replicas(false, 0), 0);
}

TEST_P(DamagedStorage, rebuild_grant_has_one_holder_and_ends_with_the_failure_of_another_node) {
  start_cluster(
      {.seed = GetParam(), .has_coordinator = true, .optional_faults = {.has_suspended_repairs = true}});
  get_control_plane().set_report_editor(
      [](const std::string& /*node*/, const auto& /*spaces*/, proto::MemberReport& report) {
        report.set_has_suspect_tables(true);
      });
  for (int round = 0; round < 3; ++round) {
    const NodeList holders = watch_rebuild_grants(seconds(10));
    ASSERT_EQ(holders.size(), 1);
    NodeList other_nodes = cluster->get_node_names();
    std::erase(other_nodes, holders.front());
    get_node(cluster->get_random().draw_element(other_nodes)).cut_power();
    if (cluster->get_random().draw_percent(50)) {
      get_control_plane().restart_controller(0);
    }
    EXPECT_EQ(watch_rebuild_grants(seconds(3)), NodeList{});
    expect_recovery_with({"initial"});
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedStorage, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace driftless::simulator
