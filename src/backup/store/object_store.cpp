#include "backup/store/object_store.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/text.h"

namespace driftless {

Status check_object_name(std::string_view name) {
  const auto is_valid_component = [](std::string_view component) {
    return !component.empty() && component.front() != '.' &&
           std::ranges::all_of(component, [](char character) {
             return absl::ascii_isalnum(character) || character == '-' || character == '.';
           });
  };
  const size_t slash = name.find('/');
  if (is_valid_component(name.substr(0, slash)) &&
      (slash == std::string_view::npos || is_valid_component(name.substr(slash + 1)))) {
    return {};
  }
  return make_error(ErrorCode::kCorruption, "\"{}\" is not the name of a repository object",
                    make_printable(abbreviate_text(name, 80)));
}

}  // namespace driftless
