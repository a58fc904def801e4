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
    std::vector<ShardCandidates> sets;
    for (const ShardSetId set : routes.find_sets(*routes.all_shards)) {
      sets.push_back({set, routes.get_route(set).get_candidates(0)});
    }
    std::vector<size_t> shard_counts(routes.nodes.size());
    for (const NodeAssignment& assignment : chooser.assign_shards(now, routes, sets, 1)) {
      shard_counts[assignment.node] = routes.count_shards(assignment.sets);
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
  routes.summarize_shards();
  record_latencies(chooser, {31, 30, 32, 30, 40, 40});
  EXPECT_THAT(choose_shard_counts(chooser), ElementsAre(2, 1, 0, 3, 0, 0));
}

TEST_F(ReplicaChoiceTest, a_shard_with_fewer_replicas_joins_the_request_of_its_group) {
  ReplicaChooser chooser({});
  routes.shards[2].verified_replicas = 0b011;
  routes.summarize_shards();
  record_latencies(chooser, {31, 30, 32, 30, 40, 40});
  EXPECT_THAT(choose_shard_counts(chooser), ElementsAre(0, 3, 0, 3, 0, 0));
}

TEST_F(ReplicaChoiceTest, shards_with_the_same_replicas_in_any_order_form_a_group) {
  routes.shards[0].verified_replicas = routes.shards[2].verified_replicas = 0b011;
  routes.shards[1] = {{2, 1, 0}, 0b110};
  routes.shards[3].expected_exclusion = routes.shards[4].expected_exclusion = proto::EXCLUSION_DRIFTED;
  routes.summarize_shards();
  ASSERT_EQ(routes.groups.size(), 4);
  EXPECT_THAT(*routes.groups[0].shards, ElementsAre(ShardId{0}, ShardId{1}, ShardId{2}));
  EXPECT_EQ(routes.groups[0].route.verified_replicas, 0b011);
  const std::vector shards{ShardId{1}, ShardId{5}};
  EXPECT_THAT(routes.find_sets(shards),
              ElementsAre(routes.get_group(ShardId{5}), routes.get_single_set(ShardId{1})));
}

}  // namespace
}  // namespace driftless
