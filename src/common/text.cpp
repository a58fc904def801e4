#include "common/text.h"

#include <utf8proc.h>

namespace driftless {
namespace {

constexpr int32_t kInvalidCodePoint = -1;

// Removes the first character, or one invalid byte, from the non-empty text.
int32_t consume_code_point(std::string_view& text) {
  int32_t code_point = kInvalidCodePoint;
  const auto length = utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()),
                                       static_cast<utf8proc_ssize_t>(text.size()), &code_point);
  text.remove_prefix(length > 0 ? length : 1);
  return length > 0 ? code_point : kInvalidCodePoint;
}

bool is_white_space(int32_t code_point) {
  const auto category = utf8proc_category(code_point);
  return (code_point >= '\t' && code_point <= '\r') || code_point == 0x85 ||
         category == UTF8PROC_CATEGORY_ZS || category == UTF8PROC_CATEGORY_ZL ||
         category == UTF8PROC_CATEGORY_ZP;
}

}  // namespace

bool is_valid_utf8(std::string_view text) {
  while (!text.empty()) {
    if (consume_code_point(text) == kInvalidCodePoint) {
      return false;
    }
  }
  return true;
}

bool is_blank(std::string_view text) {
  while (!text.empty()) {
    if (!is_white_space(consume_code_point(text))) {
      return false;
    }
  }
  return true;
}

std::string abbreviate_text(std::string_view text, size_t max_bytes) {
  if (text.size() <= max_bytes) {
    return std::string(text);
  }
  while (max_bytes > 0 && (text[max_bytes] & 0xC0) == 0x80) {
    --max_bytes;
  }
  return std::string(text.substr(0, max_bytes)) + "...";
}

std::string make_printable(std::string_view text) {
  std::string printable;
  while (!text.empty()) {
    const char* begin = text.data();
    const int32_t code_point = consume_code_point(text);
    if (code_point == kInvalidCodePoint) {
      printable += "\uFFFD";
    } else if (utf8proc_category(code_point) == UTF8PROC_CATEGORY_CC) {
      printable += ' ';
    } else {
      printable.append(begin, text.data());
    }
  }
  return printable;
}

}  // namespace driftless
