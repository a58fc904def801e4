#include "query/filter_cost.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/json.h"
#include "common/limits.h"
#include "common/unicode.h"
#include "query/filter.h"

namespace driftless {
namespace {

// The work for a list's value, and for a decomposed non-ASCII character, in bytes of ASCII text.
constexpr size_t kValueCostBytes = 32;
constexpr size_t kNonAsciiCostBytes = 4;
constexpr size_t kMaxDecomposedFilterLength = kMaxJsonBodyBytes;

size_t count_value_characters(const boost::json::value& value) {
  size_t character_count = 0;
  if (value.is_string()) {
    character_count = count_decomposed_characters(value.get_string());
  } else if (value.is_array()) {
    for (const boost::json::value& element : value.get_array()) {
      character_count += count_value_characters(element);
    }
  } else if (is_json_object(value)) {
    for (const auto& [name, member] : value.get_object()) {
      character_count += count_decomposed_characters(name) + count_value_characters(member);
    }
  }
  return character_count;
}

// Whether no content could put json_text on the other side of kMaxInlineFilterBytes.
bool has_decisive_size(std::string_view json_text) {
  return json_text.size() * (1 + kValueCostBytes) <= kMaxInlineFilterBytes ||
         json_text.size() > kMaxInlineFilterBytes;
}

}  // namespace

size_t estimate_filter_bytes(std::string_view json_text) {
  if (has_decisive_size(json_text)) {
    return json_text.size();
  }
  size_t non_ascii_count =
      count_decomposed_characters(json_text) - std::ranges::count_if(json_text, absl::ascii_isascii);
  for (size_t offset = json_text.find("\\u"); offset != std::string_view::npos;
       offset = json_text.find("\\u", offset + 1)) {
    const std::string_view digits = json_text.substr(offset + 2, 4);
    uint16_t code_point = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), code_point, 16);
    non_ascii_count += get_decomposition_length(code_point);
  }
  return json_text.size() + kValueCostBytes * std::ranges::count(json_text, ',') +
         kNonAsciiCostBytes * non_ascii_count;
}

size_t estimate_search_bytes(std::string_view body) {
  if (has_decisive_size(body)) {
    return body.size();
  }
  // The query weighs more as a part of a filter, and this bound needs no parser.
  const size_t max_bytes = estimate_filter_bytes(body);
  if (max_bytes <= kMaxInlineFilterBytes) {
    return max_bytes;
  }
  Result<boost::json::value> search = parse_json(body);
  boost::json::value* query =
      search && search->is_object() ? search->get_object().if_contains("query") : nullptr;
  if (query == nullptr) {
    return max_bytes;
  }
  const size_t query_length = count_value_characters(*query);
  query->emplace_null();
  return std::max(body.size(), query_length + estimate_filter_bytes(format_json(*search)));
}

Status check_decomposed_length(std::string_view field_name, const boost::json::value& value) {
  if (const size_t length = count_value_characters(value); length > kMaxDecomposedFilterLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has {} characters after Unicode decomposition (NFKD), the limit is {}", field_name,
                      length, kMaxDecomposedFilterLength);
  }
  return {};
}

}  // namespace driftless
