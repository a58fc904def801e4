#include "index/layout/layout.h"

#include "common/hash.h"

namespace driftless {

uint64_t Cluster::compute_checksum() const {
  uint64_t hash = sketches.row_count;
  const auto add_array = [&](const auto* elements, size_t count) {
    hash = hash_bytes({reinterpret_cast<const char*>(elements), count * sizeof(*elements)}, hash);
  };
  const size_t tile_count = get_tile_count(sketches.row_count);
  const size_t block_count = tile_count * kTileBlockCount;
  add_array(axes, 1);
  add_array(sketches.boxes, tile_count);
  add_array(sketches.tags, block_count);
  add_array(&sketches.max_errors, 1);
  add_array(&sketches.packings, 1);
  for (size_t stage = 0; stage < kStageCount; ++stage) {
    add_array(sketches.groups[stage], block_count * get_stored_group_count(stage));
    add_array(sketches.squared_norms[stage], block_count);
  }
  for (const std::vector<LayoutEntry>& list : duplicate_lists) {
    add_array(list.data(), list.size());
  }
  return hash;
}

SketchStorage::SketchStorage(size_t cluster_count, size_t tile_count)
    : axes(cluster_count, PageSize::kHuge),
      boxes(tile_count, PageSize::kHuge),
      entries(tile_count * kTileBlockCount, PageSize::kHuge) {
  const size_t block_count = tile_count * kTileBlockCount;
  for (size_t stage = 0; stage < kStageCount; ++stage) {
    groups.emplace_back(block_count * get_stored_group_count(stage), PageSize::kHuge);
    squared_norms.emplace_back(block_count, PageSize::kHuge);
  }
}

}  // namespace driftless
