// Checks and conversions of UTF-8 text.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

bool is_valid_utf8(std::string_view text);

// True if text holds nothing but Unicode white space.
bool is_blank(std::string_view text);

// Cuts text at a character boundary after at most max_bytes, and marks a cut with "...".
std::string abbreviate_text(std::string_view text, size_t max_bytes);

// Replaces invalid bytes with U+FFFD and control characters with spaces, for logs and terminals.
std::string make_printable(std::string_view text);

}  // namespace driftless
