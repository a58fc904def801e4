// An arrangement of rows of one or several shards that lets a search skip most of them.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <vector>

#include "index/store/segment.h"

namespace driftless {

// A row of a layout's segment ranges or, if is_duplicate_list(), several rows with the same vector.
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
  // In Layout::ranges.
  size_t get_segment_index() const { return bits_ >> kRowBits; }
  bool operator==(const LayoutEntry&) const = default;
  uint32_t get_row() const { return bits_ & (Segment::kMaxCapacity - 1); }

 private:
  static constexpr uint32_t kDuplicateFlag = uint32_t{1} << 31;
  uint32_t bits_;
};

// Consecutive rows of one segment.
struct SegmentRange {
  uint32_t get_row_count() const { return end_row - first_row; }
  auto operator<=>(const SegmentRange&) const = default;

  uint64_t segment_number;
  uint32_t first_row;
  uint32_t end_row;
  uint64_t member_id;  // Of the segment's shard. See LayoutMember.
};

// For each range of a layout, the view of its segment, or null if its rows are to be ignored.
using RangeViews = std::span<const SegmentView* const>;

// Holds every row of its ranges that some snapshot could see when it was built, and is immutable from then
// on. Visibility always comes from the snapshots.
struct Layout {
  virtual ~Layout() = default;

  // Returns nothing if the row is outside the ranges.
  std::optional<LayoutEntry> find_entry(uint64_t segment_number, uint32_t row) const;
  bool has_segment(uint64_t segment_number) const;
  // segments are ordered by number.
  std::vector<const SegmentView*> match_segments(std::span<const SegmentView> segments) const;

  virtual size_t get_size_bytes() const = 0;

  // Verifies the checksums of the part that check_number selects.
  virtual void verify_part(size_t check_number) const = 0;
  // Visits the visible rows of every part that has failed, until visit returns false.
  virtual void visit_damaged_rows(RangeViews views, absl::FunctionRef<bool(LayoutEntry)> visit) const = 0;
  bool has_damaged_rows(RangeViews views) const;

  std::vector<SegmentRange> ranges;  // Ascending and disjoint.
  size_t row_count = 0;
};

using LayoutPointer = std::shared_ptr<const Layout>;

// A layout in a LayoutSet.
struct LayoutView {
  LayoutPointer layout;
  std::vector<uint32_t> segment_indexes;  // For each of the layout's ranges. See LayoutSet::segment_indexes.
};

inline bool is_entry_visible(RangeViews views, LayoutEntry row) {
  const SegmentView* view = views[row.get_segment_index()];
  return view != nullptr && is_row_visible(*view, row.get_row());
}

// Returns null if segments, which are ordered by number, lack that one.
const SegmentView* find_segment(std::span<const SegmentView> segments, uint64_t segment_number);

// Returns about how many of row_count rows of the view are not deleted. It is exact for a whole segment.
inline double estimate_live_rows(const SegmentView& view, uint32_t row_count) {
  return row_count == 0 ? 0 : 1.0 * row_count * (view.row_count - view.deletion_count) / view.row_count;
}
// The same for the rows of the positions [begin, end).
double estimate_live_rows(std::span<const SegmentView> segments, RowPosition begin,
                          RowPosition end = UINT64_MAX);

// Counts the rows from a position on, including deleted ones.
size_t count_rows_from(std::span<const SegmentView> segments, RowPosition begin);

}  // namespace driftless
