// A secondary index that lets a search skip most of a range of rows.
#pragma once

#include <bit>
#include <memory>
#include <vector>

#include "index/kernels/kernels.h"
#include "index/store/mapped_array.h"
#include "index/store/segment.h"

namespace driftless {

// A row of a layout's segments or, if is_duplicate_list(), several rows with the same code.
class LayoutEntry {
 public:
  static constexpr size_t kMaxSegmentCount = size_t{1} << 15;

  LayoutEntry() = default;
  LayoutEntry(size_t segment_index, uint32_t row) : bits_(segment_index << kRowBits | row) {}
  static LayoutEntry refer_to_duplicates(size_t list_index) {
    LayoutEntry entry;
    entry.bits_ = kDuplicateFlag | list_index;
    return entry;
  }

  bool is_duplicate_list() const { return (bits_ & kDuplicateFlag) != 0; }
  size_t get_list_index() const { return bits_ & ~kDuplicateFlag; }
  size_t get_segment_index() const { return bits_ >> kRowBits; }
  uint32_t get_row() const { return bits_ & (Segment::kMaxCapacity - 1); }

 private:
  static constexpr uint32_t kDuplicateFlag = uint32_t{1} << 31;
  uint32_t bits_;
};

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

struct PositionRange {
  RowPosition begin = 0;
  RowPosition end = 0;
};

// Holds every row of `positions` that was not deleted when it was built, and is immutable from then on. It
// only selects rows: distances always come from the segments, and so does visibility.
struct Layout {
  PositionRange positions;
  std::vector<uint64_t> segment_numbers;  // By LayoutEntry::get_segment_index(), ascending.
  size_t row_count = 0;
  double initial_live_estimate = 0;  // estimate_live_rows() of positions, when it was built.
  // One per cluster, and then padding. No cluster is empty.
  std::vector<BiasedCode> centroids;
  std::vector<int32_t> centroid_norms;
  std::vector<Cluster> clusters;
  std::unique_ptr<SketchStorage> storage;
};

using LayoutPointer = std::shared_ptr<const Layout>;

}  // namespace driftless
