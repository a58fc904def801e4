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
SlotFilter::SlotFilter(const CellLayout& layout, std::span<const RowRun> runs,
                       std::span<const uint8_t> word_flags)
    : offsets_(layout.first_tiles.size() + 2) {
  const auto buffer = std::make_unique_for_overwrite<uint32_t[]>(count_run_rows(runs) + 1);
  uint32_t* end = buffer.get();
  layout.visit_slots(runs, [&end, flags = word_flags.data()](LayoutEntry /*row*/, uint32_t slot) {
    *end = slot;
    end += flags[slot / kWordSlotCount];
  });
  const std::span layout_slots(buffer.get(), end);
  const uint32_t* const word_partitions = layout.word_partitions.data();
  const uint32_t* const first_tiles = layout.first_tiles.data();
  uint32_t* const offsets = offsets_.data();
  for (const uint32_t slot : layout_slots) {
    ++offsets[word_partitions[slot / kWordSlotCount] + 2];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  slots_ = std::make_unique_for_overwrite<Slot[]>(layout_slots.size() + 1);
  Slot* const slots = slots_.get();
  for (const uint32_t slot : layout_slots) {
    const uint32_t partition = word_partitions[slot / kWordSlotCount];
    slots[offsets[partition + 1]++] = static_cast<Slot>(slot - first_tiles[partition] * kTileRowCount);
  }
}

}  // namespace driftless
