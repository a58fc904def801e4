// The two forms in which a caller's walls travel with a filter. Both are restriction lines.
#pragma once

#include "access/visibility.h"

namespace driftless {

class WallTable;

// For reads. A reference names the viewer and the state of the walls, and has none of their values. It is an
// empty filter for a viewer that is not restricted.
std::string format_wall_reference(const Viewer& viewer, const WallIndex& walls);

struct ResolvedReference {
  std::shared_ptr<const Viewer> viewer;
  WallIndexPointer walls;  // At least as recent as those of the reference.
};

// Fails with kUnavailable if table may lack a wall that the sender of line had.
[[nodiscard]] Result<ResolvedReference> resolve_wall_reference(std::string_view line, const WallTable& table);

// Whether that succeeds, and a Visibility of its result compiles nothing.
bool is_reference_compiled(std::string_view line, const WallTable& table);

// For log entries, which have to mean the same on every replica and at any later time. Returns a filter that
// holds the walls which exclude the viewer.
std::string expand_walls(const Visibility& visibility);
// parse_filter_text() for a text that may have such a part.
[[nodiscard]] Result<Filter> parse_expanded_filter(std::string_view text);

}  // namespace driftless
