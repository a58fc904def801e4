#include "controller/planning/replica_moves.h"

#include <gmock/gmock.h>

#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_removal.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::HasSubstr;
using testing::Pair;

std::map<std::string, size_t> count_replicas(const CoordinatorHarness& cluster) {
  return count_hosted_replicas(cluster.coordinator->get_model());
}

std::set<std::set<std::string>> list_replica_sets(const CoordinatorHarness& cluster) {
  std::set<std::set<std::string>> replica_sets;
  for (const ShardState& shard : cluster.coordinator->get_model().shards) {
    replica_sets.emplace(shard.record->desired_nodes().begin(), shard.record->desired_nodes().end());
  }
  return replica_sets;
}

// Runs until the cluster has settled, and checks the limits on moves after each step.
void run_until_settled(CoordinatorHarness& cluster) {
  for (int step = 0; step < 1000 && (step < 10 || !cluster.get_pending_condition().empty()); ++step) {
    cluster.run_for(CoordinatorHarness::kStep);
    std::map<std::string, size_t> incoming_counts;
    for (const ShardState& shard : cluster.coordinator->get_model().shards) {
      const auto nodes = shard.record ? list_incoming_nodes(*shard.record) : std::vector<std::string>();
      ASSERT_LE(nodes.size(), 1);
      for (const std::string& node : nodes) {
        ASSERT_LE(++incoming_counts[node], kMaxMovesPerNode);
      }
    }
  }
  ASSERT_EQ(cluster.get_pending_condition(), "");
}

TEST(ReplicaMovesTest, rebuilds_dead_node_after_timeout_and_restores_groups_when_it_returns) {
  CoordinatorHarness cluster(20, 3, 6, {.rebuild_timeout = 5s});
  run_until_settled(cluster);
  const auto initial_sets = list_replica_sets(cluster);
  cluster.members["node-0"].is_running = false;
  cluster.run_for(4s);
  EXPECT_EQ(count_replicas(cluster)["node-0"], 10);
  cluster.run_for(2s);
  run_until_settled(cluster);
  EXPECT_EQ(count_replicas(cluster)["node-0"], 0);

  cluster.start_member("node-0");
  run_until_settled(cluster);
  EXPECT_THAT(count_replicas(cluster), Each(Pair(testing::_, 10)));
  EXPECT_EQ(list_replica_sets(cluster), initial_sets);
}

TEST(ReplicaMovesTest, keeps_replica_set_without_majority_or_spare_node) {
  for (const auto& [replica_count, node_count] : {std::pair(1, 2), std::pair(2, 4), std::pair(3, 3)}) {
    CoordinatorHarness cluster(4, replica_count, node_count, {.rebuild_timeout = 2s});
    run_until_settled(cluster);
    const auto initial_sets = list_replica_sets(cluster);
    cluster.members["node-0"].is_running = false;
    cluster.run_for(10s);
    EXPECT_EQ(list_replica_sets(cluster), initial_sets) << replica_count;
  }
}

TEST(ReplicaMovesTest, balances_replicas_and_primaries_onto_added_nodes_and_then_stops) {
  CoordinatorHarness cluster(40, 3, 3);
  run_until_settled(cluster);
  cluster.start_member("node-3");
  cluster.start_member("node-4");
  run_until_settled(cluster);
  EXPECT_THAT(count_replicas(cluster), Each(Pair(testing::_, 24)));
  std::map<std::string, int> primary_counts;
  for (uint32_t shard = 0; shard < 40; ++shard) {
    ++primary_counts[cluster.get_route(shard).primary()];
  }
  EXPECT_THAT(primary_counts, Each(Pair(testing::_, testing::AllOf(testing::Ge(6), testing::Le(10)))));

  const size_t transaction_count = cluster.transaction_count;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.transaction_count, transaction_count);
}

TEST(ReplicaMovesTest, redirects_move_whose_destination_dies) {
  CoordinatorHarness cluster(1, 3, 5, {.rebuild_timeout = 2s});
  run_until_settled(cluster);
  ASSERT_EQ(cluster.run_command(plan_drain, "node-0", true), "");
  cluster.members["node-3"].is_running = false;
  cluster.run_for(500ms);
  ASSERT_EQ(count_replicas(cluster)["node-3"], 1);
  run_until_settled(cluster);
  EXPECT_THAT(list_replica_sets(cluster),
              testing::ElementsAre(std::set<std::string>{"node-1", "node-2", "node-4"}));
}

TEST(ReplicaMovesTest, replaces_replicas_that_do_not_open_and_retries_their_node_later) {
  CoordinatorHarness cluster(8, 3, 4, {.rebuild_timeout = 5s});
  run_until_settled(cluster);
  cluster.members["node-0"].edit_report = [](proto::MemberReport& report) { report.clear_replicas(); };
  cluster.run_for(4s);
  EXPECT_EQ(count_replicas(cluster)["node-0"], 6);
  // The node sends heartbeats only while it tries to open its database.
  for (int attempt = 0; attempt < 4; ++attempt) {
    cluster.members["node-0"].is_running = false;
    cluster.run_for(4s);
    cluster.members["node-0"].is_running = true;
    cluster.run_for(CoordinatorHarness::kStep);
  }
  run_until_settled(cluster);
  EXPECT_EQ(count_replicas(cluster)["node-0"], 0);

  cluster.start_member("node-0");
  cluster.run_for(60s);
  EXPECT_THAT(count_replicas(cluster), testing::Contains(Pair("node-0", 6)));
}

// Makes every primary report that it receives no progress from stalled_node.
void report_stalled_node(CoordinatorHarness& cluster, const std::string& stalled_node) {
  for (auto& [name, member] : cluster.members) {
    member.edit_report = [stalled_node](proto::MemberReport& report) {
      for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
        status.mutable_log()->add_stalled_nodes(stalled_node);
      }
    };
  }
}

TEST(ReplicaMovesTest, redirects_stalled_move_and_rebuilds_dead_node) {
  CoordinatorHarness cluster(4, 3, 3, {.rebuild_timeout = 3s});
  run_until_settled(cluster);
  cluster.start_member("node-3");
  cluster.start_member("node-4");
  report_stalled_node(cluster, "node-3");
  cluster.run_for(1s);
  ASSERT_GT(count_replicas(cluster)["node-3"], 0);
  cluster.members["node-2"].is_running = false;
  cluster.run_for(15s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_THAT(list_replica_sets(cluster),
              testing::ElementsAre(std::set<std::string>{"node-0", "node-1", "node-4"}));
}

TEST(ReplicaMovesTest, keeps_slow_move_while_its_destination_applies_entries) {
  CoordinatorHarness cluster(1, 3, 5, {.rebuild_timeout = 3s});
  run_until_settled(cluster);
  report_stalled_node(cluster, "node-3");
  ASSERT_EQ(cluster.run_command(plan_drain, "node-0", true), "");
  for (uint64_t position = 1; position < 10; ++position) {
    cluster.members["node-3"].edit_report = [position](proto::MemberReport& report) {
      for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
        status.mutable_log()->mutable_applied()->set_position(position);
      }
    };
    cluster.run_for(2s);
    ASSERT_EQ(count_replicas(cluster)["node-3"], 1);
  }
}

TEST(ReplicaMovesTest, refuses_drain_without_enough_running_nodes_and_explains_blocked_drain) {
  CoordinatorHarness cluster(1, 3, 4, {.rebuild_timeout = 3s});
  run_until_settled(cluster);
  const auto get_blocked_reason = [&] {
    return std::string(cluster.get_state().at("nodes").at(0).at("blocked_reason").as_string());
  };
  report_stalled_node(cluster, "node-3");
  ASSERT_EQ(cluster.run_command(plan_drain, "node-0", true), "");
  cluster.run_for(5s);
  EXPECT_THAT(get_blocked_reason(), HasSubstr("moves to node-3"));
  cluster.members["node-3"].is_running = false;
  cluster.run_for(2s);
  EXPECT_THAT(get_blocked_reason(), HasSubstr("2 running nodes"));
  ASSERT_EQ(cluster.run_command(plan_drain, "node-0", false), "");
  EXPECT_THAT(cluster.run_command(plan_drain, "node-0", true), HasSubstr("2 running nodes"));
}

TEST(ReplicaMovesTest, drains_through_controller_change_and_removes_stopped_node) {
  CoordinatorHarness cluster(16, 3, 4);
  run_until_settled(cluster);
  EXPECT_THAT(cluster.run_command(plan_drain, "gateway-0", true), HasSubstr("no node"));
  EXPECT_THAT(cluster.run_command(plan_node_removal, "node-1"), HasSubstr("still hosts 12"));
  ASSERT_EQ(cluster.run_command(plan_drain, "node-1", true), "");
  EXPECT_THAT(cluster.run_command(plan_drain, "node-2", true), HasSubstr("add a node first"));
  cluster.run_for(500ms);
  cluster.start_tenure();
  run_until_settled(cluster);
  EXPECT_THAT(cluster.run_command(plan_node_removal, "node-1"), HasSubstr("still running"));

  cluster.members["node-1"].is_running = false;
  cluster.run_for(2s);
  ASSERT_EQ(cluster.run_command(plan_node_removal, "node-1"), "");
  run_until_settled(cluster);
  EXPECT_EQ(cluster.members["gateway-0"].view.find_member("node-1"), nullptr);
  EXPECT_FALSE(cluster.records.contains("/driftless/state/nodes/node-1"));
}

TEST(ReplicaMovesTest, rebuilds_lost_node_without_the_rebuild_timeout_and_forgets_it) {
  CoordinatorHarness cluster(16, 3, 4);
  run_until_settled(cluster);
  EXPECT_THAT(cluster.run_command(plan_node_loss, "node-1"), HasSubstr("still running"));
  cluster.members["node-1"].is_running = false;
  cluster.run_for(2s);
  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-1"), "");
  cluster.run_for(cluster.coordinator->get_options().rebuild_timeout / 2);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  EXPECT_THAT(count_replicas(cluster), Each(Pair(testing::Ne("node-1"), 16)));
  EXPECT_FALSE(cluster.records.contains("/driftless/state/nodes/node-1"));
}

}  // namespace
}  // namespace driftless
