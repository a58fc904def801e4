#include "controller/planning/repair_grants.h"

#include <gmock/gmock.h>

#include "controller/planning/upgrade_plan.h"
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

TEST_F(RepairGrantsTest, paused_upgrade_yields_its_grants_until_it_resumes) {
  proto::ModelReference target;
  target.set_space(kReferenceSpace + 1);
  ASSERT_EQ(cluster.run_command(plan_upgrade_start, target), "");
  uint64_t free_bytes = 100 << 20;  // Between the reserve and twice the reserve.
  // Only the target space of node-2's replicas needs repairs.
  cluster.members.at("node-2").edit_report = [&](proto::MemberReport& report) {
    report.mutable_resources()->set_disk_size_bytes(1 << 30);
    report.mutable_resources()->set_disk_free_bytes(free_bytes);
    for (proto::ReplicaStatus& status : *report.mutable_replicas()) {
      status.mutable_vectors()->set_needs_repair_grant(true);
      for (proto::SpaceReport& space : *status.mutable_vectors()->mutable_spaces()) {
        space.set_state(space.space() == kReferenceSpace ? proto::REPLICA_VERIFIED
                                                         : proto::REPLICA_REPAIRING);
      }
    }
  };
  cluster.run_for(2s);
  ASSERT_TRUE(cluster.coordinator->get_model().cluster.is_target_published());
  damaged = {{ShardId{5}, "node-0"}, {ShardId{6}, "node-0"}, {ShardId{7}, "node-1"}};
  EXPECT_EQ(collect_grants(), damaged);
  free_bytes = 1 << 29;
  damaged.clear();
  EXPECT_THAT(collect_grants(), testing::AllOf(testing::SizeIs(3),
                                               testing::Each(testing::Field(&RepairGrant::node, "node-2"))));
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
