#include "access/visibility.h"

#include "query/filter.h"

namespace driftless {

bool is_metadata_visible(std::string_view metadata, const Filter& wall) {
  return wall.conditions.empty() || wall.matches(extract_attributes(metadata));
}

Status check_metadata_visible(std::string_view metadata, const Filter& wall) {
  if (!is_metadata_visible(metadata, wall)) {
    return make_error(ErrorCode::kForbidden, "metadata does not match the API key's filter");
  }
  return {};
}

}  // namespace driftless
