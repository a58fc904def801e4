// Executions that break simpler versions of the protocol.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

using Counterexample = Scenario;

TEST_F(Counterexample, restarted_replica_does_not_catch_up_from_isolated_former_primary) {
  start_cluster();
  const proto::ShardConfiguration old_configuration = get_configuration();
  cluster->isolate_nodes({"a"});
  evict_all_but({"b", "c"});
  ASSERT_TRUE(write_to("b", "x"));

  cluster->replace_disk("c", {});
  cluster->get_network().restore_links();
  cluster->isolate_nodes({"a", "c"});
  get_node("c").start_process();
  get_node("c").receive_configuration(old_configuration);

  EXPECT_TRUE(is_serving("a"));
  EXPECT_FALSE(write_to("a", "y", seconds(3)));
  EXPECT_FALSE(read_from("a"));
  EXPECT_FALSE(read_from("c"));
  EXPECT_EQ(get_image("c").get_last_position(), LogPosition{});
  expect_recovery_with({"x"});
}

TEST_F(Counterexample, membership_does_not_change_twice_behind_isolated_old_majority) {
  start_cluster({.node_count = 5});
  cluster->set_desired_nodes({"c", "d", "e"});
  // The first change is recorded in etcd, but "a" and "b" never learn of it.
  wait_until([&] {
    return get_configuration().activated().members_size() == 5 &&
           compute_majority(get_configuration().activated().members()) == 3;
  });
  for (const auto& node : {"a", "b"}) {
    get_node(node).pause_process();
  }
  cluster->isolate_nodes({"a", "b"});
  cluster->run_for(seconds(10));

  EXPECT_EQ(compute_majority(get_configuration().activated().members()), 3);
  for (const auto& node : {"c", "d", "e"}) {
    EXPECT_FALSE(write_to(node, "x")) << node;
  }
  for (const auto& node : {"a", "b"}) {
    get_node(node).resume_process();
    // As if they had only been cut off. A majority that was paused waits for a controller.
    get_node(node).record_current_view(cluster->get_scheduler().get_time());
  }
  // The old majority may serve, since nothing has been applied without it.
  EXPECT_TRUE(read_from("a"));
  expect_recovery_with({"initial"});
}

TEST_F(Counterexample, figure_8_with_rolled_back_disk_keeps_committed_entry) {
  start_cluster();
  // "a" logs x alone. "b" then logs a longer branch alone, in a later epoch.
  cut_links_between("a", {"b", "c"});
  cut_links_between("b", {"c"});
  start_write("a", "x");
  get_node("a").cut_power();
  wait_until([&] { return get_node("b").get_replica()->get_status().is_primary; });
  start_write("b", "y");
  start_write("b", "z");
  const DiskImage branch = get_node("b").get_disk().get_durable_image();
  get_node("b").cut_power();

  // x, an entry of the old epoch, is committed without any further write.
  cluster->get_network().restore_links();
  restart_node("c");
  get_node("a").start_process();
  wait_for_serving_nodes({"a", "c"});
  get_node("b").start_process();
  wait_until_settled();
  ASSERT_TRUE(read_from("c"));
  ASSERT_TRUE(get_image("c").applied.requests.contains("x"));

  get_node("a").cut_power();
  cluster->replace_disk("b", branch);
  cluster->declare_lost("b");  // Otherwise the shard waits for "a".
  get_node("b").start_process();
  restart_node("c");
  wait_for_serving_nodes({"b", "c"});
  expect_recovery_with({"x"});
  EXPECT_FALSE(get_image("b").applied.requests.contains("y"));
}

TEST_F(Counterexample, two_replicas_restart_while_third_stays_dead) {
  start_cluster();
  get_node("a").cut_power();
  // The controller plans an epoch around "b" and "c" in turn, unaware that "a" is dead.
  restart_node("b");
  cluster->run_for(milliseconds(300));
  restart_node("c");
  wait_for_serving_nodes({"b", "c"});
  EXPECT_TRUE(write_to_primary("x"));
  EXPECT_TRUE(read_from("c"));
  expect_recovery_with({"initial", "x"});
}

TEST_F(Counterexample, paused_secondary_with_pending_write_blocks_no_read) {
  start_cluster();
  get_node("c").pause_process();
  start_write("a", "x");
  EXPECT_TRUE(read_from("a", milliseconds(5)));
  EXPECT_TRUE(read_from("b", milliseconds(5)));
  EXPECT_FALSE(get_image("a").applied.requests.contains("x"));
  expect_recovery_with({"x"});
}

TEST_F(Counterexample, fence_fails_over_to_the_other_peer_when_its_first_is_paused) {
  start_cluster();
  EXPECT_TRUE(read_from("a", milliseconds(5), ReadKind::kScan));
  get_node("b").pause_process();
  EXPECT_TRUE(read_from("a", 3 * kReplicaTimerInterval, ReadKind::kScan));
  EXPECT_TRUE(read_from("a", milliseconds(5), ReadKind::kScan));
}

TEST_F(Counterexample, paused_primary_with_pending_write_blocks_no_read) {
  start_cluster();
  const LogPosition position = get_image("b").get_last_position();
  get_node("a").submit_write("x", [](bool) {});
  wait_until([&] { return get_image("b").get_last_position() > position; });
  get_node("a").pause_process();
  EXPECT_TRUE(read_from("b", milliseconds(5)));
  EXPECT_TRUE(read_from("c", milliseconds(5)));
  expect_recovery_with({"x"});
}

TEST_F(Counterexample, epoch_acknowledges_nothing_until_its_activation_is_recorded) {
  start_cluster();
  get_node("c").pause_process();
  wait_until([&] { return !is_activated(get_node("a").get_replica()->get_configuration()); });
  cluster->cut_controller_links("a");
  cluster->cut_controller_links("b");
  ASSERT_FALSE(is_activated(get_configuration()));
  // If x were acknowledged on "a" and "b", a recovery from an emptied "b" and from "c" would lose it.
  EXPECT_FALSE(write_to("a", "x"));
  EXPECT_TRUE(read_from("b"));
  expect_recovery_with({"initial"});
}

TEST_F(Counterexample, stale_configuration_does_not_delete_readmitted_replica) {
  start_cluster({.node_count = 4});
  cluster->set_desired_nodes({"a", "b", "d"});
  wait_until_settled();
  const proto::ShardConfiguration old_configuration = get_configuration();
  cluster->set_desired_nodes({"a", "b", "c"});
  wait_until_settled();
  restart_node("c");
  get_node("c").receive_configuration(old_configuration);
  cluster->run_for(milliseconds(1));
  EXPECT_GT(get_image("c").get_last_position(), LogPosition{});
  expect_recovery_with({"initial"});
}

TEST_F(Counterexample, slow_disk_in_last_majority_delays_writes_without_stopping_them) {
  start_cluster();
  get_node("c").cut_power();
  evict_all_but({"a", "b"});
  const Epoch epoch{get_configuration().epoch()};
  get_node("a").set_max_disk_delay(seconds(8));
  for (const auto& request_id : {"x", "y", "z"}) {
    EXPECT_TRUE(write_to("a", request_id, seconds(15)));
  }
  EXPECT_EQ(Epoch{get_configuration().epoch()}, epoch);
}

TEST_F(Counterexample, move_survives_an_immediate_power_loss_and_restore_of_etcd) {
  start_cluster({.node_count = 4, .has_coordinator = true});
  cluster->run_for(seconds(1));
  const auto restore_etcd = cluster->get_control_plane().save_etcd_snapshot();
  cluster->set_desired_nodes({"d", "b", "c"});
  wait_until([&] { return get_configuration().primary() == "d"; });
  cut_links_between("d", {"a", "b", "c"});
  cluster->run_for(milliseconds(4));
  for (const auto& name : cluster->get_node_names()) {
    get_node(name).cut_power();
  }
  restore_etcd();
  expect_recovery_with({"initial"});
}

}  // namespace
}  // namespace driftless::simulator
