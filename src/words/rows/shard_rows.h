// The rows of one index snapshot in a single numbering, so that a set of them is one bitmap.
#pragma once

#include <span>

#include "index/attributes/row_bitmap.h"
#include "index/snapshot.h"
#include "index/store/segment.h"

namespace driftless {

// The index of the row's segment in the snapshot, and then kRowBits of row.
using ShardRow = uint32_t;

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
  // Appends one bitmap for each segment.
  void split_segments(const RowBitmap& rows, SegmentRows& output) const {
    for (size_t index = 0; index < views_.size(); ++index) {
      const size_t row_count = views_[index].row_count;
      output.emplace_back(row_count).insert_bits(
          std::as_bytes(rows.get_words()).subspan(make_row(index, 0) / 8, (row_count + 7) / 8));
    }
  }

 private:
  std::span<const SegmentView> views_;
};

}  // namespace driftless
