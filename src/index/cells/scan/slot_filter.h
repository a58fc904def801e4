// The slots of the few rows that a filter leaves in one layout, grouped by their words. It lets the
// kernels skip all others.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/layout/cell_layout.h"
#include "index/scan/search.h"

namespace driftless {

// Returns the rows of the layout that the filter accepts. The filter has all its bitmaps.
std::vector<RowRun> list_accepted_runs(const SearchLayout& layout, const RowFilter& filter);

class SlotFilter {
 public:
  SlotFilter(const CellLayout& layout, std::span<const RowRun> runs);

  // Returns the slots in some words of the partition. Rows with one vector repeat a slot.
  std::span<const Slot> get_slots(const Partition& partition, size_t first_word, size_t end_word) const {
    const uint32_t* const offsets = &offsets_[partition.first_tile / kWordTileCount];
    return {&slots_[offsets[first_word]], &slots_[offsets[end_word]]};
  }

 private:
  std::vector<uint32_t> offsets_;  // By word of the layout, and one more.
  std::unique_ptr<Slot[]> slots_;
};

}  // namespace driftless
