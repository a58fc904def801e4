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
    : offsets_(layout.partitions.size() + 2) {
  const size_t row_count = count_run_rows(runs);
  const auto layout_slots = std::make_unique_for_overwrite<uint32_t[]>(row_count);
  uint32_t* next_slot = layout_slots.get();
  layout.visit_slots(runs, [&](LayoutEntry /*row*/, uint32_t slot) {
    *next_slot++ = slot;
    ++offsets_[layout.word_partitions[slot / kWordSlotCount] + 2];
  });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  slots_ = std::make_unique_for_overwrite<Slot[]>(row_count + 1);
  for (const uint32_t slot : std::span(layout_slots.get(), row_count)) {
    const uint32_t partition = layout.word_partitions[slot / kWordSlotCount];
    slots_[offsets_[partition + 1]++] =
        static_cast<Slot>(slot - layout.first_tiles[partition] * kTileRowCount);
  }
}

}  // namespace driftless
