#include "gateway/replica_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace driftless {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

// Three groups of three nodes. Each group has three shards, whose primaries differ.
class ReplicaChoiceTest : public testing::Test {
 protected:
  ReplicaChoiceTest() {
    topology.nodes.resize(9);
    topology.shards.resize(9);
    topology.inherit_loads(nullptr);
    for (uint32_t shard = 0; shard < 9; ++shard) {
      for (uint32_t replica = 0; replica < 3; ++replica) {
        topology.add_replica(shard, shard / 3 * 3 + replica);
      }
      topology.shards[shard].primary_node = shard;
    }
  }

  void set_shard_times(const std::vector<int>& times_ms) {
    const TimePoint now = Clock::now();
    for (size_t node = 0; node < times_ms.size(); ++node) {
      NodeLoad& load = topology.nodes[node].loads->scans;
      const milliseconds time(times_ms[node]);
      load.record_reply(now, load.record_request(now - time, 1), time);
    }
  }

  // Returns the number of shards for each node.
  std::vector<size_t> choose_shard_counts(ReplicaChoice choice) {
    std::vector<uint32_t> shards(9);
    std::iota(shards.begin(), shards.end(), 0);
    std::vector<size_t> shard_counts(9);
    std::vector<uint32_t> assigned_shards;
    for (const NodeAssignment& assignment :
         choose_scan_replicas(topology, shards, std::vector(9, 7U), choice)) {
      shard_counts[assignment.node] = assignment.shards.size();
      assigned_shards.insert(assigned_shards.end(), assignment.shards.begin(), assignment.shards.end());
    }
    EXPECT_THAT(assigned_shards, testing::UnorderedElementsAreArray(shards));
    return shard_counts;
  }

  Topology topology;
};

TEST_F(ReplicaChoiceTest, uses_the_fastest_node_of_a_group_and_splits_only_a_slow_group) {
  set_shard_times({40, 30, 50, 50, 50, 30, 100, 110, 120});
  EXPECT_THAT(choose_shard_counts(ReplicaChoice::kFewestNodes), ElementsAre(0, 3, 0, 0, 0, 3, 1, 1, 1));
}

TEST_F(ReplicaChoiceTest, spreads_over_the_primaries_unless_one_is_much_slower) {
  set_shard_times({40, 30, 50, 30, 40, 200, 30, 30, 30});
  EXPECT_THAT(choose_shard_counts(ReplicaChoice::kSpread), ElementsAre(1, 1, 1, 2, 1, 0, 1, 1, 1));
}

TEST(NodeLoadTest, expects_more_latency_from_a_silent_node_and_little_more_after_one_stall) {
  NodeLoad load;
  const TimePoint start_time = Clock::now();
  load.record_reply(start_time, load.record_request(start_time - milliseconds(12), 2), milliseconds(10));
  EXPECT_NEAR(load.estimate_latency(start_time).compute_seconds(3), 0.017, 1e-6);

  const NodeLoad::Request stalled = load.record_request(start_time, 2);
  const TimePoint reply_time = start_time + milliseconds(200);
  EXPECT_GT(load.estimate_latency(reply_time).compute_seconds(3), 0.2);
  load.record_reply(reply_time, stalled, milliseconds(198));
  EXPECT_LT(load.estimate_latency(reply_time).compute_seconds(3), 0.03);
}

}  // namespace
}  // namespace driftless
