#include "controller/planning/lost_nodes.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace driftless
