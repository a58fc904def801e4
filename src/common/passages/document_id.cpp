#include "common/passages/document_id.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace driftless {

std::string format_passage_id(PassageLocation location) {
  const fmt::format_int digits(location.index);
  std::string passage_id(location.document_id.size() + 1 + digits.size(), '#');
  std::copy_n(digits.data(), digits.size(),
              std::ranges::copy(location.document_id, passage_id.data()).out + 1);
  return passage_id;
}

std::optional<PassageLocation> parse_passage_id(std::string_view passage_id) {
  const size_t separator = passage_id.rfind('#');
  if (separator == std::string_view::npos || separator == 0) {
    return std::nullopt;
  }
  const std::string_view digits = passage_id.substr(separator + 1);
  PassageLocation location{passage_id.substr(0, separator)};
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), location.index);
  const bool is_valid = error == std::errc() && end == digits.end() &&
                        (digits[0] != '0' || digits.size() == 1) && location.index < kMaxDocumentPassageCount;
  return is_valid ? std::optional(location) : std::nullopt;
}

std::string_view get_routing_key(std::string_view passage_id) {
  return parse_passage_id(passage_id).value_or(PassageLocation{passage_id}).document_id;
}

}  // namespace driftless
