// An arrangement of a range of rows that lets a search skip most of them. Each retriever has its own kind.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <vector>

#include "index/store/segment.h"

namespace driftless {

// A row of a layout's segments or, if is_duplicate_list(), several rows with the same vector.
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
  bool operator==(const LayoutEntry&) const = default;
  uint32_t get_row() const { return bits_ & (Segment::kMaxCapacity - 1); }

 private:
  static constexpr uint32_t kDuplicateFlag = uint32_t{1} << 31;
  uint32_t bits_;
};

struct PositionRange {
  RowPosition begin = 0;
  RowPosition end = 0;
};

// Holds every row of `positions` that was not deleted when it was built, and is immutable from then on.
// Visibility always comes from the segments.
struct Layout {
  virtual ~Layout() = default;

  // Sets all fields but row_count. Returns those of the segments that have rows in range.
  std::vector<SegmentView> cover_positions(std::span<const SegmentView> segments, PositionRange range);

  virtual size_t get_size_bytes() const = 0;

  // For a layout that holds the only copy of its vectors. Verifies the part that a check_number selects,
  // and visits the rows of every part that has failed.
  virtual void visit_damaged_rows(std::optional<size_t> /*check_number*/,
                                  absl::FunctionRef<void(LayoutEntry)> /*visit*/) const {}

  PositionRange positions;
  std::vector<uint64_t> segment_numbers;  // By LayoutEntry::get_segment_index(), ascending.
  size_t row_count = 0;
  double initial_live_estimate = 0;  // estimate_live_rows() of positions, when it was built.
};

using LayoutPointer = std::shared_ptr<const Layout>;

// Returns about how many rows of `positions` are not deleted. It is exact for whole segments.
double estimate_live_rows(std::span<const SegmentView> segments, PositionRange positions);

RowPosition get_end_position(std::span<const SegmentView> segments);

// Whether so many of its rows are deleted that the layout should be rebuilt.
bool is_layout_depleted(std::span<const SegmentView> segments, const Layout& layout);

// Returns the end of the first of the fewest equal parts of `positions` that fit max_row_count.
RowPosition find_split_position(std::span<const SegmentView> segments, PositionRange positions,
                                double max_row_count);

}  // namespace driftless
