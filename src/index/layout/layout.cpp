#include "index/layout/layout.h"

namespace driftless {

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
