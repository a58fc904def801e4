#include "index/cells/scan/slot_filter.h"

#include <numeric>

namespace driftless {

std::vector<RowRun> list_accepted_runs(const SearchLayout& layout, const RowFilter& filter) {
  std::vector<RowRun> runs;
  const std::span segments(get_cell_layout(layout.view->layout).segment_slots);
  for (size_t index = 0; index < segments.size(); ++index) {
    const std::optional<SearchRow> first_row = layout.find_row({index, 0});
    if (!first_row) {
      continue;
    }
    if (const std::optional<RowBitmap>& bitmap = filter.get_bitmap(first_row->segment)) {
      uint32_t run_end = UINT32_MAX;
      bitmap->visit_rows([&](uint32_t row) {
        if (row < segments[index].first_row || row >= segments[index].end_row) {
          return;
        }
        if (row != std::exchange(run_end, row + 1)) {
          runs.push_back({{index, row}, 0});
        }
        ++runs.back().row_count;
      });
    }
  }
  return runs;
}

// Each count is first kept two elements after its offset.
SlotFilter::SlotFilter(const CellLayout& layout, std::span<const RowRun> runs)
    : offsets_(layout.word_partitions.size() + 2),
      slots_(std::make_unique_for_overwrite<Slot[]>(count_run_rows(runs) + 1)) {
  std::vector<uint32_t> first_slots(layout.word_partitions.size());  // Of each word's partition.
  std::ranges::transform(layout.word_partitions, first_slots.begin(),
                         [&](uint32_t partition) { return layout.first_tiles[partition] * kTileRowCount; });
  layout.visit_slots(
      runs, [counts = &offsets_[2]](LayoutEntry /*row*/, uint32_t slot) { ++counts[slot / kWordSlotCount]; });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  layout.visit_slots(runs, [ends = &offsets_[1], slots = slots_.get(), firsts = first_slots.data()](
                               LayoutEntry /*row*/, uint32_t slot) {
    slots[ends[slot / kWordSlotCount]++] = static_cast<Slot>(slot - firsts[slot / kWordSlotCount]);
  });
}

}  // namespace driftless
