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
  add_array(&sketches.max_level_norms, 1);
  add_array(&sketches.level_shifts, 1);
  add_array(sketches.squared_norms, block_count);
  add_array(sketches.groups[0], block_count * get_first_stored_group(kStageCount));
  for (const std::vector<LayoutEntry>& list : duplicate_lists) {
    add_array(list.data(), list.size());
  }
  return hash;
}

SketchStorage::SketchStorage(size_t cluster_count, size_t tile_count)
    : axes(cluster_count, PageSize::kHuge),
      boxes(tile_count, PageSize::kHuge),
      entries(tile_count * kTileBlockCount, PageSize::kHuge),
      squared_norms(tile_count * kTileBlockCount, PageSize::kHuge),
      groups(tile_count * kTileBlockCount * get_first_stored_group(kStageCount), PageSize::kHuge) {}

}  // namespace driftless
