// The rows that a filter accepts, in the order of a layout's slots. It lets the kernels skip the others.
#pragma once

#include "index/cells/kernels/cell_kernels.h"
#include "index/cells/layout/cell_layout.h"
#include "index/scan/search.h"

namespace driftless {

// It may also accept a few other slots, so the search still has to test its hits.
class SlotFilter {
 public:
  // filter must have all its bitmaps.
  SlotFilter(const RowFilter& filter, const SearchLayout& layout);

  // Makes scan, which is of this layout, skip the other slots. Returns false if it has no accepted one.
  bool restrict_scan(PartitionScan& scan) const;

 private:
  std::vector<LaneMask> lanes_;
  std::vector<uint64_t> tiles_;
};

}  // namespace driftless
