// The slots of the few rows in a filter's bitmaps, grouped by their partitions. It lets the kernels skip all
// others.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/layout/cell_layout.h"
#include "index/scan/search.h"

namespace driftless {

class SlotFilter {
 public:
  // The filter of search has all its bitmaps.
  explicit SlotFilter(const Search& search);

  // Returns the slots of a partition's accepted rows. Rows with one vector repeat a slot.
  std::span<const Slot> get_slots(size_t layout_index, size_t partition_index) const {
    const size_t index = first_partitions_[layout_index] + partition_index;
    return {&slots_[offsets_[index]], &slots_[offsets_[index + 1]]};
  }

 private:
  std::vector<uint32_t> first_partitions_;  // By layout. Partitions are numbered through all layouts.
  std::vector<uint32_t> offsets_;           // By partition, and one more.
  std::unique_ptr<Slot[]> slots_;
};

}  // namespace driftless
