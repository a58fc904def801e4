// Decides which rows get a new layout.
#pragma once

#include <optional>
#include <span>

#include "index/layout/layout.h"
#include "index/shard_index_options.h"

namespace driftless {

// Counts the live rows from covered_end on, if they are due for a layout. Otherwise returns zero.
double count_due_rows(std::span<const SegmentView> segments, RowPosition covered_end,
                      const ShardIndexOptions& options);

// layouts are ordered by position. The result covers whole layouts, which the new one replaces, and possibly
// rows after the last. Sizes fall geometrically, so each row is laid out a logarithmic number of times.
std::optional<PositionRange> plan_dense_layout(std::span<const SegmentView> segments,
                                               std::span<const LayoutPointer> layouts,
                                               const ShardIndexOptions& options);

}  // namespace driftless
