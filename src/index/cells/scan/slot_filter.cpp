#include "index/cells/scan/slot_filter.h"

#include <numeric>

namespace driftless {
namespace {

// The rows of one segment that one layout holds.
struct CoveredRows {
  uint32_t segment;
  uint32_t first_row;
  std::span<const uint32_t> slots;
  const CellLayout* layout;
  uint32_t first_partition;
};

// Finds the layout of any row of a search.
class CoverageTable {
 public:
  CoverageTable(const Search& search, std::span<const uint32_t> first_partitions)
      : offsets_(search.segments.size() + 1) {
    for (size_t layout_index = 0; layout_index < search.layouts.size(); ++layout_index) {
      const CellLayout& layout = get_cell_layout(search.layouts[layout_index].view->layout);
      for (size_t index = 0; index < layout.segment_slots.size(); ++index) {
        if (const auto row =
                search.layouts[layout_index].find_row({index, layout.segment_slots[index].first_row})) {
          ranges_.push_back(
              {row->segment, row->row, layout.get_slots(index), &layout, first_partitions[layout_index]});
          ++offsets_[row->segment + 1];
        }
      }
    }
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  }

  // Returns null for a row without a layout.
  const CoveredRows* find_range(SearchRow row) const {
    for (size_t index = offsets_[row.segment]; index < offsets_[row.segment + 1]; ++index) {
      if (row.row - ranges_[index].first_row < ranges_[index].slots.size()) {
        return &ranges_[index];
      }
    }
    return nullptr;
  }

 private:
  std::vector<CoveredRows> ranges_;  // By segment, since layouts are ordered by position.
  std::vector<uint32_t> offsets_;    // By segment, and one more.
};

struct LocatedRow {
  uint32_t partition_index;
  Slot slot;
};

std::vector<SearchRow> list_accepted_rows(const Search& search) {
  std::vector<SearchRow> rows;
  rows.reserve(search.filter->get_accepted_row_count());
  for (uint32_t segment = 0; segment < search.segments.size(); ++segment) {
    if (const std::optional<RowBitmap>& bitmap = search.filter->get_bitmap(segment)) {
      bitmap->visit_rows([&](uint32_t row) { rows.push_back({segment, row}); });
    }
  }
  return rows;
}

}  // namespace

SlotFilter::SlotFilter(const Search& search) {
  constexpr size_t kPrefetchDistance = 48;
  size_t partition_count = 0;
  for (const SearchLayout& layout : search.layouts) {
    first_partitions_.push_back(partition_count);
    partition_count += get_cell_layout(layout.view->layout).partitions.size();
  }
  const CoverageTable coverage(search, first_partitions_);
  const std::vector<SearchRow> accepted_rows = list_accepted_rows(search);
  std::vector<LocatedRow> rows;
  rows.reserve(accepted_rows.size());
  // Each count is first kept two elements after its offset.
  offsets_.resize(partition_count + 2);
  for (size_t index = 0; index < accepted_rows.size(); ++index) {
    const SearchRow upcoming = accepted_rows[std::min(index + kPrefetchDistance, accepted_rows.size() - 1)];
    if (const CoveredRows* range = coverage.find_range(upcoming)) {
      __builtin_prefetch(&range->slots[upcoming.row - range->first_row]);
    }
    const SearchRow row = accepted_rows[index];
    if (const CoveredRows* range = coverage.find_range(row)) {
      const CellLayout& layout = *range->layout;
      // A damaged slot number must not lead out of bounds.
      const size_t slot = std::min<size_t>(range->slots[row.row - range->first_row],
                                           layout.word_partitions.size() * kWordSlotCount - 1);
      const uint32_t partition = layout.word_partitions[slot / kWordSlotCount];
      rows.push_back({range->first_partition + partition,
                      static_cast<Slot>(slot - layout.first_tiles[partition] * kTileRowCount)});
      ++offsets_[range->first_partition + partition + 2];
    }
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  slots_ = std::make_unique_for_overwrite<Slot[]>(rows.size() + 1);
  for (const LocatedRow& row : rows) {
    slots_[offsets_[row.partition_index + 1]++] = row.slot;
  }
}

}  // namespace driftless
