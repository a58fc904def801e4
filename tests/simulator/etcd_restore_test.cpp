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
