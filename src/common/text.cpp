#include "common/text.h"

#include <absl/strings/ascii.h>
#include <emmintrin.h>
#include <utf8proc.h>

#include <algorithm>
#include <bit>

namespace driftless {
namespace {

bool is_white_space(int32_t code_point) {
  if (code_point < 0x80) {
    return code_point == ' ' || (code_point >= '\t' && code_point <= '\r');
  }
  const auto category = utf8proc_category(code_point);
  return code_point == 0x85 || category == UTF8PROC_CATEGORY_ZS || category == UTF8PROC_CATEGORY_ZL ||
         category == UTF8PROC_CATEGORY_ZP;
}

// Returns the length of the prefix of text that has only ASCII.
size_t count_ascii_bytes(std::string_view text) {
  size_t count = 0;
  for (; count + sizeof(__m128i) <= text.size(); count += sizeof(__m128i)) {
    if (const uint32_t bits =
            _mm_movemask_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&text[count])));
        bits != 0) {
      return count + std::countr_zero(bits);
    }
  }
  while (count < text.size() && absl::ascii_isascii(text[count])) {
    ++count;
  }
  return count;
}

}  // namespace

int32_t consume_code_point(std::string_view& text) {
  if (const auto byte = static_cast<uint8_t>(text.front()); byte < 0x80) {
    text.remove_prefix(1);
    return byte;
  }
  int32_t code_point = kInvalidCodePoint;
  const auto length = utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()),
                                       static_cast<utf8proc_ssize_t>(text.size()), &code_point);
  text.remove_prefix(length > 0 ? length : 1);
  return length > 0 ? code_point : kInvalidCodePoint;
}

std::optional<char> consume_any_of(std::string_view& text, std::string_view characters) {
  for (const char character : characters) {
    if (text.starts_with(character)) {
      text.remove_prefix(1);
      return character;
    }
  }
  return std::nullopt;
}

std::string_view consume_digits(std::string_view& text, size_t max_count) {
  const std::string_view prefix = text.substr(0, max_count);
  const std::string_view digits(
      prefix.begin(), std::ranges::find_if_not(prefix, [](char byte) { return absl::ascii_isdigit(byte); }));
  text.remove_prefix(digits.size());
  return digits;
}

std::string_view trim_white_space(std::string_view text) {
  for (std::string_view rest = text; !rest.empty() && is_white_space(consume_code_point(rest));) {
    text = rest;
  }
  for (size_t offset = text.size(); offset-- > 0;) {
    if ((text[offset] & 0xC0) != 0x80) {
      if (!is_blank(text.substr(offset))) {
        break;
      }
      text = text.substr(0, offset);
    }
  }
  return text;
}

bool is_valid_utf8(std::string_view text) {
  for (text.remove_prefix(count_ascii_bytes(text)); !text.empty();
       text.remove_prefix(count_ascii_bytes(text))) {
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
    const auto* ascii_end = std::ranges::find_if(text, [](char byte) { return byte < ' ' || byte > '~'; });
    printable.append(text.begin(), ascii_end);
    text.remove_prefix(ascii_end - text.begin());
    if (text.empty()) {
      break;
    }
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
