#include "common/json.h"

#include <algorithm>

#include "common/json_handler.h"

namespace driftless {
namespace {

bool needs_escape(char character) {
  return static_cast<unsigned char>(character) < 0x20 || character == '"' || character == '\\';
}

// Returns the length of the longest prefix that needs no escape. Testing fixed-size blocks without an early
// exit lets the compiler vectorize the loop.
size_t count_plain_bytes(std::string_view text) {
  constexpr size_t kBlockBytes = 16;
  size_t offset = 0;
  for (; offset + kBlockBytes <= text.size(); offset += kBlockBytes) {
    uint8_t escape_count = 0;
    for (size_t index = 0; index < kBlockBytes; ++index) {
      const auto byte = static_cast<uint8_t>(text[offset + index]);
      escape_count += static_cast<uint8_t>(byte < 0x20) + static_cast<uint8_t>(byte == '"') +
                      static_cast<uint8_t>(byte == '\\');
    }
    if (escape_count != 0) {
      break;
    }
  }
  return std::find_if(text.begin() + offset, text.end(), needs_escape) - text.begin();
}

}  // namespace

std::string_view remove_byte_order_mark(std::string_view text) {
  return text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text;
}

Result<boost::json::value> parse_json(std::string_view text, boost::json::storage_ptr storage) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON: the encoding is UTF-16, expected UTF-8");
  }
  text = remove_byte_order_mark(text);
  boost::json::basic_parser<JsonHandler> parser({}, std::move(storage));
  boost::json::error_code error;
  const size_t offset = parser.write_some(false, text.data(), text.size(), error);
  if (!error && offset < text.size()) {
    error = boost::json::error::extra_data;
  }
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid JSON at byte {}: {}", offset + 1,
                      is_valid_utf8(text) ? error.message() : "the text is not valid UTF-8");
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

std::string abbreviate_json(const boost::json::value& value) {
  return abbreviate_text(boost::json::serialize(value), 80);
}

}  // namespace driftless
