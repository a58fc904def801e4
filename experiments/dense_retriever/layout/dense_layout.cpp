#include "index/dense/layout/dense_layout.h"

#include "common/hash.h"

namespace driftless {

uint64_t Cluster::compute_checksum() const {
  uint64_t hash = 0;
  const auto add_array = [&](const auto* elements, size_t count) {
    hash = hash_bytes({reinterpret_cast<const char*>(elements), count * sizeof(*elements)}, hash);
  };
  add_array(axes, 1);
  add_array(chunks.data(), chunks.size());
  for (const SketchChunk& chunk : chunks) {
    add_array(chunk.get_lines().data(), chunk.get_lines().size());
  }
  for (const std::vector<LayoutEntry>& list : duplicate_lists) {
    add_array(list.data(), list.size());
  }
  return hash;
}

SketchStorage::SketchStorage(size_t cluster_count, size_t tile_count)
    : lines(cluster_count * kAxesLineCount + SketchChunk::get_max_line_count(tile_count), PageSize::kHuge) {}

}  // namespace driftless
