// The coordinator of a cluster whose node-I is in zone-(I mod 3).
#include <gmock/gmock.h>

#include "controller/planning/lost_nodes.h"
#include "controller/planning/node_removal.h"
#include "replication/configuration.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class ZonesTest : public testing::Test {
 protected:
  ZonesTest() {
    for (int index = 0; index < 12; ++index) {
      cluster.zones[fmt::format("node-{}", index)] = fmt::format("zone-{}", index % 3);
    }
    run_for(2s);
  }

  // Checks after each step that no zone has a majority of a shard's voters.
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += CoordinatorHarness::kStep) {
      cluster.run_for(CoordinatorHarness::kStep);
      for (const ShardState& shard : get_model().shards) {
        const MemberList& members = shard.record.value().configuration().members();
        std::map<std::string, size_t> voter_counts;
        for (const proto::ShardMember& member : members) {
          voter_counts[cluster.zones[member.node()]] += member.is_voter() ? 1 : 0;
          ASSERT_LT(voter_counts[cluster.zones[member.node()]], compute_majority(members));
        }
      }
    }
  }

  const ClusterModel& get_model() const { return cluster.coordinator->get_model(); }

  void stop_first_zone() {
    cluster.members["node-0"].is_running = false;
    cluster.members["node-3"].is_running = false;
  }

  CoordinatorHarness cluster{12, 3, 6, {.rebuild_timeout = 3s}};
};

TEST_F(ZonesTest, no_zone_has_a_majority_while_growth_drains_and_takeovers_overlap) {
  for (int index = 6; index < 12; ++index) {
    cluster.start_member(fmt::format("node-{}", index));
    run_for(index * 100ms);
    if (index % 2 == 0) {
      ASSERT_EQ(cluster.run_command(plan_drain, fmt::format("node-{}", index - 6), true), "");
    } else {
      cluster.start_tenure();
    }
  }
  run_for(30s);
  EXPECT_EQ(cluster.get_pending_condition(), "");
  for (const auto& [node, count] : count_hosted_replicas(get_model())) {
    EXPECT_EQ(count, get_model().members.at(node).record->is_draining() ? 0 : 4) << node;
  }
}

TEST_F(ZonesTest, dead_zone_is_rebuilt_in_the_others_only_after_it_is_declared_lost) {
  stop_first_zone();
  run_for(10s);
  EXPECT_EQ(count_hosted_replicas(get_model())["node-0"], 6);
  const std::map<std::string, ZoneRisk> risks = assess_zone_risks(get_model(), {});
  EXPECT_THAT(risks.at("zone-0").stopped_shards, testing::IsEmpty());
  EXPECT_THAT(risks.at("zone-1").stopped_shards, testing::SizeIs(12));

  ASSERT_EQ(cluster.run_command(plan_drain, "node-0", true), "");
  EXPECT_THAT(describe_blocked_drain(get_model(), "node-0", 3s), HasSubstr("no running node is in a zone"));
  EXPECT_THAT(cluster.run_command(plan_drain, "node-3", true), HasSubstr("add a node to zone \"zone-0\""));
  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-0"), "");
  ASSERT_EQ(cluster.run_command(plan_node_loss, "node-3"), "");
  cluster.run_for(30s);
  EXPECT_THAT(count_hosted_replicas(get_model()), testing::Each(testing::Pair(testing::_, 9)));
}

TEST_F(ZonesTest, takeover_from_a_failed_zone_replaces_its_primaries_at_once_but_delays_commands) {
  stop_first_zone();
  cluster.start_tenure("zone-0");
  run_for(1s);
  for (const ShardState& shard : get_model().shards) {
    EXPECT_NE(cluster.zones[shard.route.primary()], "zone-0");
  }
  EXPECT_FALSE(cluster.coordinator->is_accepting_commands());
  run_for(1100ms);
  EXPECT_TRUE(cluster.coordinator->is_accepting_commands());
}

}  // namespace
}  // namespace driftless
