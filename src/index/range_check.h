// Keeps a filter from silently skipping a value that it cannot compare.
#pragma once

#include "index/store/segment_view.h"
#include "index/work_cost.h"
#include "query/filter.h"

namespace driftless {

// Fails with kInvalidArgument if a visible row has a value that a condition of filter cannot decide, and no
// other condition rules the row out. A segment without such values costs about one cache miss.
[[nodiscard]] Status check_ranges_are_decided(const Filter& filter,
                                              std::span<const SegmentView* const> segments, WorkCost& cost);

}  // namespace driftless
