// A caller's walls as a restriction line that holds their values. A log entry needs this form, because it has
// to mean the same on every replica and at any later time.
#pragma once

#include "access/visibility.h"

namespace driftless {

class WallUpdate;

// Returns a filter that holds the walls which exclude the viewer.
std::string expand_walls(const Visibility& visibility);
// Returns a filter that rejects the passages from which update would lift a wall. It needs cluster version 2.
std::string expand_lifted_walls(const WallUpdate& update, const WallIndex& named_walls,
                                const WallSet& key_walls);
// parse_filter_text() for a text that may have such a part. Thread-safe.
[[nodiscard]] Result<Filter> parse_expanded_filter(
    std::string_view text, AmbiguousMatches ambiguous_matches = AmbiguousMatches::kSkippable);

}  // namespace driftless
