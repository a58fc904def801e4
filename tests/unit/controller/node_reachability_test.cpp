#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

class NodeReachabilityTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_member("gateway-1", proto::ROLE_GATEWAY);
    for (const char* node : {"node-0", "node-1", "node-2"}) {
      cluster.members[node].edit_report = [](proto::MemberReport& report) {
        report.mutable_probes()->set_is_responsive(true);
      };
    }
    cluster.run_for(2s);
    ASSERT_EQ(cluster.get_route(0).primary(), "node-0");
    initial_epoch = cluster.get_route(0).epoch();
  }

  void set_unreachable_nodes(const std::vector<std::string>& nodes,
                             const std::vector<std::string>& gateways = {"gateway-0", "gateway-1"}) {
    for (const std::string& gateway : gateways) {
      cluster.members[gateway].edit_report = [nodes](proto::MemberReport& report) {
        report.mutable_probes()->set_has_reached_node(nodes.size() < 3);
        report.mutable_probes()->mutable_unreachable_nodes()->Assign(nodes.begin(), nodes.end());
      };
    }
  }

  void expect_primary_after(Duration duration, const std::string& expected_primary, uint64_t move_count) {
    cluster.run_for(duration);
    EXPECT_EQ(cluster.get_route(0).primary(), expected_primary);
    EXPECT_EQ(cluster.get_route(0).epoch(), initial_epoch + move_count);
  }

  CoordinatorHarness cluster{1, 3, 3, {.failure_timeout = 20s}};
  uint64_t initial_epoch = 0;
};

TEST_F(NodeReachabilityTest, primary_moves_once_to_a_reachable_node_and_returns_with_the_links) {
  set_unreachable_nodes({"node-0", "node-1"});
  expect_primary_after(4s, "node-2", 1);
  expect_primary_after(300s, "node-2", 1);
  set_unreachable_nodes({});
  expect_primary_after(11s, "node-0", 2);
}

TEST_F(NodeReachabilityTest, shard_with_a_moved_primary_has_no_pending_condition) {
  set_unreachable_nodes({"node-0"});
  expect_primary_after(5s, "node-1", 1);
  EXPECT_EQ(cluster.get_pending_condition(), "");
}

TEST(NodeReachabilityBalancingTest, shards_with_a_moved_primary_are_balanced) {
  CoordinatorHarness cluster{2, 3, 3};
  cluster.members["node-0"].edit_report = [](proto::MemberReport& report) {
    report.mutable_probes()->set_is_responsive(true);
  };
  cluster.members["node-1"].edit_report = cluster.members["node-0"].edit_report;
  cluster.members["node-2"].edit_report = cluster.members["node-0"].edit_report;
  cluster.run_for(2s);
  const std::vector primaries{cluster.get_route(0).primary(), cluster.get_route(1).primary()};
  cluster.members["gateway-0"].edit_report = [&](proto::MemberReport& report) {
    report.mutable_probes()->set_has_reached_node(true);
    report.mutable_probes()->mutable_unreachable_nodes()->Assign(primaries.begin(), primaries.end());
  };
  cluster.run_for(5s);
  ASSERT_NE(cluster.get_route(0).primary(), primaries[0]);
  ASSERT_NE(cluster.get_route(1).primary(), primaries[1]);

  cluster.start_member("node-3");
  cluster.run_for(30s);
  EXPECT_EQ(cluster.members["node-3"].view.assignments.size(), 1);
}

TEST_F(NodeReachabilityTest, link_that_fails_repeatedly_moves_the_primary_once) {
  for (int round = 0; round < 5; ++round) {
    set_unreachable_nodes({"node-0"});
    cluster.run_for(5s);
    set_unreachable_nodes({});
    expect_primary_after(8s, "node-1", 1);
  }
}

TEST_F(NodeReachabilityTest, short_failures_move_no_primary) {
  for (int round = 0; round < 5; ++round) {
    set_unreachable_nodes({"node-0"});
    cluster.run_for(2s);
    set_unreachable_nodes({});
    expect_primary_after(1s, "node-0", 0);
  }
}

TEST_F(NodeReachabilityTest, overloaded_node_stays_primary) {
  cluster.members["node-0"].edit_report = nullptr;
  set_unreachable_nodes({"node-0"});
  expect_primary_after(60s, "node-0", 0);
}

TEST_F(NodeReachabilityTest, node_that_one_gateway_reaches_stays_primary) {
  set_unreachable_nodes({});
  set_unreachable_nodes({"node-0"}, {"gateway-0"});
  expect_primary_after(60s, "node-0", 0);
}

TEST_F(NodeReachabilityTest, gateway_that_reaches_no_node_is_ignored) {
  set_unreachable_nodes({"node-0", "node-1", "node-2"});
  expect_primary_after(60s, "node-0", 0);
  set_unreachable_nodes({"node-0"}, {"gateway-0"});
  expect_primary_after(4s, "node-1", 1);
}

TEST_F(NodeReachabilityTest, last_report_of_a_stalled_gateway_is_ignored) {
  set_unreachable_nodes({"node-0"}, {"gateway-1"});
  cluster.run_for(1s);
  cluster.members["gateway-1"].is_running = false;
  expect_primary_after(60s, "node-0", 0);
}

}  // namespace
}  // namespace driftless
