#include "common/json.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>

#include "common/json_handler.h"

namespace driftless {
namespace {

namespace json = boost::json;

const json::value* find_number_literal(const json::value& value) {
  return value.is_object() ? value.get_object().if_contains(kNumberLiteralKey) : nullptr;
}

bool needs_escape(char character) {
  return static_cast<unsigned char>(character) < 0x20 || character == '"' || character == '\\';
}

// Returns a bit for each of 16 bytes that needs an escape.
uint32_t find_escapes(const char* bytes) {
  const __m128i block = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
  // The flipped bit moves the quotation mark next to the control characters.
  const __m128i flipped = block ^ _mm_set1_epi8(2);
  return _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_min_epu8(flipped, _mm_set1_epi8(' ')), flipped) |
                           _mm_cmpeq_epi8(block, _mm_set1_epi8('\\')));
}

// Returns the length of the longest prefix that needs no escape.
size_t count_plain_bytes(std::string_view text) {
  constexpr size_t kBlockBytes = 2 * sizeof(__m128i);
  if (text.size() < kBlockBytes) {
    return std::ranges::find_if(text, [](char byte) { return needs_escape(byte); }) - text.begin();
  }
  // The last block overlaps its predecessor.
  const size_t last_offset = text.size() - kBlockBytes;
  for (size_t offset = 0;; offset = std::min(offset + kBlockBytes, last_offset)) {
    const char* block = text.data() + offset;
    const uint32_t escape_mask = find_escapes(block) | find_escapes(block + sizeof(__m128i)) << 16;
    if (escape_mask != 0 || offset == last_offset) {
      return offset + std::countr_zero(escape_mask);
    }
  }
}

}  // namespace

std::string_view remove_byte_order_mark(std::string_view text) {
  return text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text;
}

Result<json::value> parse_json(std::string_view text, json::storage_ptr storage, size_t max_value_count) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON: the encoding is UTF-16, expected UTF-8");
  }
  text = remove_byte_order_mark(text);
  // Boost's own check reads a string byte by byte from its first character beyond ASCII on.
  const bool is_utf8 = is_valid_utf8(text);
  json::parse_options options;
  options.allow_invalid_utf8 = is_utf8;
  json::basic_parser<JsonHandler> parser(options, std::move(storage), max_value_count);
  json::error_code error;
  const size_t offset = parser.write_some(false, text.data(), text.size(), error);
  if (!error && offset < text.size()) {
    error = json::error::extra_data;
  }
  if (const std::string& refusal = parser.handler().get_refusal(); !refusal.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON: {}", refusal);
  }
  // Python writes these for the empty cells of a data frame.
  for (const std::string_view token : {"NaN", "Infinity", "-Infinity"}) {
    if (error && text.substr(offset).starts_with(token)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid JSON at byte {}: the field \"{}\" has {}, which JSON lacks; write null",
                        offset + 1, abbreviate_text(parser.handler().get_last_key(), 80), token);
    }
  }
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON at byte {}: {}", offset + 1,
                      is_utf8 ? error.message() : "the text is not valid UTF-8");
  }
  return parser.handler().release_value();
}

void append_json_string(std::string& output, std::string_view text) {
  output += '"';
  while (true) {
    const size_t plain_length = count_plain_bytes(text);
    output.append(text.data(), plain_length);
    if (plain_length == text.size()) {
      break;
    }
    const char character = text[plain_length];
    if (character == '"' || character == '\\') {
      output.append({'\\', character});
    } else if (character == '\n') {
      output += "\\n";
    } else {
      output += fmt::format("\\u{:04x}", static_cast<int>(character));
    }
    text.remove_prefix(plain_length + 1);
  }
  output += '"';
}

bool is_json_number(const json::value& value) {
  return value.is_number() || find_number_literal(value) != nullptr;
}

bool is_json_object(const json::value& value) {
  return value.is_object() && !is_json_number(value);
}

bool is_json_scalar(const json::value& value) {
  return value.is_primitive() || is_json_number(value);
}

void append_json(std::string& output, const json::value& value) {
  if (value.is_string()) {
    append_json_string(output, value.get_string());
  } else if (value.is_double()) {
    output += format_double(value.get_double());
  } else if (const json::value* literal = find_number_literal(value)) {
    output += literal->get_string();
  } else if (const json::array* array = value.if_array()) {
    output += '[';
    for (const json::value& element : *array) {
      output += &element == array->begin() ? "" : ",";
      append_json(output, element);
    }
    output += ']';
  } else if (const json::object* object = value.if_object()) {
    output += '{';
    for (const json::key_value_pair& member : *object) {
      output += &member == object->begin() ? "" : ",";
      append_json_string(output, member.key());
      output += ':';
      append_json(output, member.value());
    }
    output += '}';
  } else {
    output += json::serialize(value);
  }
}

std::string format_json(const json::value& value) {
  std::string output;
  append_json(output, value);
  return output;
}

std::span<const json::value> view_elements(const json::value& value) {
  return value.is_array() ? std::span(value.get_array().data(), value.get_array().size())
                          : std::span(&value, 1);
}

std::string abbreviate_json(const json::value& value) {
  return abbreviate_text(format_json(value), 80);
}

}  // namespace driftless
