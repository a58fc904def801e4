// Finds what the layout of a page has put between the words of a sentence.
#pragma once

#include <string_view>
#include <vector>

namespace driftless {

// A hyphen at the end of a line joins two parts of a word only if each has this many bytes.
inline constexpr size_t kMinWordPartBytes = 2;

// The phrases' character table replaces kMarginMarker by these separators. NormalizedText keeps only
// printable ones.
inline constexpr std::string_view kNormalizedMarginMarker = "^`|~";

// A range of a text that a phrase may skip.
struct TextGap {
  size_t begin = 0;
  size_t end = 0;
  bool may_join_words = false;  // The words on its two sides may also be parts of one word.
};

// text is that of a NormalizedText, with the phrases' character table and with its ASCII case. Returns the
// line breaks after a hyphen, the marked margins, and the lines that hold only a page label, ordered by
// begin.
std::vector<TextGap> find_text_gaps(std::string_view text);

}  // namespace driftless
