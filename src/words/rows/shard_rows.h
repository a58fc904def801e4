// The rows of one index snapshot in a single numbering.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "index/attributes/row_bitmap.h"
#include "index/snapshot.h"
#include "index/store/segment.h"

namespace driftless {

// The index of the row's segment in the snapshot, and then kRowBits of row.
using ShardRow = uint32_t;

// Calls run_task with each index below task_count, on any threads, and returns when all calls have.
using TaskRunner = absl::FunctionRef<void(size_t task_count, absl::FunctionRef<void(size_t)> run_task)>;

// Calls visit with each index below segment_count. The work on one segment is too short for a task of its
// own.
inline void visit_in_parallel(TaskRunner run_tasks, size_t segment_count,
                              absl::FunctionRef<void(size_t)> visit) {
  constexpr size_t kSegmentsPerTask = 4;
  run_tasks((segment_count + kSegmentsPerTask - 1) / kSegmentsPerTask, [&](size_t task_index) {
    const size_t end = std::min(segment_count, (task_index + 1) * kSegmentsPerTask);
    for (size_t index = task_index * kSegmentsPerTask; index < end; ++index) {
      visit(index);
    }
  });
}

// The snapshot must outlive it.
class ShardRows {
 public:
  explicit ShardRows(const IndexSnapshot& snapshot) : views_(snapshot.get_segments()) {}

  static ShardRow make_row(size_t segment_index, uint32_t row) { return segment_index << kRowBits | row; }
  static uint32_t get_segment_row(ShardRow row) { return row & (Segment::kMaxCapacity - 1); }
  std::span<const SegmentView> get_views() const { return views_; }
  const SegmentView& get_view(ShardRow row) const { return views_[row >> kRowBits]; }
  const Segment& get_segment(ShardRow row) const { return *get_view(row).segment; }

  bool is_visible(ShardRow row) const { return is_row_visible(get_view(row), get_segment_row(row)); }
  RowId get_id(ShardRow row) const { return get_segment(row).get_id(get_segment_row(row)); }
  Version get_version(ShardRow row) const { return get_segment(row).get_version(get_segment_row(row)); }

  ShardRow get_end() const {
    return views_.empty() ? 0 : make_row(views_.size() - 1, 0) + views_.back().row_count;
  }
  RowBitmap create_bitmap() const { return RowBitmap(get_end()); }
  RowBitmap join_segments(const SegmentRows& segment_rows) const {
    RowBitmap rows = create_bitmap();
    for (size_t index = 0; index < views_.size(); ++index) {
      rows.insert_shifted(segment_rows[index], make_row(index, 0));
    }
    return rows;
  }

 private:
  std::span<const SegmentView> views_;
};

}  // namespace driftless
