#include "controller/planning/lost_nodes.h"

#include <gtest/gtest.h>

#include "unit/controller/coordinator_harness.h"

#include "controller/planning/node_removal.h"
#include "replication/planner.h"

namespace driftless {
namespace {

TEST(LostNodesTest, declaration_ends_for_a_shard_when_it_activates_a_new_incarnation) {
  proto::ShardConfiguration configuration = create_initial_configuration(ShardId{0}, {"a", "b", "c"});
  const auto activate_epoch = [&] {
    *configuration.mutable_activated()->mutable_members() = configuration.members();
  };
  configuration.mutable_members(0)->set_incarnation(1);
  activate_epoch();
  configuration.mutable_members(0)->set_incarnation(2);
  proto::NodeRecord node;
  node.set_name("a");
  EXPECT_FALSE(is_replica_lost(node, configuration));

  node.set_is_lost(true);
  record_lost_replica(node, configuration);
  EXPECT_TRUE(is_replica_lost(node, configuration));
  activate_epoch();
  configuration.mutable_members(0)->set_incarnation(3);
  EXPECT_TRUE(is_replica_lost(node, configuration));
  activate_epoch();
  EXPECT_FALSE(is_replica_lost(node, configuration));
}

TEST(LostNodesTest, keeps_node_that_has_run_since_its_declaration) {
  using namespace std::chrono_literals;
  CoordinatorHarness cluster(2, 3, 3);
  cluster.run_for(2s);
  cluster.members["node-0"].is_running = false;
  cluster.run_for(2s);
  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-0"), "");
  // It crashes before it has caught up.
  cluster.start_member("node-0");
  cluster.members["node-0"].edit_report = [](proto::MemberReport& report) { report.clear_replicas(); };
  cluster.run_for(1s);
  cluster.members["node-0"].is_running = false;
  cluster.start_member("node-3");
  cluster.run_for(10s);
  ASSERT_EQ(cluster.get_state().at_pointer("/nodes/0/replica_count"), 0);
  EXPECT_TRUE(cluster.records.contains("/driftless/state/nodes/node-0"));

  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-0"), "");
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.records.contains("/driftless/state/nodes/node-0"));
}

TEST(LostNodesTest, rebuild_grant_needs_a_majority_without_the_node_and_has_one_holder) {
  using namespace std::chrono_literals;
  CoordinatorHarness cluster(2, 3, 3);
  const auto has_grant = [&](const std::string& name) {
    return cluster.members.at(name).last_response.has_rebuild_grant();
  };
  cluster.run_for(2s);
  cluster.members["node-2"].is_running = false;
  cluster.run_for(2s);
  for (const char* name : {"node-0", "node-1"}) {
    cluster.members[name].edit_report = [](proto::MemberReport& report) {
      report.set_has_suspect_tables(true);
    };
  }
  cluster.run_for(1s);
  EXPECT_FALSE(has_grant("node-0") || has_grant("node-1"));

  cluster.members["node-2"].is_running = true;
  cluster.run_for(3s);
  EXPECT_TRUE(has_grant("node-0"));
  EXPECT_FALSE(has_grant("node-1") || has_grant("node-2"));

  cluster.start_member("node-0");
  cluster.members["node-0"].edit_report = [](proto::MemberReport& report) { report.clear_replicas(); };
  cluster.run_for(1s);
  EXPECT_FALSE(has_grant("node-0") || has_grant("node-1"));

  cluster.members["node-0"].edit_report = nullptr;
  cluster.run_for(3s);
  EXPECT_TRUE(has_grant("node-1"));
}

TEST(LostNodesTest, inherited_declaration_gives_up_no_last_copy_of_a_text) {
  using namespace std::chrono_literals;
  CoordinatorHarness cluster(2, 3, 3);
  cluster.run_for(2s);
  cluster.members["node-0"].is_running = false;
  cluster.run_for(2s);
  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-0"), "");
  cluster.start_tenure();
  cluster.start_member("node-3");
  cluster.members["node-3"].edit_report = [](proto::MemberReport& report) {
    for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
      replica.mutable_vectors()->set_has_intact_texts(false);
    }
  };
  cluster.run_for(10s);
  EXPECT_NE(cluster.run_command(plan_node_removal, "node-0").find("last copy"), std::string::npos);

  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-0"), "");
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.records.contains("/driftless/state/nodes/node-0"));
}

TEST(LostNodesTest, view_of_a_gateway_shows_that_a_removed_node_has_joined_again) {
  using namespace std::chrono_literals;
  CoordinatorHarness cluster(4, 1, 1);
  cluster.run_for(2s);
  cluster.records.at("/driftless/state/cluster").mutable_cluster()->add_removed_nodes("node-1");
  const auto snapshot = cluster.records;
  cluster.start_member("node-1");
  cluster.run_for(10s);

  cluster.members["node-0"].is_running = cluster.members["node-1"].is_running = false;
  cluster.records = snapshot;
  cluster.start_tenure();
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.members["gateway-0"].view.members.contains("node-1"));
}

}  // namespace
}  // namespace driftless
