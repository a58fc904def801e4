#include "placement/shard_map.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <random>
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
  const ShardMap map(4);
  const ShardMap next_map = map.split_shard(ShardId{1}).value();
  EXPECT_EQ(next_map.get_version(), map.get_version() + 1);
  EXPECT_THAT(next_map.get_shards(), ElementsAre(ShardId{0}, ShardId{2}, ShardId{3}, ShardId{4}, ShardId{5}));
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
  EXPECT_NEAR(child_counts[ShardId{4}], 5000, 300);
  EXPECT_NEAR(child_counts[ShardId{5}], 5000, 300);
}

TEST(ShardMap, repeated_splits_cover_each_hash_once_and_reuse_no_id) {
  std::mt19937 random(1);
  ShardMap map(3);
  std::set<ShardId> retired_shards;
  for (int step = 0; step < 100; ++step) {
    const ShardId parent = map.get_shards()[random() % map.get_shards().size()];
    const ShardMap next_map = map.split_shard(parent).value();
    map = ShardMap::decode(next_map.encode()).value();
    ASSERT_THAT(map.get_shards(), ElementsAreArray(next_map.get_shards()));
    retired_shards.insert(parent);
    ASSERT_FALSE(map.find_range(parent));
    std::map<std::pair<uint32_t, uint64_t>, uint64_t> last_hashes;
    for (const ShardId shard : map.get_shards()) {
      ASSERT_FALSE(retired_shards.contains(shard));
      const HashRange range = map.find_range(shard).value();
      last_hashes[{range.bucket, range.first_hash}] = range.last_hash;
    }
    std::pair<uint32_t, uint64_t> expected_start;
    for (const auto& [start, last_hash] : last_hashes) {
      ASSERT_EQ(start, expected_start);
      expected_start = {start.first + (last_hash == UINT64_MAX ? 1 : 0), last_hash + 1};
    }
    ASSERT_EQ(expected_start, (std::pair<uint32_t, uint64_t>(3, 0)));
  }
}

TEST(ShardMap, refuses_to_split_an_unknown_shard_or_a_legacy_map) {
  EXPECT_FALSE(ShardMap(2).split_shard(ShardId{2}));
  EXPECT_FALSE(ShardMap::create_legacy(2).split_shard(ShardId{0}));
}

TEST(ShardMap, refuses_ranges_with_a_gap_or_a_shared_shard) {
  const proto::ShardMap valid = ShardMap(2).split_shard(ShardId{0}).value().encode();
  proto::ShardMap with_gap = valid;
  with_gap.mutable_split_ranges(0)->set_first_hash(1);
  EXPECT_FALSE(ShardMap::decode(with_gap));
  for (const uint32_t shard : {1, 2}) {
    proto::ShardMap with_shared_shard = valid;
    with_shared_shard.mutable_split_ranges(1)->set_shard(shard);
    EXPECT_FALSE(ShardMap::decode(with_shared_shard));
  }
}

}  // namespace
}  // namespace driftless
