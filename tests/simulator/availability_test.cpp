// What clients see of failures and moves, in simulated time.
#include <tuple>

#include "simulator/scenario.h"

namespace driftless::simulator {
namespace {

enum class Failure : uint8_t { kKill, kPause, kPeerPartition };

void inject_failure(Cluster& cluster, const std::string& node, Failure failure) {
  if (failure == Failure::kKill) {
    cluster.get_node(node).kill_process();
  } else if (failure == Failure::kPause) {
    cluster.get_node(node).pause_process();
  } else {
    for (const auto& peer : cluster.get_node_names()) {
      cluster.get_network().cut_link(node, peer);
      cluster.get_network().cut_link(peer, node);
    }
  }
}

class SingleFailure : public Scenario,
                      public testing::WithParamInterface<std::tuple<size_t, std::string, Failure>> {};

TEST_P(SingleFailure, stops_no_read_and_writes_resume_within_three_seconds) {
  const auto& [replica_count, failed_node, failure] = GetParam();
  start_cluster({.node_count = replica_count, .replica_count = replica_count});
  get_node("a").submit_write("pending", [](bool) {});
  cluster->run_for(milliseconds(1));
  inject_failure(*cluster, failed_node, failure);

  const SimulatedTime end_time = cluster->get_scheduler().get_time() + seconds(3);
  const auto is_written = std::make_shared<bool>(false);
  while (!*is_written && cluster->get_scheduler().get_time() < end_time) {
    get_node(get_configuration().primary()).submit_write("x", [is_written](bool is_success) {
      *is_written = *is_written || is_success;
    });
    ASSERT_TRUE(read_from("c", milliseconds(10)));
  }
  EXPECT_TRUE(*is_written);
  expect_recovery_with({"x"});
}

INSTANTIATE_TEST_SUITE_P(PrimaryOrSecondary, SingleFailure,
                         testing::Combine(testing::Values(3, 5), testing::Values("a", "b"),
                                          testing::Values(Failure::kKill, Failure::kPause,
                                                          Failure::kPeerPartition)));

class FailureDuringRebuild : public Scenario,
                             public testing::WithParamInterface<std::tuple<std::string, Failure>> {};

TEST_P(FailureDuringRebuild, shard_serves_once_the_intact_replica_returns) {
  const auto& [failed_node, failure] = GetParam();
  start_cluster({.replica = {.min_retained_bytes = 0}});
  ASSERT_TRUE(write_to("a", "x"));
  cluster->replace_disk("c", {});
  evict_all_but({"a", "b"});
  get_node("c").set_min_snapshot_duration(seconds(600));
  get_node("c").start_process();
  wait_until([&] { return cluster->get_statistics().snapshot_count == 1; });

  inject_failure(*cluster, failed_node, failure);
  start_write(failed_node == "a" ? "b" : "a", "pending");
  cluster->run_for(seconds(4));
  cluster->get_network().restore_links();
  get_node(failed_node).resume_process();
  get_node(failed_node).start_process();
  cluster->run_for(seconds(3));
  EXPECT_TRUE(write_to_primary("y"));
  EXPECT_TRUE(read_from(failed_node));
}

INSTANTIATE_TEST_SUITE_P(PrimaryOrSecondary, FailureDuringRebuild,
                         testing::Combine(testing::Values("a", "b"),
                                          testing::Values(Failure::kKill, Failure::kPause,
                                                          Failure::kPeerPartition)));

class BlockedApply : public Scenario, public testing::WithParamInterface<std::string> {};

TEST_P(BlockedApply, replica_is_admitted_only_after_it_applies_again) {
  start_cluster();
  cluster->run_for(milliseconds(100));
  get_node(GetParam()).set_min_apply_delay(seconds(40));
  start_write("a", "blocked");
  cluster->run_for(seconds(8));
  const uint64_t epoch = get_configuration().epoch();
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(write_to_primary(std::to_string(index)));
    cluster->run_for(seconds(1));
  }
  EXPECT_EQ(get_configuration().epoch(), epoch);
  get_node(GetParam()).set_min_apply_delay({});
  expect_recovery_with({"0", "19"});
}

INSTANTIATE_TEST_SUITE_P(PrimaryOrSecondary, BlockedApply, testing::Values("a", "b"));

class ReplicaCount : public Scenario, public testing::WithParamInterface<size_t> {};

TEST_P(ReplicaCount, survives_power_loss_of_all_replicas) {
  start_cluster({.node_count = GetParam(), .replica_count = GetParam()});
  ASSERT_TRUE(write_to("a", "x"));
  for (const auto& name : cluster->get_node_names()) {
    get_node(name).cut_power();
  }
  expect_recovery_with({"initial", "x"});
}

TEST_P(ReplicaCount, moves_every_replica_by_snapshot_without_losing_writes) {
  const size_t replica_count = GetParam();
  start_cluster({.node_count = 2 * replica_count,
                 .replica_count = replica_count,
                 .replica = {.min_retained_bytes = 0}});
  ASSERT_TRUE(write_to("a", "x"));
  const NodeList& names = cluster->get_node_names();
  cluster->set_desired_nodes({names.begin() + static_cast<ptrdiff_t>(replica_count), names.end()});
  expect_recovery_with({"initial", "x"});
  cluster->run_for(seconds(1));
  EXPECT_EQ(get_node("a").get_replica(), nullptr);
  EXPECT_GE(cluster->get_statistics().snapshot_count, replica_count);
}

INSTANTIATE_TEST_SUITE_P(Supported, ReplicaCount, testing::Values(1, 2, 3, 5));

using Availability = Scenario;

TEST_F(Availability, serves_reads_and_writes_without_controller) {
  start_cluster();
  for (const auto& name : cluster->get_node_names()) {
    cluster->cut_controller_links(name);
  }
  cluster->run_for(seconds(30));
  EXPECT_TRUE(write_to("a", "x"));
  EXPECT_TRUE(read_from("b"));
}

TEST_F(Availability, rebuilds_dead_replica_on_another_node) {
  start_cluster({.node_count = 4});
  get_node("a").cut_power();
  cluster->set_desired_nodes({"d", "b", "c"});
  wait_until_settled();
  ASSERT_TRUE(read_from("d"));
  EXPECT_TRUE(get_image("d").applied.requests.contains("initial"));
}

TEST_F(Availability, catches_up_from_log_after_short_absence_and_trims_afterwards) {
  start_cluster({.replica = {.min_retained_bytes = 200}});
  get_node("c").cut_power();
  evict_all_but({"a", "b"});
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(write_to("a", std::to_string(index)));
  }
  expect_recovery_with({"0", "99"});
  EXPECT_EQ(cluster->get_statistics().snapshot_count, 0);
  for (const auto& name : cluster->get_node_names()) {
    EXPECT_LT(get_image(name).entries.size(), 10) << name;
  }
}

TEST_F(Availability, bounds_log_while_replica_is_dead) {
  start_cluster({.replica = {.min_retained_bytes = 200, .max_retained_bytes = 1000}});
  get_node("c").cut_power();
  cluster->run_for(seconds(4));
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(write_to("a", std::to_string(index)));
  }
  EXPECT_LT(get_image("a").entries.size(), 30);
  expect_recovery_with({"0", "299"});
  EXPECT_EQ(cluster->get_statistics().snapshot_count, 1);
}

TEST_F(Availability, refuses_writes_beyond_pending_limit) {
  start_cluster({.replica = {.max_pending_bytes = 1000}});
  get_node("c").pause_process();
  size_t refusal_count = 0;
  for (int index = 0; index < 100; ++index) {
    get_node("a").submit_write(std::to_string(index),
                               [&](bool is_success) { refusal_count += is_success ? 0 : 1; });
  }
  EXPECT_GT(refusal_count, 80);
  wait_until([&] { return get_image("a").applied.requests.size() == 101 - refusal_count; });
  expect_recovery_with({"0"});
}

TEST_F(Availability, primary_that_inherits_too_many_pending_bytes_evicts_its_predecessor) {
  start_cluster({.replica = {.max_pending_bytes = 1000}});
  get_node("a").set_sync_blocked(true);
  const std::string large_request(2000, 'x');
  start_write("a", large_request);
  wait_for_serving_nodes({"b", "c"});
  wait_until([&] { return get_image("c").applied.requests.contains(large_request); });
  cluster->run_for(milliseconds(100));
  EXPECT_TRUE(write_to_primary("y"));
}

TEST_F(Availability, move_awaits_a_searchable_replica_only_until_its_source_stalls) {
  start_cluster(
      {.node_count = 4, .has_coordinator = true, .optional_faults = {.has_suspended_repairs = true}});
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(write_to("a", std::to_string(index)));
  }
  cluster->set_desired_nodes({"a", "b", "d"});
  wait_until([&] { return get_node("d").get_replica() != nullptr; });
  get_node("d").set_min_sync_delay(milliseconds(300));  // Heartbeats report the drift before "d" joins.
  for (const auto& node : {"a", "b", "d"}) {
    get_node(node).set_repair_suspended(true);
    get_node(node).inject_drift(true);
  }
  cluster->run_for(seconds(5));
  ASSERT_EQ(list_serving_nodes(get_configuration()), (NodeList{"a", "b", "c", "d"}));
  EXPECT_TRUE(write_to("a", "x"));
  get_node("c").set_sync_blocked(true);
  EXPECT_TRUE(write_to("a", "y", seconds(3)));
}

TEST_F(Availability, proposal_window_fills_behind_paused_secondary_and_reopens_after_failover) {
  start_cluster({.replica = {.proposal_window_entry_count = 3}});
  cluster->run_for(milliseconds(10));
  const Replica& primary = *get_node("a").get_replica();
  get_node("c").pause_process();
  for (const auto& request_id : {"x", "y", "z"}) {
    EXPECT_FALSE(primary.is_proposal_window_full());
    start_write("a", request_id);
  }
  EXPECT_TRUE(primary.is_proposal_window_full());
  EXPECT_FALSE(get_node("b").get_replica()->is_proposal_window_full());
  wait_until([&] { return !primary.is_proposal_window_full(); });
  EXPECT_TRUE(get_image("b").applied.requests.contains("z"));
}

TEST_F(Availability, stays_unavailable_when_every_disk_is_lost) {
  start_cluster();
  for (const auto& name : cluster->get_node_names()) {
    cluster->replace_disk(name, {});
    get_node(name).start_process();
  }
  cluster->run_for(seconds(10));
  for (const auto& name : cluster->get_node_names()) {
    EXPECT_FALSE(read_from(name)) << name;
  }
}

}  // namespace
}  // namespace driftless::simulator
