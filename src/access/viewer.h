// Who a caller is, as far as walls are concerned.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace driftless {

class KeyWall;

inline constexpr std::string_view kKeyPrincipal = "key:";
inline constexpr std::string_view kUserPrincipal = "user:";
inline constexpr std::string_view kGroupPrincipal = "group:";
// The principal of a user whose token has no groups claim. Each wall that denies a group also denies this
// one.
inline constexpr std::string_view kUnknownGroupPrincipal = kGroupPrincipal;

// Fails unless principal is one of the three prefixes, followed by 1 to 255 bytes without a control
// character.
[[nodiscard]] Status validate_principal(std::string_view principal);

struct Viewer {
  std::vector<std::string> principals;  // Each is valid, or kUnknownGroupPrincipal.
  // An administrator can change every wall, so allow_only always admits one.
  bool is_admin = false;
  std::shared_ptr<const KeyWall> key_wall;  // Null without one.
};

}  // namespace driftless
