#include "access/viewer.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/text.h"

namespace driftless {

Status validate_principal(std::string_view principal) {
  constexpr size_t kMaxNameBytes = 255;
  const std::string_view prefix = principal.substr(0, principal.find(':') + 1);
  const std::string_view name = principal.substr(prefix.size());
  if ((prefix != kKeyPrincipal && prefix != kUserPrincipal && prefix != kGroupPrincipal) || name.empty() ||
      name.size() > kMaxNameBytes || std::ranges::any_of(name, absl::ascii_iscntrl) || name.front() == ' ' ||
      name.back() == ' ') {
    return make_error(
        ErrorCode::kInvalidArgument,
        "a principal must be key:NAME, user:SUBJECT or group:NAME, with 1 to {} bytes after the "
        "colon, no control character and no space at either end, got \"{}\"",
        kMaxNameBytes, make_printable(abbreviate_text(principal, 80)));
  }
  return {};
}

}  // namespace driftless
