#include "gateway/api/array_body.h"

#include <algorithm>
#include <cstring>

#include "common/json.h"

namespace driftless {
namespace {

size_t skip_white_space(std::string_view body, size_t offset) {
  return std::min(body.find_first_not_of(" \t\r\n", offset), body.size());
}

// Advances offset from a '{' past its '}', and replaces the line breaks between them. Returns false if the
// object or one of its strings does not end.
bool flatten_object(std::string& body, size_t& offset) {
  size_t depth = 0;
  bool is_in_string = false;
  for (bool is_escaped = false; offset < body.size(); ++offset) {
    char& character = body[offset];
    if (is_in_string) {
      if (character == '\n') {
        return false;
      }
      is_in_string = is_escaped || character != '"';
      is_escaped = !is_escaped && character == '\\';
    } else if (character == '"') {
      is_in_string = true;
    } else if (character == '\n') {
      character = ' ';
    } else if (character == '{') {
      ++depth;
    } else if (character == '}' && --depth == 0) {
      ++offset;
      return true;
    }
  }
  return false;
}

}  // namespace

bool starts_with_json_token(std::string_view body, char token) {
  body = remove_byte_order_mark(body);
  return body.substr(skip_white_space(body, 0)).starts_with(token);
}

Status convert_array_to_lines(std::string& body) {
  size_t offset = skip_white_space(body, body.find('[') + 1);
  size_t output_bytes = 0;  // At most offset, because each '\n' replaces the '[' or ',' before its object.
  size_t element_number = 0;
  const auto make_syntax_error = [&](std::string_view expected) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the body is not a JSON array of objects, so nothing was applied: expected {} at byte "
                      "{}, in element {}",
                      expected, offset, element_number);
  };
  // body[body.size()] is '\0'.
  for (bool has_element = body[offset] != ']'; has_element;) {
    ++element_number;
    const size_t start = offset;
    if (body[offset] != '{') {
      return make_syntax_error("'{'");
    }
    if (!flatten_object(body, offset)) {
      return make_syntax_error("the end of a string or of the object");
    }
    std::memmove(&body[output_bytes], &body[start], offset - start);
    output_bytes += offset - start;
    body[output_bytes++] = '\n';
    offset = skip_white_space(body, offset);
    has_element = body[offset] == ',';
    if (has_element) {
      offset = skip_white_space(body, offset + 1);
    } else if (body[offset] != ']') {
      return make_syntax_error("',' or ']'");
    }
  }
  offset = skip_white_space(body, offset + 1);
  if (offset != body.size()) {
    return make_syntax_error("the end of the body");
  }
  body.resize(output_bytes);
  return {};
}

}  // namespace driftless
