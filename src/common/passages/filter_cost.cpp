#include "common/passages/filter_cost.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>

#include "common/json.h"
#include "common/limits.h"
#include "common/passages/filter.h"

namespace driftless {
namespace {

constexpr size_t kCodePointCount = 0x110000;
constexpr size_t kMaxDecompositionLength = 18;
// The work for a list's value, and for a decomposed non-ASCII character, in bytes of ASCII text.
constexpr size_t kValueCostBytes = 32;
constexpr size_t kNonAsciiCostBytes = 4;
constexpr size_t kMaxDecomposedFilterLength = kMaxJsonBodyBytes;
constexpr size_t kMaxMetadataExpansion = 256;

size_t compute_decomposition_length(int32_t code_point) {
  std::array<int32_t, kMaxDecompositionLength> parts;
  const auto options = static_cast<utf8proc_option_t>(UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT);
  return std::max<utf8proc_ssize_t>(
      1, utf8proc_decompose_char(code_point, parts.data(), parts.size(), options, nullptr));
}

// Event loops call this for each character of a filter, and decomposing U+FDFA takes 19 table lookups.
size_t get_decomposition_length(int32_t code_point) {
  static std::array<std::atomic<uint8_t>, kCodePointCount> cached_lengths;  // Zero until computed.
  std::atomic<uint8_t>& length = cached_lengths[code_point];
  if (length == 0) {
    length = compute_decomposition_length(code_point);
  }
  return length;
}

// A byte that is not valid UTF-8 counts as one character.
size_t count_decomposed_characters(std::string_view text) {
  size_t character_count = 0;
  while (!text.empty()) {
    int32_t code_point = 0;
    const auto byte_count =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text), &code_point);
    character_count += byte_count > 1 ? get_decomposition_length(code_point) : 1;
    text.remove_prefix(std::max<utf8proc_ssize_t>(byte_count, 1));
  }
  return character_count;
}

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
  Result<boost::json::value> search = parse_json(body);
  boost::json::value* query =
      search && search->is_object() ? search->get_object().if_contains("query") : nullptr;
  if (query == nullptr) {
    return estimate_filter_bytes(body);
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

Status check_metadata_expansion(std::string_view metadata) {
  const size_t max_length = metadata.size() + kMaxMetadataExpansion;
  if (const size_t length = count_decomposed_characters(metadata); length > max_length) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata has {} characters after Unicode decomposition (NFKD), the limit for its {} bytes "
        "is {}; write ligatures such as U+FDFA as letters",
        length, metadata.size(), max_length);
  }
  return {};
}

}  // namespace driftless
