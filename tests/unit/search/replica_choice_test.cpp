#include "search/replica_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/search/grouped_routes.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

class ReplicaChoiceTest : public testing::Test {
 protected:
  void record_latencies(ReplicaChooser& chooser, const std::vector<int>& latencies_ms) const {
    for (size_t node = 0; node < latencies_ms.size(); ++node) {
      PeerLoad& load = chooser.get_load(routes.nodes[node]);
      load.record_latency(now, load.record_request(now - milliseconds(latencies_ms[node]), 3), 3);
      load.release_units(3);
      load.record_end(now, {});
    }
  }

  // Returns the number of shards for each node.
  std::vector<size_t> choose_shard_counts(ReplicaChooser& chooser) const {
    std::vector<ShardCandidates> shards;
    shards.reserve(routes.shards.size());
    for (uint32_t index = 0; const ShardRoute& route : routes.shards) {
      shards.push_back({ShardId{index++}, route.get_candidates(0)});
    }
    std::vector<size_t> shard_counts(routes.nodes.size());
    for (const NodeAssignment& assignment : chooser.assign_shards(now, routes, shards, 1)) {
      shard_counts[assignment.node] = assignment.shards.size();
    }
    return shard_counts;
  }

  RouteTable routes = make_grouped_routes(2);
  TimePoint now{std::chrono::hours(1)};
};

TEST_F(ReplicaChoiceTest, uses_the_fastest_node_of_each_group_until_it_is_busy) {
  ReplicaChooser chooser({});
  record_latencies(chooser, {40, 30, 50, 50, 50, 30});
  EXPECT_THAT(choose_shard_counts(chooser), ElementsAre(0, 3, 0, 0, 0, 3));
  chooser.get_load(routes.nodes[1]).record_request(now, 6);
  EXPECT_THAT(choose_shard_counts(chooser), ElementsAre(3, 0, 0, 0, 0, 3));
}

TEST_F(ReplicaChoiceTest, spares_the_only_verified_replica_of_a_shard) {
  ReplicaChooser chooser({});
  routes.shards[2].verified_replicas = 0b010;
  record_latencies(chooser, {31, 30, 32, 30, 40, 40});
  EXPECT_THAT(choose_shard_counts(chooser), ElementsAre(2, 1, 0, 3, 0, 0));
}

TEST_F(ReplicaChoiceTest, spreads_over_the_primaries_unless_one_is_much_slower) {
  ReplicaChooser chooser({.replica_choice = ReplicaChoice::kSpread});
  record_latencies(chooser, {40, 30, 40, 30, 40, 200});
  EXPECT_THAT(choose_shard_counts(chooser), ElementsAre(1, 1, 1, 2, 1, 0));
}

TEST_F(ReplicaChoiceTest, spreads_by_default_only_over_large_shards_with_spare_nodes_and_gateways) {
  ReplicaChooser chooser({});
  const auto choose_after_reply = [&](int latency_ms, size_t shard_row_count) {
    now += std::chrono::seconds(1);
    chooser.record_round_trip(milliseconds(3));
    chooser.record_reply(now, milliseconds(latency_ms), 3, shard_row_count);
    return chooser.get_choice(routes);
  };
  EXPECT_EQ(choose_after_reply(10, 100'000), ReplicaChoice::kFewestNodes);
  EXPECT_EQ(choose_after_reply(24, 5'000'000), ReplicaChoice::kSpread);
  EXPECT_EQ(chooser.get_choice(make_grouped_routes(100)), ReplicaChoice::kFewestNodes);
  RouteTable fleet = make_grouped_routes(100);
  fleet.aggregation_tier = build_aggregation_tier(fleet, std::vector<NodeRoute>(20), 0, {});
  EXPECT_EQ(chooser.get_choice(fleet), ReplicaChoice::kSpread);
  EXPECT_EQ(choose_after_reply(15, 5'000'000), ReplicaChoice::kSpread);
  EXPECT_EQ(choose_after_reply(22, 5'000'000), ReplicaChoice::kFewestNodes);
  EXPECT_EQ(choose_after_reply(31, 5'000'000), ReplicaChoice::kFewestNodes);
}

TEST_F(ReplicaChoiceTest, spreads_many_small_shards_only_while_messages_are_quick) {
  ReplicaChooser chooser({});
  chooser.record_round_trip(milliseconds(1));
  chooser.record_reply(now, milliseconds(10), 100, 5000);
  EXPECT_EQ(chooser.get_choice(routes), ReplicaChoice::kSpread);
  for (int count = 0; count < 200; ++count) {
    chooser.record_round_trip(milliseconds(5));
  }
  EXPECT_EQ(chooser.get_choice(routes), ReplicaChoice::kFewestNodes);
}

TEST_F(ReplicaChoiceTest, prefers_a_fetch_only_for_small_shards_on_a_fast_network) {
  const auto is_fetch_preferred = [this](int round_trip_us, size_t shard_row_count) {
    ReplicaChooser chooser({});
    chooser.record_round_trip(std::chrono::microseconds(round_trip_us));
    chooser.record_reply(now, milliseconds(10), 3, shard_row_count);
    return chooser.is_fetch_preferred();
  };
  EXPECT_TRUE(is_fetch_preferred(100, 5000));
  EXPECT_FALSE(is_fetch_preferred(2000, 5000));
  EXPECT_FALSE(is_fetch_preferred(100, 5'000'000));
}

TEST_F(ReplicaChoiceTest, aggregators_take_turns_except_a_slow_one) {
  const std::vector<NodeRoute> gateways{{"a"}, {"b"}, {"c"}};
  routes = *build_aggregation_tier(routes, gateways, 0, {.min_node_count = 1});
  ReplicaChooser chooser({});
  record_latencies(chooser, {25, 49, 30});
  std::vector<std::vector<size_t>> choices(3);
  for (std::vector<size_t>& choice : choices) {
    choice = choose_shard_counts(chooser);
    now += SearchOptions().get_turn_duration();
  }
  EXPECT_THAT(choices, testing::UnorderedElementsAre(ElementsAre(6, 0, 0), ElementsAre(0, 0, 6),
                                                     ElementsAre(0, 0, 6)));
}

TEST_F(ReplicaChoiceTest, gateways_with_different_clocks_agree_on_the_turn) {
  const milliseconds skew(123'456);
  const milliseconds reference_offset(777'005);
  TurnClock first_clock(milliseconds(10));
  TurnClock second_clock(milliseconds(10));
  first_clock.record_arrival(routes.nodes[0], now, now + reference_offset);
  for (const int delay_ms : {40, 0, 90}) {
    second_clock.record_arrival(routes.nodes[0], now + skew, now + reference_offset + milliseconds(delay_ms));
  }
  EXPECT_EQ(first_clock.get_turn(now, routes), second_clock.get_turn(now + skew, routes));
}

}  // namespace
}  // namespace driftless
