// One search's filter over its segments.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "index/attributes/filter_evaluation.h"
#include "index/store/segment.h"

namespace driftless {

// A row, by the index of its segment among those of a search.
struct SearchRow {
  uint32_t segment;
  uint32_t row;
};

// Tests single rows by their attributes, until bitmaps of the accepted rows have been built. The const
// methods are thread-safe, also beside one thread that builds the bitmaps. The arguments must outlive it.
class RowFilter {
 public:
  RowFilter(const Filter& filter, std::span<const SegmentView* const> segments);
  // Starts with all its bitmaps.
  RowFilter(const SegmentRows& accepted_rows, std::span<const SegmentView* const> segments);

  // Returns the cost of build_bitmaps() if the filter accepts few of the segments' row_count rows.
  WorkCost estimate_bitmap_cost(size_t row_count) const;

  // Continues to build the bitmaps until cost reaches max_cost.
  void build_bitmaps(WorkCost& cost, WorkCost max_cost);
  bool has_all_bitmaps() const { return get_bitmap_count() == segments_.size(); }
  // These require has_all_bitmaps(), and include deleted rows. A segment without accepted rows has no bitmap.
  size_t get_accepted_row_count() const { return accepted_row_count_; }
  const std::optional<RowBitmap>& get_bitmap(size_t segment) const { return bitmaps_[segment]; }

  // True if the row's segment has been evaluated, and the row was rejected.
  bool is_rejected_by_bitmap(SearchRow row) const {
    return row.segment < get_bitmap_count() &&
           !(bitmaps_[row.segment] && bitmaps_[row.segment]->contains(row.row));
  }
  void prefetch_bitmap(SearchRow row) const {
    if (row.segment < get_bitmap_count() && bitmaps_[row.segment]) {
      bitmaps_[row.segment]->prefetch_row(row.row);
    }
  }
  // Loads what accepts_row() will read for the first kMaxPrefetchedRowCount rows, with their cache misses
  // overlapping.
  static constexpr size_t kMaxPrefetchedRowCount = 16;
  void prefetch_rows(std::span<const SearchRow> rows) const;
  bool accepts_row(SearchRow row, WorkCost& cost) const;

 private:
  size_t get_bitmap_count() const { return bitmap_count_.load(std::memory_order_acquire); }
  // Starts to load the tables of a few segments from first_segment on.
  void prefetch_segments(size_t first_segment) const;

  const Filter& filter_;
  const std::span<const SegmentView* const> segments_;
  WorkCost lookup_cost_{};
  std::vector<std::optional<RowBitmap>> bitmaps_;  // By segment. The first bitmap_count_ are immutable.
  std::atomic<size_t> bitmap_count_ = 0;
  size_t accepted_row_count_ = 0;
  std::optional<FilterEvaluation> evaluation_;  // Of the next segment.
};

}  // namespace driftless
