#include "gateway/routing/topology_source.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

constexpr proto::ReplicaState kVerified = proto::REPLICA_VERIFIED;
constexpr proto::ReplicaState kRepairing = proto::REPLICA_REPAIRING;
constexpr proto::ReplicaState kDrifted = proto::REPLICA_DRIFTED;

class TopologySourceTest : public testing::Test {
 protected:
  // Publishes one shard whose replicas have these states.
  bool is_returning_with(const std::vector<proto::ReplicaState>& states,
                         bool is_controller_connected = true) {
    auto view = std::make_shared<ClusterView>();
    view->shard_map = ShardMap(1);
    proto::ShardRoute& route = view->routes.emplace_back();
    route.set_majority(states.size() / 2 + 1);
    for (const proto::ReplicaState state : states) {
      const std::string name = "node-" + std::to_string(route.replicas_size());
      view->members[name].set_role(proto::ROLE_NODE);
      proto::ReplicaRoute& replica = *route.add_replicas();
      replica.set_node(name);
      replica.set_is_reachable(true);
      replica.set_state(state);
    }
    source.update(view, is_controller_connected);
    return source.get_topology().value()->shards[0].is_returning;
  }

  TopologySource source{"gateway-0", [] {}};
};

TEST_F(TopologySourceTest, a_shard_is_returning_from_its_first_repaired_replica_to_its_second) {
  EXPECT_FALSE(is_returning_with({kRepairing, kRepairing, kRepairing}));
  EXPECT_TRUE(is_returning_with({kRepairing, kVerified, kRepairing}));
  EXPECT_TRUE(is_returning_with({kDrifted, kVerified, kRepairing}));
  EXPECT_FALSE(is_returning_with({kVerified, kVerified, kRepairing}));
}

TEST_F(TopologySourceTest, a_shard_that_kept_a_verified_replica_is_never_returning) {
  EXPECT_FALSE(is_returning_with({kVerified, kVerified, kVerified}));
  EXPECT_FALSE(is_returning_with({kRepairing, kVerified, kRepairing}));
}

TEST_F(TopologySourceTest, a_return_needs_a_running_repair_and_a_controller) {
  is_returning_with({kDrifted, kDrifted, kDrifted});
  EXPECT_FALSE(is_returning_with({kRepairing, kVerified, kRepairing}, /*is_controller_connected=*/false));
  EXPECT_FALSE(is_returning_with({kDrifted, kVerified, kDrifted}));
}

}  // namespace
}  // namespace driftless
