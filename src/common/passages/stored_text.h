// The form in which a passage's text is written, replicated and stored: the text, and then its layout, if it
// has one. The layout is encoded in bytes that are invalid in UTF-8, so no text can imitate it, and a model
// reads it as trailing spaces.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// U+2063 INVISIBLE SEPARATOR. No phrase continues across it, within a passage or into the next one. The
// readers put it around table cells, footnotes and page margins. It is part of the text.
inline constexpr std::string_view kPhraseBarrier = "\u2063";

inline constexpr uint32_t kMaxPageNumber = 99999;
inline constexpr size_t kMaxClauseBytes = 128;

// The byte offsets of successive lines of a header or footer, which a phrase may skip. end is the offset of
// the next line's first character that is no white space. Only release 0.2.0 left margins within a passage.
struct MarginRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

struct PassageLayout {
  uint32_t page = 0;                 // On which the passage starts, from 1 to kMaxPageNumber. 0 if unknown.
  std::string clause;                // Such as "8.1(a)": UTF-8 of at most kMaxClauseBytes. Empty if unknown.
  std::vector<MarginRange> margins;  // They ascend and lie within the text.
};

// text is valid UTF-8 of at most kMaxTextBytes.
void append_layout(std::string& text, const PassageLayout& layout);

// Returns the text as its writer sent it, without any part of its layout.
std::string_view remove_margins(std::string_view stored_text);

// The result meets the conditions of PassageLayout even if the bytes were damaged in memory.
PassageLayout decode_layout(std::string_view stored_text);
std::vector<MarginRange> decode_margins(std::string_view stored_text);

}  // namespace driftless
