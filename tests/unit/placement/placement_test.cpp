// Plans targets and moves for scripted and random clusters, and checks every intermediate placement.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "placement/move_planning.h"
#include "placement/target_placement.h"

namespace driftless {
namespace {

size_t compute_spread(const std::vector<size_t>& counts) {
  return std::ranges::max(counts) - std::ranges::min(counts);
}

// Each move takes a random number of rounds.
class Fleet {
 public:
  Fleet(size_t shard_count, size_t replica_count, uint64_t seed = 1)
      : replica_count_(replica_count), random_(seed) {
    input.placement.resize(shard_count);
    input.shards.resize(shard_count);
  }

  void add_node(const std::string& zone) {
    zones.push_back({zone});
    input.nodes.push_back(NodeCondition::kEligible);
  }

  // Node i is in zone i modulo zone_count, or in none if that is zero.
  void grow_to(size_t node_count, size_t zone_count) {
    while (zones.size() < node_count) {
      add_node(zone_count == 0 ? "" : fmt::format("zone-{}", zones.size() % zone_count));
    }
  }

  ZoneRule get_rule() const { return {zones, replica_count_}; }
  std::optional<Placement> plan_target() const {
    return plan_target_placement(get_rule(), list_target_nodes(input), input.placement);
  }
  void place_shards() { input.placement = plan_target().value(); }

  // Returns the number of replicas that were copied.
  size_t run_moves(size_t max_round_count = SIZE_MAX) {
    const ZoneRule rule = get_rule();
    const std::optional<Placement> target = plan_target();
    size_t copy_count = 0;
    for (size_t round = 0; round < max_round_count; ++round) {
      const std::vector<ReplicaMove> moves = plan_moves(rule, input, target, 126).moves;
      for (const ReplicaMove& move : moves) {
        copy_count += move.source == move.destination ? 0 : 1;
        start_move(rule, move);
      }
      if (!advance_moves() && moves.empty()) {
        break;
      }
    }
    return copy_count;
  }

  size_t count_replica_sets() const {
    std::set<std::set<NodeIndex>> sets;
    for (const ReplicaSet& replicas : input.placement) {
      sets.emplace(replicas.begin(), replicas.end());
    }
    return sets.size();
  }

  // Returns the number of shards that have each target node among their first prefix_size nodes.
  std::vector<size_t> count_replicas(size_t prefix_size = SIZE_MAX) const {
    std::vector<size_t> all_counts(zones.size());
    for (const ReplicaSet& replicas : input.placement) {
      for (size_t index = 0; index < std::min(prefix_size, replicas.size()); ++index) {
        ++all_counts[replicas[index]];
      }
    }
    std::vector<size_t> counts;
    for (const NodeIndex node : list_target_nodes(input)) {
      counts.push_back(all_counts[node]);
    }
    return counts;
  }

  // Does not use ZoneRule.
  size_t count_max_zone_replicas(const ReplicaSet& replicas) const {
    size_t max_count = 1;
    for (const NodeIndex node : replicas) {
      max_count = std::max<size_t>(max_count, std::ranges::count_if(replicas, [&](NodeIndex peer) {
                                     return !zones[node].zone.empty() && zones[peer].zone == zones[node].zone;
                                   }));
    }
    return max_count;
  }

  size_t count_max_zone_replicas() const {
    size_t max_count = 0;
    for (const ReplicaSet& replicas : input.placement) {
      max_count = std::max(max_count, count_max_zone_replicas(replicas));
    }
    return max_count;
  }

  void expect_settled() const {
    EXPECT_EQ(plan_target(), input.placement);
    const std::vector<size_t> counts = count_replicas();
    EXPECT_EQ(std::reduce(counts.begin(), counts.end()), input.placement.size() * replica_count_);
  }

  std::vector<ZonedNode> zones;
  MoveInput input;

 private:
  void start_move(const ZoneRule& rule, const ReplicaMove& move) {
    ReplicaSet& replicas = input.placement[move.shard];
    ASSERT_EQ(std::set(move.replicas.begin(), move.replicas.end()).size(), replica_count_);
    ASSERT_LE(rule.count_excess(move.replicas), rule.count_excess(replicas));
    ShardCondition& shard = input.shards[move.shard];
    ASSERT_TRUE(shard.incoming_nodes.empty() || shard.incoming_nodes == std::vector{move.source});
    if (move.source != move.destination) {
      ASSERT_EQ(input.nodes[move.destination], NodeCondition::kEligible);
      shard = {.incoming_nodes = {move.destination}, .primary = replicas.front(), .is_converged = false};
    }
    std::ranges::replace(replicas, move.source, move.destination);
    ASSERT_TRUE(std::ranges::is_permutation(replicas, move.replicas));
    replicas = move.replicas;
  }

  // Returns whether any move was running.
  bool advance_moves() {
    std::map<NodeIndex, size_t> incoming_counts;
    for (size_t index = 0; index < input.shards.size(); ++index) {
      ShardCondition& shard = input.shards[index];
      for (const NodeIndex node : shard.incoming_nodes) {
        EXPECT_LE(++incoming_counts[node], kMaxMovesPerNode);
      }
      if (shard.incoming_nodes.empty() || random_() % 3 != 0) {
        shard = {.primary = input.placement[index].front()};
      }
    }
    return !incoming_counts.empty();
  }

  size_t replica_count_;
  std::mt19937_64 random_;
};

TEST(PlacementTest, balances_replicas_and_primaries_with_few_peers) {
  for (const auto& [shard_count, replica_count, node_count] : {std::tuple(1U, 1U, 1U),
                                                               {4, 3, 3},
                                                               {16, 3, 4},
                                                               {16, 2, 6},
                                                               {7, 5, 5},
                                                               {400, 3, 12},
                                                               {400, 3, 40},
                                                               {50, 3, 11},
                                                               {400, 3, 400}}) {
    SCOPED_TRACE(fmt::format("shards={} replicas={} nodes={}", shard_count, replica_count, node_count));
    Fleet fleet(shard_count, replica_count);
    fleet.grow_to(node_count, 0);
    fleet.place_shards();
    std::map<NodeIndex, std::set<NodeIndex>> peers;
    for (const ReplicaSet& replicas : fleet.input.placement) {
      ASSERT_EQ(std::set(replicas.begin(), replicas.end()).size(), replica_count);
      for (const NodeIndex node : replicas) {
        peers[node].insert(replicas.begin(), replicas.end());
        ASSERT_LE(peers[node].size(), 2 * replica_count - 1);
      }
    }
    const auto is_outside_group = [limit = replica_count](const auto& entry) {
      return entry.second.size() > limit;
    };
    EXPECT_LT(std::ranges::count_if(peers, is_outside_group), 2 * replica_count);
    EXPECT_LE(compute_spread(fleet.count_replicas()), 1);
    EXPECT_LE(compute_spread(fleet.count_replicas(1)), 1);
  }
}

TEST(PlacementTest, failure_of_a_node_spreads_its_primaries_over_both_peers) {
  Fleet fleet(12, 3);
  fleet.grow_to(3, 3);
  fleet.place_shards();
  std::map<std::pair<NodeIndex, NodeIndex>, size_t> successor_counts;
  for (const ReplicaSet& replicas : fleet.input.placement) {
    ++successor_counts[{replicas[0], replicas[1]}];
  }
  EXPECT_EQ(successor_counts.size(), 6);
  EXPECT_TRUE(std::ranges::all_of(successor_counts, [](const auto& entry) { return entry.second == 2; }));
}

TEST(PlacementTest, growth_keeps_groups_whole_and_copies_only_to_new_nodes) {
  for (const size_t zone_count : {0, 3, 4}) {
    Fleet fleet(400, 3);
    fleet.grow_to(6, zone_count);
    fleet.place_shards();
    for (const size_t node_count : {9, 12, 24, 27, 96}) {
      SCOPED_TRACE(fmt::format("zones={} nodes={}", zone_count, node_count));
      const size_t old_node_count = fleet.zones.size();
      fleet.grow_to(node_count, zone_count);
      const size_t copy_count = fleet.run_moves();
      const std::vector<size_t> counts = fleet.count_replicas();
      EXPECT_EQ(copy_count,
                std::reduce(counts.begin() + static_cast<ptrdiff_t>(old_node_count), counts.end()));
      EXPECT_EQ(fleet.count_replica_sets(), node_count / 3);
      EXPECT_LE(compute_spread(counts), 1);
      EXPECT_LE(compute_spread(fleet.count_replicas(1)), 1);
      EXPECT_EQ(fleet.count_max_zone_replicas(), 1);
      fleet.expect_settled();
    }
  }
}

TEST(PlacementTest, growth_by_one_node_at_a_time_forms_whole_groups) {
  for (const size_t zone_count : {0, 3}) {
    Fleet fleet(400, 3);
    fleet.grow_to(3, zone_count);
    fleet.place_shards();
    for (size_t node_count = 4; node_count <= 30; ++node_count) {
      fleet.grow_to(node_count, zone_count);
      fleet.run_moves();
      EXPECT_GT(std::ranges::min(fleet.count_replicas()), 0);
      EXPECT_TRUE(node_count % 3 != 0 || fleet.count_replica_sets() == node_count / 3) << node_count;
    }
  }
}

TEST(PlacementTest, replacement_node_receives_exactly_the_replicas_of_a_displaced_one) {
  Fleet fleet(400, 3);
  fleet.grow_to(96, 3);
  fleet.place_shards();
  const size_t replica_count = fleet.count_replicas()[40];
  fleet.input.nodes[40] = NodeCondition::kDisplaced;
  fleet.add_node(fleet.zones[40].zone);
  EXPECT_EQ(fleet.run_moves(), replica_count);
  EXPECT_EQ(fleet.count_replica_sets(), 32);
}

TEST(PlacementTest, rebuild_without_a_spare_node_dissolves_one_group_until_the_node_returns) {
  Fleet fleet(400, 3);
  fleet.grow_to(96, 3);
  fleet.place_shards();
  fleet.input.nodes[40] = NodeCondition::kDisplaced;
  EXPECT_LE(fleet.run_moves(), 4 * 13);
  EXPECT_LE(fleet.count_replica_sets(), 32);
  EXPECT_EQ(std::ranges::max(fleet.count_replicas()), 13);
  fleet.input.nodes[40] = NodeCondition::kEligible;
  EXPECT_LE(fleet.run_moves(), 4 * 13);
  EXPECT_EQ(fleet.count_replica_sets(), 32);
}

TEST(PlacementTest, replicas_of_a_dead_zone_are_not_rebuilt_in_the_two_others) {
  Fleet fleet(40, 3);
  fleet.grow_to(12, 3);
  fleet.place_shards();
  for (NodeIndex node = 0; node < 12; node += 3) {
    fleet.input.nodes[node] = NodeCondition::kDisplaced;
  }
  EXPECT_EQ(fleet.run_moves(), 0);
  // Another zone still replaces its own nodes.
  fleet.input.nodes[1] = NodeCondition::kDisplaced;
  EXPECT_EQ(fleet.run_moves(), 10);
  EXPECT_EQ(fleet.count_max_zone_replicas(), 1);

  for (NodeIndex node = 0; node < 12; node += 3) {
    fleet.zones[node].is_counted = false;
  }
  fleet.run_moves();
  fleet.expect_settled();
}

TEST(PlacementTest, small_zone_leaves_the_replicas_of_the_others_in_place) {
  Fleet fleet(120, 3);
  fleet.grow_to(24, 3);
  fleet.place_shards();
  for (NodeIndex node = 0; node < 12; node += 3) {
    fleet.input.nodes[node] = NodeCondition::kDisplaced;
  }
  EXPECT_EQ(fleet.run_moves(), 60);
  EXPECT_EQ(fleet.count_replica_sets(), 8);
}

TEST(PlacementTest, cluster_whose_groups_each_fill_one_zone_converges_after_its_nodes_declare_zones) {
  Fleet fleet(90, 3);
  fleet.grow_to(9, 0);
  fleet.place_shards();
  for (NodeIndex node = 0; node < 9; ++node) {
    fleet.zones[node].zone = fmt::format("zone-{}", node / 3);
  }
  ASSERT_EQ(fleet.count_max_zone_replicas(), 3);
  EXPECT_EQ(fleet.run_moves(), 2 * 90);
  EXPECT_EQ(fleet.count_max_zone_replicas(), 1);
  EXPECT_EQ(fleet.count_replica_sets(), 3);
}

TEST(PlacementTest, two_zones_share_each_group_without_a_limit) {
  Fleet fleet(8, 3);
  for (const char* zone : {"a", "a", "a", "b", "b", "b"}) {
    fleet.add_node(zone);
  }
  fleet.place_shards();
  EXPECT_EQ(fleet.count_max_zone_replicas(), 2);
  EXPECT_EQ(compute_spread(fleet.count_replicas()), 0);
}

TEST(PlacementTest, serving_replica_stays_until_the_source_of_the_last_move_has_left) {
  Fleet fleet(1, 3);
  fleet.grow_to(6, 3);
  fleet.place_shards();
  fleet.input.nodes[1] = NodeCondition::kDisplaced;
  fleet.input.shards[0] = {.serving_nodes = {0, 1, 2}, .has_outgoing_voter = true, .is_converged = false};
  EXPECT_TRUE(plan_moves(fleet.get_rule(), fleet.input, fleet.plan_target(), 1).moves.empty());
  fleet.input.shards[0].serving_nodes = {0, 2};
  EXPECT_EQ(plan_moves(fleet.get_rule(), fleet.input, fleet.plan_target(), 1).moves.size(), 1);
}

// Interrupts the moves by random changes, each of which also plans a new target, as a new controller would.
void run_random_changes(uint64_t seed, size_t shard_count, size_t replica_count, size_t node_count,
                        size_t zone_count) {
  SCOPED_TRACE(fmt::format("seed={} shards={} replicas={} nodes={} zones={}", seed, shard_count,
                           replica_count, node_count, zone_count));
  std::mt19937_64 random(seed);
  Fleet fleet(shard_count, replica_count, seed);
  fleet.grow_to(node_count, zone_count);
  fleet.place_shards();
  const auto expect_no_zone_majority = [&] {
    if (zone_count >= 3 && replica_count > 1) {
      ASSERT_LE(fleet.count_max_zone_replicas(), replica_count == 3 ? 1 : replica_count / 2);
    }
  };
  for (int step = 0; step < 8; ++step) {
    for (size_t count = 1 + random() % (1 + node_count / 5); count > 0; --count) {
      const NodeIndex node = random() % fleet.zones.size();
      constexpr NodeCondition kConditions[] = {NodeCondition::kEligible, NodeCondition::kAbsent,
                                               NodeCondition::kDisplaced};
      if (random() % 3 == 0) {
        fleet.add_node(fleet.zones[node].zone);
      } else {
        fleet.input.nodes[node] = kConditions[random() % std::size(kConditions)];
      }
    }
    fleet.run_moves(random() % 12);
    expect_no_zone_majority();
  }
  std::ranges::replace(fleet.input.nodes, NodeCondition::kAbsent, NodeCondition::kEligible);
  if (!fleet.plan_target()) {
    std::ranges::fill(fleet.input.nodes, NodeCondition::kEligible);
  }
  fleet.run_moves();
  fleet.expect_settled();
  expect_no_zone_majority();
  if (zone_count < 3) {
    EXPECT_LE(compute_spread(fleet.count_replicas()), 1);
  }

  // Once all zones have equally many nodes that fill whole groups, no trace of the history remains.
  std::ranges::fill(fleet.input.nodes, NodeCondition::kEligible);
  std::map<std::string, size_t> zone_sizes;
  size_t zone_size = 0;
  for (const ZonedNode& node : fleet.zones) {
    zone_size = std::max(zone_size, ++zone_sizes[node.zone]);
  }
  zone_size = (zone_size + replica_count - 1) / replica_count * replica_count;
  for (auto& [zone, size] : zone_sizes) {
    for (; size < zone_size; ++size) {
      fleet.add_node(zone);
    }
  }
  fleet.run_moves();
  fleet.expect_settled();
  expect_no_zone_majority();
  EXPECT_EQ(fleet.count_replica_sets(), std::min(shard_count, fleet.zones.size() / replica_count));
  EXPECT_LE(compute_spread(fleet.count_replicas()), 1);
  EXPECT_LE(compute_spread(fleet.count_replicas(1)), 1);
}

TEST(PlacementTest, random_changes_keep_the_zone_rule_and_end_in_whole_groups) {
  for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    constexpr size_t kReplicaCounts[] = {1, 2, 3, 3, 3, 3, 4, 5, 7};
    const size_t replica_count = kReplicaCounts[random() % std::size(kReplicaCounts)];
    const size_t shard_count = 1 + random() % 80;
    const size_t node_count = 2 * replica_count + 3 + random() % 20;
    run_random_changes(seed, shard_count, replica_count, node_count, random() % 7);
  }
}

TEST(PlacementTest, random_changes_of_4000_shards_on_1000_nodes_end_in_whole_groups) {
  for (const size_t zone_count : {0, 3, 25}) {
    run_random_changes(zone_count, 4000, 3, 1000, zone_count);
  }
}

}  // namespace
}  // namespace driftless
