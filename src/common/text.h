// Checks and conversions of UTF-8 text.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

inline constexpr int32_t kInvalidCodePoint = -1;

// Removes the first character, or one invalid byte, from the non-empty text.
int32_t consume_code_point(std::string_view& text);

// Removes and returns the first byte of text, if it is one of characters.
std::optional<char> consume_any_of(std::string_view& text, std::string_view characters);

// Removes and returns up to max_count leading ASCII digits.
std::string_view consume_digits(std::string_view& text, size_t max_count = std::string_view::npos);

// Removes Unicode white space from both ends.
std::string_view trim_white_space(std::string_view text);

bool is_valid_utf8(std::string_view text);

// True if text holds nothing but Unicode white space.
bool is_blank(std::string_view text);

// Cuts text at a character boundary after at most max_bytes, and marks a cut with "...".
std::string abbreviate_text(std::string_view text, size_t max_bytes);

// Replaces invalid bytes with U+FFFD and control characters with spaces, for logs and terminals.
std::string make_printable(std::string_view text);

}  // namespace driftless
