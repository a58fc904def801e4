// The few rows that a filter accepts, grouped by their partitions. It lets the kernels skip all others.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/layout/cell_layout.h"
#include "index/scan/search.h"

namespace driftless {

class SlotFilter {
 public:
  // accepted_rows are distinct, and may include deleted rows and those without a layout.
  SlotFilter(std::span<const SearchRow> accepted_rows, const Search& search);

  // Returns the slots of a partition's accepted rows. Rows with one vector repeat a slot.
  std::span<const Slot> get_slots(size_t layout_index, size_t partition_index) const {
    const size_t index = first_partitions_[layout_index] + partition_index;
    return {&slots_[offsets_[index]], &slots_[offsets_[index + 1]]};
  }
  // slot is an element of such a result.
  SearchRow get_row(const Slot* slot) const { return rows_[slot - slots_.get()]; }

 private:
  std::vector<uint32_t> first_partitions_;  // By layout. Partitions are numbered through all layouts.
  std::vector<uint32_t> offsets_;           // By partition, and one more.
  std::unique_ptr<Slot[]> slots_;
  std::unique_ptr<SearchRow[]> rows_;
};

}  // namespace driftless
