#include "controller/planning/shard_splits.h"

#include <gmock/gmock.h>

#include "controller/planning/node_removal.h"
#include "placement/split_planning.h"
#include "replication/configuration.h"
#include "unit/controller/coordinator_harness.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

const ShardMap& get_map(const CoordinatorHarness& harness) {
  return harness.coordinator->get_model().shard_map;
}

std::set<std::string> list_nodes(const CoordinatorHarness& harness, ShardId shard) {
  std::set<std::string> nodes;
  for (const proto::ReplicaRoute& replica : harness.get_route(to_underlying(shard)).replicas()) {
    nodes.insert(replica.node());
  }
  return nodes;
}

void expect_settled(CoordinatorHarness& harness, size_t shard_count) {
  harness.run_for(30s);
  EXPECT_EQ(harness.get_pending_condition(), "");
  EXPECT_EQ(harness.get_state().at("shards").as_array().size(), shard_count);
  EXPECT_EQ(harness.get_state().at("passage_count"), 10 * shard_count);
  EXPECT_EQ(
      std::ranges::count_if(harness.records, [](const auto& entry) { return entry.second.has_shard(); }),
      shard_count + 1);
}

TEST(ShardSplits, children_take_their_parents_nodes_and_nothing_moves) {
  CoordinatorHarness harness(8, 3, 12);
  harness.run_for(5s);
  const ShardMap first_map = get_map(harness);
  std::map<ShardId, std::set<std::string>> first_nodes;
  for (const ShardId shard : first_map.get_shards()) {
    first_nodes[shard] = list_nodes(harness, shard);
  }
  ASSERT_EQ(harness.run_command(plan_split_target, 32U), "");
  expect_settled(harness, 32);
  for (const auto& [shard, nodes] : first_nodes) {
    for (const ShardId successor : get_map(harness).list_successors(shard)) {
      EXPECT_EQ(list_nodes(harness, successor), nodes);
    }
  }
}

TEST(ShardSplits, node_with_13_shards_holds_one_twice) {
  CoordinatorHarness harness(13, 3, 3);
  harness.run_for(5s);
  ASSERT_EQ(harness.run_command(plan_split_target, 26U), "");
  while (is_splitting(harness.coordinator->get_model())) {
    harness.run_for(100ms);
    const SplitCounts counts = get_map(harness).get_split_counts();
    ASSERT_LE(counts.started - counts.finished, 1);
  }
}

TEST(ShardSplits, drain_moves_a_parent_with_its_children_and_the_floor_shard) {
  for (Duration delay = 0ms; delay < 3s; delay += 200ms) {
    CoordinatorHarness harness(2, 3, 4);
    harness.run_for(5s);
    ASSERT_EQ(harness.run_command(plan_split_target, 4U), "");
    harness.run_for(delay);
    const std::string node = *list_nodes(harness, kFloorShard).begin();
    ASSERT_EQ(harness.run_command(plan_drain, node, true), "");
    expect_settled(harness, 4);
    EXPECT_EQ(count_hosted_replicas(harness.coordinator->get_model())[node], 0);
  }
}

// The names of the new nodes are in another order of zones than those of the drained ones.
TEST(ShardSplits, floor_shard_keeps_the_zone_rule_while_it_lags_behind_its_successor) {
  for (int zone_offset = 0; zone_offset < 3; ++zone_offset) {
    CoordinatorHarness harness(1, 3, 3);
    for (int index = 0; index < 6; ++index) {
      harness.zones[fmt::format("node-{}", index)] =
          fmt::format("zone-{}", (index + index / 3 * zone_offset) % 3);
    }
    harness.run_for(5s);
    ASSERT_EQ(harness.run_command(plan_split_target, 2U), "");
    expect_settled(harness, 2);
    bool is_copy_delayed = true;
    for (int index = 0; index < 3; ++index) {
      harness.start_member(fmt::format("node-{}", index + 3));
      harness.members.at(fmt::format("node-{}", index)).edit_report = [&](proto::MemberReport& report) {
        for (proto::ReplicaStatus& replica : *report.mutable_replicas()) {
          if (is_copy_delayed && ShardId{replica.log().shard()} == kFloorShard) {
            replica.mutable_log()->clear_caught_up_nodes();
          }
        }
      };
    }
    harness.run_for(CoordinatorHarness::kStep);
    for (int index = 0; index < 3; ++index) {
      ASSERT_EQ(harness.run_command(plan_drain, fmt::format("node-{}", index), true), "");
    }
    for (int step = 0; step < 300; ++step) {
      is_copy_delayed = step < 150;
      harness.run_for(CoordinatorHarness::kStep);
      const ShardState& shard = harness.coordinator->get_model().get_shard(kFloorShard);
      const MemberList& members = shard.record.value().configuration().members();
      for (const char* zone : {"zone-0", "zone-1", "zone-2"}) {
        ASSERT_TRUE(has_quorum(members, [&](const proto::ShardMember& member) {
          return harness.zones.at(member.node()) != zone;
        })) << shard.record->ShortDebugString();
      }
    }
    EXPECT_THAT(list_nodes(harness, kFloorShard), testing::ElementsAre("node-3", "node-4", "node-5"));
  }
}

TEST(ShardSplits, members_restore_the_map_after_etcd_has_lost_any_part_of_a_split) {
  for (Duration snapshot_time = 0ms; snapshot_time < 2s; snapshot_time += 200ms) {
    for (const Duration lost_duration : {200ms, 600ms, 1500ms, 5000ms}) {
      CoordinatorHarness harness(2, 3, 3);
      harness.run_for(5s);
      ASSERT_EQ(harness.run_command(plan_split_target, 5U), "");
      harness.run_for(snapshot_time);
      const auto snapshot = harness.records;
      harness.run_for(lost_duration);
      const SplitCounts known_counts = harness.members.at("gateway-0").view.shard_map.get_split_counts();
      harness.records = snapshot;
      harness.start_tenure();
      harness.run_for(300ms);
      EXPECT_GE(get_map(harness).get_split_counts().switched, known_counts.switched);
      expect_settled(harness, 5);
    }
  }
}

TEST(ShardSplits, child_that_only_a_gateway_knows_takes_its_parents_nodes) {
  CoordinatorHarness harness(1, 3, 3);
  harness.run_for(5s);
  for (int index = 0; index < 3; ++index) {
    harness.start_member(fmt::format("node-{}", index + 3));
    harness.run_for(1s);
    ASSERT_EQ(harness.run_command(plan_drain, fmt::format("node-{}", index), true), "");
    harness.run_for(10s);
  }
  const auto snapshot = harness.records;
  const auto set_nodes_running = [&](bool is_running) {
    for (auto& [name, member] : harness.members) {
      member.is_running = is_running || member.role != proto::ROLE_NODE;
    }
  };
  set_nodes_running(false);
  ASSERT_EQ(harness.run_command(plan_split_target, 2U), "");
  harness.run_for(200ms);
  ASSERT_EQ(harness.members.at("gateway-0").view.shard_map.get_split_counts().started, 1);
  harness.records = snapshot;
  harness.start_tenure();
  set_nodes_running(true);
  for (int step = 0; step < 50; ++step) {
    harness.run_for(CoordinatorHarness::kStep);
    for (const auto& [key, record] : harness.records) {
      ASSERT_EQ(find_member(record.shard().configuration().members(), "node-0"), nullptr) << key;
    }
  }
  expect_settled(harness, 2);
}

TEST(ShardSplits, open_child_proves_a_switch_that_etcd_has_lost) {
  const ShardMap map = ShardMap(1).with_split_counts({.started = 1});
  SplitEvidence evidence;
  for (SplitShardEvidence& child : evidence.children) {
    child.report.set_stage(proto::SPLIT_OPEN);
  }
  // The parent's replicas are deleted once the split has finished.
  for (const proto::SplitStage parent_stage : {proto::SPLIT_RETIRED, proto::SPLIT_NONE}) {
    evidence.parent.report.set_stage(parent_stage);
    EXPECT_TRUE(plan_split(map, ShardId{0}, evidence).may_switch);
    EXPECT_TRUE(
        plan_split(map.with_split_counts({.started = 1, .switched = 1}), ShardId{0}, evidence).may_finish);
  }
}

}  // namespace
}  // namespace driftless
