// The restriction line by which a read refers to its caller's walls. See wall_expansion.h for writes.
#pragma once

#include "access/visibility.h"

namespace driftless {

class WallTable;

// Which walls a receiver applies that has later ones than the sender.
enum class WallState {
  kLatest,
  // The sender's. The sender must then discard an answer that has_stricter_wall() outdates.
  kPinned,
};

// The message with which a receiver rejects a pinned state that it has skipped or dropped. The replies to a
// search have no error code for it, and its sender repeats the read with later walls.
inline constexpr std::string_view kSkippedWallsRejection =
    "a node has later walls than those of the request: repeat it";

inline bool mentions_skipped_walls(std::string_view text) {
  return text.find(kSkippedWallsRejection) != std::string_view::npos;
}

// A reference names the viewer and the state of the walls, and has none of their values. It is an
// empty filter for a viewer that is not restricted.
std::string format_wall_reference(const Viewer& viewer, const WallIndex& walls,
                                  WallState state = WallState::kLatest);

struct ResolvedReference {
  std::shared_ptr<const Viewer> viewer;
  WallIndexPointer walls;  // At least as recent as those of the reference.
};

// Fails with kUnavailable if table may lack a wall that the sender of line had, and with kInvalidArgument for
// kSkippedWallsRejection.
[[nodiscard]] Result<ResolvedReference> resolve_wall_reference(std::string_view line, const WallTable& table);

// Whether that succeeds, and a Visibility of its result compiles nothing.
bool is_reference_compiled(std::string_view line, const WallTable& table);

}  // namespace driftless
