#include "placement/shard_map.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>

#include "proto/shard_map.pb.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

std::set<ShardId> collect_shards(const ShardMap& map, std::string_view prefix, uint64_t first_index) {
  std::set<ShardId> shards;
  for (uint64_t index = first_index; index < first_index + 200; ++index) {
    shards.insert(map.find_passage_shard(fmt::format("{}{}", prefix, index)));
  }
  return shards;
}

TEST(ShardMap, routes_all_passages_of_a_document_to_its_shard) {
  const ShardMap map(8);
  EXPECT_THAT(collect_shards(map, "lease#", 0), ElementsAre(map.find_document_shard("lease")));
  EXPECT_THAT(collect_shards(map, "a#1#", 131072 - 200), ElementsAre(map.find_document_shard("a#1")));
}

TEST(ShardMap, routes_other_ids_as_the_legacy_map_does) {
  const ShardMap map(400);
  const ShardMap legacy_map = ShardMap::create_legacy(400);
  for (const char* id : {"a", "#1", "a#", "a#01", "a#-1", "a#1x", "a#131072", "a#99999999999999999999999"}) {
    EXPECT_EQ(map.find_passage_shard(id), legacy_map.find_passage_shard(id)) << id;
  }
  EXPECT_EQ(collect_shards(ShardMap(8), "invoice#", 131072).size(), 8);
}

TEST(ShardMap, legacy_map_spreads_a_document) {
  EXPECT_EQ(collect_shards(ShardMap::create_legacy(8), "lease#", 0).size(), 8);
}

TEST(ShardMap, split_divides_the_parent_evenly_and_moves_no_other_key) {
  const ShardMap map = ShardMap(4).with_split_counts({2, 1, 0});
  const ShardMap next_map = map.with_split_counts({2, 2, 0});
  EXPECT_THAT(map.get_shards(), ElementsAre(ShardId{1}, ShardId{2}, ShardId{3}, ShardId{4}, ShardId{5}));
  EXPECT_TRUE(map.is_pending_child(ShardId{6}) && !map.is_pending_child(ShardId{5}));
  std::map<ShardId, int> child_counts;
  for (int index = 0; index < 40000; ++index) {
    const std::string id = std::to_string(index);
    if (map.find_document_shard(id) == ShardId{1}) {
      ++child_counts[next_map.find_document_shard(id)];
    } else {
      ASSERT_EQ(next_map.find_document_shard(id), map.find_document_shard(id));
    }
  }
  EXPECT_EQ(child_counts.size(), 2);
  EXPECT_NEAR(child_counts[ShardId{6}], 5000, 300);
  EXPECT_NEAR(child_counts[ShardId{7}], 5000, 300);
}

TEST(ShardMap, repeated_splits_cover_each_key_once_and_reuse_no_id) {
  const ShardMap first_map(3);
  for (uint32_t count = 0; count < 100; ++count) {
    const ShardMap map =
        ShardMap::decode(first_map.with_split_counts({count, count, count}).encode()).value();
    std::vector<ShardId> successors;
    for (const ShardId shard : first_map.get_shards()) {
      std::ranges::copy(map.list_successors(shard), std::back_inserter(successors));
    }
    std::ranges::sort(successors);
    ASSERT_THAT(map.get_shards(), ElementsAreArray(successors));
    ASSERT_EQ(map.get_shards().front(), ShardId{count});
    double share = 0;
    for (const ShardId shard : map.get_shards()) {
      share += map.compute_key_share(shard);
    }
    ASSERT_NEAR(share, 1, 1e-9);
    for (int index = 0; index < 50; ++index) {
      const std::string id = fmt::format("{}-{}", count, index);
      const ShardId expected_shard = map.find_passage_shard(id);
      for (uint32_t number = 0; number < map.get_shard_id_limit(); ++number) {
        ASSERT_EQ(first_map.covers_passage(ShardId{number}, id),
                  map.is_self_or_ancestor(ShardId{number}, expected_shard));
      }
    }
  }
}

TEST(ShardMap, floor_shard_is_never_removed) {
  const ShardMap map = ShardMap(2).with_split_counts({3, 3, 2});
  EXPECT_FALSE(map.is_removed(ShardId{0}));
  EXPECT_TRUE(map.is_removed(ShardId{1}));
  EXPECT_FALSE(map.is_removed(ShardId{2}));
}

TEST(ShardMap, merge_keeps_every_split_of_both_maps) {
  proto::ShardMap map = ShardMap(4).with_split_counts({3, 1, 1}).encode();
  const proto::ShardMap other = ShardMap(4).with_split_counts({2, 2, 0}).encode();
  EXPECT_TRUE(merge_shard_map(map, other));
  EXPECT_EQ(ShardMap::decode(map)->get_split_counts(), (SplitCounts{3, 2, 1}));
  EXPECT_FALSE(merge_shard_map(map, other));
}

TEST(ShardMap, refuses_contradictory_split_counts) {
  EXPECT_FALSE(ShardMap::decode(ShardMap(2).with_split_counts({1, 2, 0}).encode()));
  EXPECT_FALSE(ShardMap::decode(ShardMap(2).with_split_counts({2, 1, 2}).encode()));
}

}  // namespace
}  // namespace driftless
