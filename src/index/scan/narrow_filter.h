// Lists the rows of a filter that accepts few, at a cost per segment far below that of a bitmap.
#pragma once

#include "index/scan/row_filter.h"

namespace driftless {

// The candidates are the rows of the filter's rarest positive condition. Returns nothing if a sample of the
// segments, or the evaluation, finds far more than max_candidate_count of them, or if the filter has very
// many values. The rows are in ascending order, and include deleted ones.
std::optional<std::vector<SearchRow>> list_accepted_rows(const Filter& filter,
                                                         std::span<const SegmentView* const> segments,
                                                         size_t max_candidate_count, WorkCost& cost);

}  // namespace driftless
