// Keeps a range from silently skipping a date that it cannot read.
#pragma once

#include "common/passages/filter.h"
#include "index/store/segment_view.h"
#include "index/work_cost.h"

namespace driftless {

// Fails with kInvalidArgument if a visible row has a value that a range of filter cannot decide, and no other
// condition rules the row out. Without such values, it takes one lookup per range and term table.
[[nodiscard]] Status check_ranges_are_decided(const Filter& filter, const SegmentView& view, WorkCost& cost);

}  // namespace driftless
