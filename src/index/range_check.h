// Keeps a filter from silently skipping a value that it cannot compare.
#pragma once

#include "index/snapshot.h"
#include "index/work_cost.h"
#include "query/filter.h"

namespace driftless {

// Fails with kInvalidArgument if a visible row has a value that a condition of filter cannot decide, and no
// other condition rules the row out. A segment without such values costs about one cache miss.
[[nodiscard]] Status check_ranges_are_decided(const Filter& filter, const SegmentView& view, WorkCost& cost);
// The same for whole snapshots, each of which costs about as much as a segment.
[[nodiscard]] Status check_ranges_are_decided(const Filter& filter,
                                              std::span<const IndexSnapshotPointer> snapshots,
                                              WorkCost& cost);

}  // namespace driftless
