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
// Precedes a user principal by which the same person may be known. Only `deny` tests it, because the provider
// may let users choose such a name. Release 0.3.0 ignores it.
inline constexpr char kAliasMark = '~';

// Returns the principal that `deny` tests for an element of Viewer::principals.
inline std::string_view remove_alias_mark(std::string_view principal) {
  return principal.substr(principal.starts_with(kAliasMark) ? 1 : 0);
}

// Fails unless principal is one of the three prefixes, followed by 1 to 255 bytes without a control
// character.
[[nodiscard]] Status validate_principal(std::string_view principal);

struct Viewer {
  std::vector<std::string> principals;  // Each is valid, an alias, or kUnknownGroupPrincipal.
  // An administrator can change every wall, so allow_only always admits one.
  bool is_admin = false;
  std::shared_ptr<const KeyWall> key_wall;  // Null without one.
};

}  // namespace driftless
