#include "common/passages/document_id.h"

#include <fmt/format.h>

#include <charconv>

namespace driftless {

std::string format_passage_id(PassageLocation location) {
  return fmt::format("{}#{}", location.document_id, location.index);
}

std::optional<PassageLocation> parse_passage_id(std::string_view passage_id) {
  const size_t separator = passage_id.rfind('#');
  if (separator == std::string_view::npos || separator == 0) {
    return std::nullopt;
  }
  const std::string_view digits = passage_id.substr(separator + 1);
  PassageLocation location{passage_id.substr(0, separator)};
  std::from_chars(digits.begin(), digits.end(), location.index);
  const bool is_valid = location.index < kMaxDocumentPassageCount && digits == std::to_string(location.index);
  return is_valid ? std::optional(location) : std::nullopt;
}

std::string_view get_routing_key(std::string_view passage_id) {
  return parse_passage_id(passage_id).value_or(PassageLocation{passage_id}).document_id;
}

}  // namespace driftless
