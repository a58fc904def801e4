// Property: on every instruction set, a mask keeps exactly the positions that all its conditions keep.
#include <gtest/gtest.h>

#include <bitset>
#include <random>

#include "index/cells/kernels/cell_kernels.h"

namespace driftless {
namespace {

using BlockPositions = std::bitset<FilterIndex::kBlockPositionCount>;

// Owns the arrays of a random BlockCondition.
struct RandomCondition {
  RandomCondition(size_t tile_count, std::mt19937_64& random) {
    lists.resize(random() % 3);
    for (std::vector<Slot>& list : lists) {
      list.resize(random() % (size_t{1} << random() % 15));
      for (Slot& position : list) {
        position = random() % (tile_count * kTileRowCount);
        kept_positions.set(position);
      }
      condition.lists.emplace_back(list);
    }
    const auto add_bitmap = [&](std::vector<LaneMask>& bitmap) {
      bitmap.resize((tile_count + kLineTileCount - 1) / kLineTileCount * kLineTileCount);
      for (size_t tile = 0; tile < tile_count; ++tile) {
        bitmap[tile] = random() % 2 == 0 ? random() : 0;
        visit_bits(bitmap[tile], [&](size_t lane) { kept_positions.set(tile * kTileRowCount + lane); });
      }
      return bitmap.data();
    };
    if (random() % 3 == 0) {
      condition.bitmaps.push_back(add_bitmap(value_bitmap));
    }
    if (random() % 3 == 0) {
      kept_positions.flip();
      condition.duplicate_bitmap = add_bitmap(duplicate_bitmap);
    }
  }

  std::vector<std::vector<Slot>> lists;
  std::vector<LaneMask> value_bitmap;
  std::vector<LaneMask> duplicate_bitmap;
  BlockCondition condition;
  BlockPositions kept_positions;
};

TEST(BlockMaskTest, keeps_the_intersection_of_its_conditions) {
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    std::mt19937_64 random(1);
    BlockMask mask{};
    for (int round = 0; round < 150; ++round) {
      const size_t tile_count =
          random() % 2 == 0 ? kMaxPartitionTileCount : 1 + random() % kMaxPartitionTileCount;
      mask.reset_tiles(tile_count);
      // Both sparse and dense masks occur.
      for (size_t count = random() % 6; count > 0; --count) {
        std::ranges::for_each(mask.tiles, [&](uint64_t& tiles) { tiles &= random(); });
      }
      BlockPositions expected;
      for (size_t position = 0; position < expected.size(); ++position) {
        expected[position] = mask.has_tile(position / kTileRowCount);
      }
      for (size_t count = 1 + random() % 3; count > 0; --count) {
        const RandomCondition condition(tile_count, random);
        get_cell_kernels(instruction_set).restrict_mask(condition.condition, mask);
        expected &= condition.kept_positions;
      }
      BlockPositions actual;
      for (size_t tile = 0; tile < kMaxPartitionTileCount; ++tile) {
        ASSERT_EQ(mask.has_tile(tile), mask.get_lanes(tile) != 0) << "round " << round << ", tile " << tile;
        visit_bits(mask.get_lanes(tile), [&](size_t lane) { actual.set(tile * kTileRowCount + lane); });
      }
      ASSERT_EQ((actual ^ expected).count(), 0) << "round " << round;
    }
  }
}

}  // namespace
}  // namespace driftless
