// Executions modelled on published bugs of Elasticsearch and Kafka, which also use in-sync sets.
#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

using KnownBug = Scenario;

TEST_F(KnownBug, stale_copy_is_not_promoted) {
  start_cluster();
  get_node("c").cut_power();
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to("a", "x"));
  get_node("a").cut_power();
  cluster->replace_disk("b", {});
  get_node("b").start_process();
  get_node("c").start_process();
  cluster->run_for(seconds(10));

  for (const auto& node : {"b", "c"}) {
    EXPECT_FALSE(write_to(node, "y")) << node;
    EXPECT_FALSE(read_from(node)) << node;
  }
  expect_recovery_with({"x"});
}

TEST_F(KnownBug, reordered_or_retried_put_does_not_follow_its_delete) {
  start_cluster();
  cluster->get_network().set_conditions({.max_delay = milliseconds(20), .duplication_percent = 50});
  get_node("a").submit_write("put", [](bool) {});
  ASSERT_TRUE(write_to("a", "delete"));
  get_node("a").cut_power();
  evict_all_but({"b", "c"}, "put");
  ASSERT_TRUE(write_to("b", "put"));

  for (const auto& node : {"b", "c"}) {
    ASSERT_TRUE(read_from(node));
    const AppliedState& state = get_image(node).applied;
    EXPECT_EQ(state.requests.at("put").result(), "2");
    EXPECT_EQ(state.requests.at("delete").result(), "3");
    EXPECT_EQ(state.version, 3);
  }
}

// KIP-101.
TEST_F(KnownBug, restart_does_not_truncate_to_lagging_commit_position) {
  start_cluster();
  const LogPosition position = get_image("a").get_last_position() + 1;
  get_node("a").submit_write("x", [](bool) {});
  wait_until([&] { return get_node("b").get_disk().get_durable_image().get_last_position() == position; });
  cluster->get_network().cut_link("a", "b");
  wait_until([&] { return get_image("a").applied.requests.contains("x"); });
  ASSERT_LT(get_image("b").applied.point.position, position);

  get_node("a").cut_power();
  restart_node("b");
  cluster->replace_disk("c", {});
  cluster->declare_lost("c");  // Otherwise the shard waits for "a".
  get_node("c").start_process();
  wait_for_serving_nodes({"b", "c"});
  expect_recovery_with({"x"});
}

// KIP-279.
TEST_F(KnownBug, rapid_failovers_leave_no_divergent_logs) {
  start_cluster();
  cut_links_between("a", {"b", "c"});
  cut_links_between("b", {"c"});
  // Each node in turn becomes the primary, and logs writes that reach no one.
  for (int round = 0; round < 7; ++round) {
    const std::string primary = get_configuration().primary();
    wait_until([&] { return get_node(primary).get_replica()->get_status().is_primary; });
    start_write(primary, std::to_string(round));
    wait_until([&] { return get_configuration().primary() != primary; });
  }
  expect_recovery_with({"initial"});

  EXPECT_GE(cluster->get_statistics().truncation_count, 2);
  for (const auto& node : {"b", "c"}) {
    EXPECT_EQ(get_image(node).applied.history_hash, get_image("a").applied.history_hash) << node;
  }
}

// KIP-903.
TEST_F(KnownBug, delayed_admission_does_not_admit_emptied_replica) {
  start_cluster();
  get_node("c").cut_power();
  evict_all_but({"a", "b"});
  get_node("c").start_process();
  wait_until([&] { return find_member(get_configuration().activated().members(), "c")->is_in_sync(); });

  // The admission reaches the node only after it has lost its disk.
  const proto::ShardConfiguration admission = get_configuration();
  cluster->replace_disk("c", {});
  get_node("c").start_process();
  get_node("c").receive_configuration(admission);
  EXPECT_FALSE(is_serving("c"));
  EXPECT_FALSE(read_from("c"));
  expect_recovery_with({"initial"});
}

// KIP-966.
TEST_F(KnownBug, last_replica_standing_neither_commits_nor_truncates_others) {
  start_cluster();
  const DiskImage old_image = get_node("a").get_disk().get_durable_image();
  get_node("c").cut_power();
  evict_all_but({"a", "b"});
  ASSERT_TRUE(write_to("a", "x"));
  get_node("b").cut_power();
  EXPECT_FALSE(write_to("a", "y", seconds(10)));
  EXPECT_EQ(list_serving_nodes(get_configuration()), (NodeList{"a", "b"}));

  cluster->replace_disk("a", old_image);
  get_node("a").start_process();
  cluster->run_for(seconds(5));
  EXPECT_FALSE(read_from("a"));
  expect_recovery_with({"x"});
}

}  // namespace
}  // namespace driftless::simulator
