// The form in which a passage's text is written, replicated and stored: the text, and then the positions of
// its page margins, if it has any. Those are encoded in bytes that are invalid in UTF-8, so no text can
// imitate them, and a model reads them as trailing spaces.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// The byte offsets of successive lines of a header or footer, which a phrase may skip. end is the offset of
// the next line's first character that is no white space.
struct MarginRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// margins ascend and lie within text, which is valid UTF-8 of at most kMaxTextBytes.
void append_margins(std::string& text, std::span<const MarginRange> margins);

// Returns the text as its writer sent it.
std::string_view remove_margins(std::string_view stored_text);

std::vector<MarginRange> decode_margins(std::string_view stored_text);

}  // namespace driftless
