#include "replication/configuration.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using StateList = std::vector<std::string>;

class NodePhaseTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_for(2s);
    ASSERT_EQ(cluster.get_route(0).primary(), "node-0");
  }

  void set_phase(const std::vector<std::string>& nodes, proto::NodePhase phase) {
    for (const std::string& node : nodes) {
      cluster.members[node].edit_report = [phase](proto::MemberReport& report) {
        for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
          status.set_node_phase(phase);
        }
      };
    }
    cluster.run_for(500ms);
  }

  StateList list_states() const {
    const boost::json::value state = cluster.get_state();
    StateList states;
    for (const boost::json::value& replica : state.at_pointer("/shards/0/replicas").as_array()) {
      states.emplace_back(replica.at("state").as_string());
    }
    return states;
  }

  bool is_node_in_sync(const std::string& node) const {
    const ClusterView& view = cluster.members.at(node).view;
    return find_member(view.assignments.at(ShardId{0}).configuration().members(), node)->is_in_sync();
  }

  CoordinatorHarness cluster{1, 3, 3};
};

TEST_F(NodePhaseTest, a_node_gets_no_searches_during_its_warm_up_but_stays_in_sync) {
  set_phase({"node-1"}, proto::NODE_PHASE_WARMING_UP);
  EXPECT_EQ(list_states(), (StateList{"verified", "indexing", "verified"}));
  EXPECT_FALSE(is_searchable(cluster.get_route(0).replicas(1)));
  EXPECT_TRUE(is_node_in_sync("node-1"));
  set_phase({"node-1"}, proto::NODE_PHASE_RUNNING);
  EXPECT_EQ(list_states(), StateList(3, "verified"));
}

TEST_F(NodePhaseTest, warming_up_nodes_get_searches_if_the_others_are_no_majority) {
  set_phase({"node-1", "node-2"}, proto::NODE_PHASE_WARMING_UP);
  EXPECT_EQ(list_states(), StateList(3, "verified"));
}

TEST_F(NodePhaseTest, a_stopping_node_loses_its_searches_and_its_primary_role) {
  set_phase({"node-0"}, proto::NODE_PHASE_STOPPING);
  EXPECT_FALSE(is_searchable(cluster.get_route(0).replicas(0)));
  EXPECT_NE(cluster.get_route(0).primary(), "node-0");
  EXPECT_FALSE(is_node_in_sync("node-0"));
}

TEST_F(NodePhaseTest, nodes_that_all_stop_together_change_no_epoch) {
  const uint64_t epoch = cluster.get_route(0).epoch();
  set_phase({"node-0", "node-1", "node-2"}, proto::NODE_PHASE_STOPPING);
  EXPECT_EQ(cluster.get_route(0).epoch(), epoch);
  EXPECT_EQ(list_states(), StateList(3, "verified"));
}

}  // namespace
}  // namespace driftless
