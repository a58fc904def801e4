// Decides which rows get a new layout.
#pragma once

#include <optional>
#include <span>

#include "index/layout/layout.h"
#include "index/shard_index_options.h"

namespace driftless {

// Returns about how many rows of `positions` are not deleted. It is exact for whole segments.
double estimate_live_rows(std::span<const SegmentView> segments, PositionRange positions);

RowPosition get_end_position(std::span<const SegmentView> segments);

// Whether so many of its rows are deleted that the layout should be rebuilt.
bool is_layout_depleted(std::span<const SegmentView> segments, const Layout& layout);

// layouts are ordered by position. The result covers whole layouts, which the new one replaces, and possibly
// rows after the last. Sizes fall geometrically, so each row is laid out a logarithmic number of times.
std::optional<PositionRange> plan_layout(std::span<const SegmentView> segments,
                                         std::span<const LayoutPointer> layouts,
                                         const ShardIndexOptions& options);

}  // namespace driftless
