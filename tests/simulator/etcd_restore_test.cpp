// Restores of etcd together with nodes that have never held the shard, or have forgotten it.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

class EtcdRestore : public Scenario {
 protected:
  void expect_no_service_with(const NodeList& nodes, const std::function<void()>& restore_etcd) {
    for (const auto& node : cluster->get_node_names()) {
      get_node(node).kill_process();
    }
    restore_etcd();
    for (const auto& node : nodes) {
      get_node(node).start_process();
    }
    cluster->run_for(seconds(15));
    for (const auto& node : nodes) {
      EXPECT_FALSE(is_serving(node)) << node;
    }
  }
};

TEST_F(EtcdRestore, empty_node_and_outdated_node_are_no_majority) {
  start_cluster({.has_coordinator = true});
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  get_node("c").kill_process();
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary("x"));
  cluster->replace_disk("b", {});
  expect_no_service_with({"b", "c"}, restore_etcd);
  expect_recovery_with({"x"});
}

TEST_F(EtcdRestore, revived_declaration_does_not_replace_a_report) {
  start_cluster({.has_coordinator = true});
  get_node("a").kill_process();
  evict_all_but({"b", "c"});
  cluster->declare_lost("a");
  cluster->run_for(seconds(4));  // The next tenure confirms the configuration.
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  get_node("b").kill_process();
  cluster->replace_disk("a", {});
  get_node("a").start_process();
  wait_for_serving_nodes({"a", "c"});
  cluster->run_for(seconds(1));
  ASSERT_TRUE(write_to_primary("x"));
  cluster->replace_disk("c", {});
  expect_no_service_with({"b", "c"}, restore_etcd);
  expect_recovery_with({"x"});
}

TEST_F(EtcdRestore, node_that_was_declared_lost_keeps_the_writes_that_a_running_survivor_lacks) {
  start_cluster({.has_coordinator = true, .replica = {.min_retained_bytes = 0}});
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  const Checker common_history = cluster->get_checker();
  cluster->isolate_nodes({"c"});
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to_primary("x"));
  restore_etcd();
  for (const auto& node : {"a", "b"}) {
    get_node(node).kill_process();
    cluster->declare_lost(node);
  }
  cluster->get_checker() = common_history;
  cluster->get_network().restore_links();
  wait_for_serving_nodes({"c"});
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(commit_cluster_entry("c", std::to_string(index)));
  }
  get_node("a").start_process();
  cluster->run_for(seconds(8));
  EXPECT_TRUE(get_image("a").applied.requests.contains("x"));
}

TEST_F(EtcdRestore, lost_epoch_of_a_later_clock_does_not_make_its_log_the_newest) {
  start_cluster({.has_coordinator = true});
  ControlPlane& control_plane = cluster->get_control_plane();
  const auto restore_etcd = control_plane.save_etcd_snapshot();
  // Only "a" learns of an epoch that has jumped to the clock, and logs its no-op.
  control_plane.set_clock(seconds(1000));
  get_node("c").kill_process();
  cut_links_between("a", {"b"});
  control_plane.restart_controller(0);
  wait_until([&] { return get_configuration().epoch() > 1000; });
  const uint64_t lost_epoch = get_configuration().epoch();
  get_node("b").kill_process();
  cluster->run_for(milliseconds(300));
  get_node("a").kill_process();
  ASSERT_EQ(get_image("a").entries.back()->epoch(), lost_epoch);

  restore_etcd();
  control_plane.set_clock({});
  get_node("b").start_process();
  get_node("c").start_process();
  wait_for_serving_nodes({"b", "c"});
  ASSERT_LT(get_configuration().epoch(), lost_epoch);
  ASSERT_TRUE(write_to_primary("x"));
  expect_recovery_with({"initial", "x"});
}

TEST_F(EtcdRestore, shard_is_not_placed_again_on_nodes_that_never_hosted_it) {
  cluster = std::make_unique<Cluster>(
      ClusterOptions{.node_count = 6, .has_coordinator = true, .initial_node_count = 3});
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  wait_until_settled();
  ASSERT_TRUE(write_to_primary("x"));
  cluster->run_for(seconds(1));
  NodeList spare_nodes = cluster->get_node_names();
  std::erase_if(spare_nodes, [&](const auto& node) { return is_serving(node); });
  expect_no_service_with(spare_nodes, restore_etcd);
  expect_recovery_with({"x"});
}

}  // namespace
}  // namespace driftless::simulator
