#include "controller/planning/repair_grants.h"

#include <gmock/gmock.h>

#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class RepairGrantsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (auto& [name, member] : cluster.members) {
      member.edit_report = [this, &name = name, &member = member](proto::MemberReport& report) {
        for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
          const ShardId shard{status.log().shard()};
          if (damaged.contains({shard, name})) {
            const bool is_granted = member.view.assignments.at(shard).has_repair_grant();
            status.mutable_vectors()->set_needs_repair_grant(true);
            status.mutable_vectors()->mutable_spaces(0)->set_state(is_granted ? proto::REPLICA_REPAIRING
                                                                              : proto::REPLICA_DRIFTED);
          }
        }
      };
    }
    cluster.run_for(2s);
  }

  void damage_shard(uint32_t number) {
    const ShardId shard{number};
    damaged.insert({{shard, "node-0"}, {shard, "node-1"}, {shard, "node-2"}});
  }

  // Returns the grants that the nodes know after half a second.
  std::set<RepairGrant> collect_grants() {
    cluster.run_for(500ms);
    std::set<RepairGrant> grants;
    for (const auto& [name, member] : cluster.members) {
      for (const auto& [shard, assignment] : member.view.assignments) {
        if (assignment.has_repair_grant()) {
          grants.insert({shard, name});
        }
      }
    }
    return grants;
  }

  CoordinatorHarness cluster{8, 3, 3, {.repair_limit = 3}};
  std::set<RepairGrant> damaged;
};

TEST_F(RepairGrantsTest, restores_one_replica_of_each_excluded_shard_first_on_distinct_nodes) {
  for (uint32_t shard = 0; shard < 4; ++shard) {
    damage_shard(shard);
  }
  EXPECT_THAT(collect_grants(),
              ElementsAre(RepairGrant{ShardId{0}, "node-0"}, RepairGrant{ShardId{1}, "node-1"},
                          RepairGrant{ShardId{2}, "node-2"}));
  damaged.erase({ShardId{0}, "node-0"});
  EXPECT_THAT(collect_grants(),
              ElementsAre(RepairGrant{ShardId{1}, "node-1"}, RepairGrant{ShardId{2}, "node-2"},
                          RepairGrant{ShardId{3}, "node-0"}));
}

TEST_F(RepairGrantsTest, excluded_shard_displaces_repair_of_covered_shard) {
  damaged = {{ShardId{0}, "node-0"}, {ShardId{1}, "node-1"}, {ShardId{2}, "node-2"}};
  EXPECT_EQ(collect_grants(), damaged);
  damage_shard(7);
  const std::set<RepairGrant> grants = collect_grants();
  EXPECT_EQ(grants.size(), 3);
  EXPECT_EQ(grants.rbegin()->shard, ShardId{7});
}

TEST_F(RepairGrantsTest, keeps_running_repairs_through_new_damage_and_new_tenure) {
  damaged = {{ShardId{5}, "node-0"}, {ShardId{6}, "node-1"}, {ShardId{7}, "node-2"}};
  const std::set<RepairGrant> running = collect_grants();
  damaged.insert({{ShardId{0}, "node-0"}, {ShardId{1}, "node-1"}});
  EXPECT_EQ(collect_grants(), running);
  cluster.start_tenure();
  EXPECT_EQ(collect_grants(), running);
}

TEST_F(RepairGrantsTest, finishes_storm_within_limit) {
  for (uint32_t shard = 0; shard < 8; ++shard) {
    damage_shard(shard);
  }
  for (int round = 0; round < 8; ++round) {
    const std::set<RepairGrant> grants = collect_grants();
    ASSERT_EQ(grants.size(), 3);
    std::erase_if(damaged, [&](const RepairGrant& replica) { return grants.contains(replica); });
  }
  EXPECT_TRUE(collect_grants().empty());
  EXPECT_EQ(cluster.get_pending_condition(), "");
}

}  // namespace
}  // namespace driftless
