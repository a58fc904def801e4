#include "access/wall_reference.h"

#include <fmt/format.h>

#include <charconv>

#include "access/wall_table.h"

namespace driftless {
namespace {

// A reference has the digest, the KeyWall's ID, the admin flag and the principals, with this between them.
constexpr char kSeparator = '\t';
constexpr std::string_view kAdminFlag = "admin";
// Follows the digest. Release 0.3.0 ignores it.
constexpr std::string_view kPinnedSuffix = "=";

// Without its mark and its line feed.
std::string_view get_content(std::string_view line) {
  return line.substr(1, line.size() - 2);
}

std::string_view take_part(std::string_view& rest) {
  const std::string_view part = rest.substr(0, rest.find(kSeparator));
  rest.remove_prefix(std::min(rest.size(), part.size() + 1));
  return part;
}

struct ReferencedWalls {
  std::shared_ptr<const KeyWall> key_wall;  // Null for a viewer without one.
  const WallIndexPointer& named_walls;
};

// Takes the first two parts, and checks that table has both.
Result<ReferencedWalls> take_walls(std::string_view& rest, const WallTable& table) {
  const std::string_view digest_text = take_part(rest);
  uint64_t digest = 0;
  if (std::from_chars(digest_text.begin(), digest_text.end(), digest, 16).ec != std::errc()) {
    return make_error(ErrorCode::kInvalidArgument, "a reference to walls has no digest");
  }
  const std::string_view id = take_part(rest);
  std::shared_ptr<const KeyWall> key_wall = id.empty() ? nullptr : table.find_key_wall(id);
  if (!table.includes_state(digest) || (!id.empty() && !key_wall)) {
    return make_error(ErrorCode::kUnavailable, "the node has not received the gateway's walls yet");
  }
  const WallIndexPointer* named_walls =
      digest_text.ends_with(kPinnedSuffix) ? table.find_recent_index(digest) : &table.get_index();
  if (named_walls == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "{}", kSkippedWallsRejection);
  }
  return ReferencedWalls{std::move(key_wall), *named_walls};
}

}  // namespace

std::string format_wall_reference(const Viewer& viewer, const WallIndex& walls, WallState state) {
  if (!is_viewer_restricted(viewer, walls)) {
    return "";
  }
  std::string line = fmt::format("{1}{2:x}{3}{0}{4}{0}{5}", kSeparator, kRestrictionMark, walls.get_digest(),
                                 state == WallState::kPinned ? kPinnedSuffix : "",
                                 viewer.key_wall ? std::string_view(viewer.key_wall->get_id()) : "",
                                 viewer.is_admin ? kAdminFlag : "");
  for (const std::string& principal : viewer.principals) {
    line.append(1, kSeparator).append(principal);
  }
  return line += '\n';
}

Result<ResolvedReference> resolve_wall_reference(std::string_view line, const WallTable& table) {
  std::string_view rest = get_content(line);
  return take_walls(rest, table).map([&](ReferencedWalls walls) {
    auto viewer = std::make_shared<Viewer>();
    viewer->key_wall = std::move(walls.key_wall);
    viewer->is_admin = take_part(rest) == kAdminFlag;
    while (!rest.empty()) {
      viewer->principals.emplace_back(take_part(rest));
    }
    return ResolvedReference{std::move(viewer), walls.named_walls};
  });
}

bool is_reference_compiled(std::string_view line, const WallTable& table) {
  std::string_view rest = get_content(line);
  const Result<ReferencedWalls> walls = take_walls(rest, table);
  return walls && (!walls->key_wall || walls->key_wall->is_compiled());
}

}  // namespace driftless
