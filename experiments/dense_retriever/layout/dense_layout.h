// The layout of formats 1 and 2: clusters of similar rows, and a sketch of each row's code.
#pragma once

#include <bit>
#include <memory>
#include <vector>

#include "index/dense/kernels/kernels.h"
#include "index/layout/layout.h"
#include "index/store/mapped_array.h"

namespace driftless {

// Similar rows, sketched along their own principal axes.
struct Cluster {
  uint64_t compute_checksum() const;

  uint64_t checksum = 0;
  const ClusterAxes* axes = nullptr;
  std::vector<SketchChunk> chunks;                        // Their tags are LayoutEntry values.
  std::vector<std::vector<LayoutEntry>> duplicate_lists;  // Each is ordered by ID.
};

// The memory that clusters point into. A cluster's axes precede its chunks, so one stream prefetches both.
struct SketchStorage {
  static constexpr size_t kAxesLineCount = sizeof(ClusterAxes) / sizeof(SketchChunk::Line);

  SketchStorage(size_t cluster_count, size_t tile_count);

  // Thread-safe.
  SketchChunk::Line* allocate_cluster(size_t tile_count) {
    return &lines[used_line_count.fetch_add(kAxesLineCount + SketchChunk::get_max_line_count(tile_count))];
  }

  MappedArray<SketchChunk::Line> lines;
  std::atomic<size_t> used_line_count = 0;  // Duplicates leave the other lines untouched.
};

// It only selects rows: distances always come from the segments' codes.
struct DenseLayout : Layout {
  size_t get_size_bytes() const override { return storage->used_line_count * sizeof(SketchChunk::Line); }

  // One per cluster, and then padding. No cluster is empty.
  std::vector<BiasedCode> centroids;
  std::vector<int32_t> centroid_norms;
  std::vector<Cluster> clusters;
  std::unique_ptr<SketchStorage> storage;
};

inline const DenseLayout& get_dense_layout(const LayoutPointer& layout) {
  return static_cast<const DenseLayout&>(*layout);
}

}  // namespace driftless
