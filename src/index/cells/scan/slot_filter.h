// The slots of the few rows that a filter leaves in one layout, grouped by their partitions. It lets the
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
  // word_flags has a byte for each word of the layout. It is 1, or 0 if the word's slots are to be left out.
  SlotFilter(const CellLayout& layout, std::span<const RowRun> runs, std::span<const uint8_t> word_flags);

  // Rows with one vector repeat a slot.
  std::span<const Slot> get_slots(size_t partition_index) const {
    return {&slots_[offsets_[partition_index]], &slots_[offsets_[partition_index + 1]]};
  }

 private:
  std::vector<uint32_t> offsets_;  // By partition, and one more.
  std::unique_ptr<Slot[]> slots_;
};

}  // namespace driftless
