#include "controller/planning/placement.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

namespace driftless {
namespace {

size_t compute_spread(const std::map<std::string, size_t>& counts) {
  const auto [minimum, maximum] =
      std::ranges::minmax_element(counts, {}, [](const auto& entry) { return entry.second; });
  return maximum->second - minimum->second;
}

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
    std::vector<std::string> nodes;
    std::map<std::string, size_t> replica_counts;
    for (uint32_t index = 0; index < node_count; ++index) {
      replica_counts[nodes.emplace_back(fmt::format("node-{}", index))] = 0;
    }
    std::map<std::string, size_t> primary_counts = replica_counts;
    std::map<std::string, std::set<std::string>> peers;
    for (const std::vector<std::string>& chosen : place_shards(shard_count, replica_count, nodes)) {
      ASSERT_EQ(std::set(chosen.begin(), chosen.end()).size(), replica_count);
      ++primary_counts[chosen.front()];
      for (const std::string& node : chosen) {
        ++replica_counts[node];
        peers[node].insert(chosen.begin(), chosen.end());
        ASSERT_LE(peers[node].size(), 2 * replica_count - 1);
      }
    }
    const auto is_outside_group = [&, limit = replica_count](const auto& entry) {
      return entry.second.size() > limit;
    };
    EXPECT_LT(std::ranges::count_if(peers, is_outside_group), 2 * replica_count);
    EXPECT_LE(compute_spread(replica_counts), 1);
    EXPECT_LE(compute_spread(primary_counts), 1);
  }
}

}  // namespace
}  // namespace driftless
