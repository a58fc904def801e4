// Keeps a range from silently skipping a date that it cannot read.
#pragma once

#include "common/passages/filter.h"
#include "index/store/segment_view.h"
#include "index/work_cost.h"

namespace driftless {

// Fails with kInvalidArgument if a visible row has a value that a range of filter cannot decide, and no other
// condition rules the row out. A segment without such values costs about one cache miss.
[[nodiscard]] Status check_ranges_are_decided(const Filter& filter,
                                              std::span<const SegmentView* const> segments, WorkCost& cost);

}  // namespace driftless
