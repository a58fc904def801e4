// Finds what the layout of a page has put between the words of a sentence.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

// A hyphen at the end of a line joins two parts of a word only if each has this many bytes.
inline constexpr size_t kMinWordPartBytes = 2;

// A range of a text that a phrase may skip.
struct TextGap {
  size_t begin = 0;
  size_t end = 0;
  bool may_join_words = false;  // The words on its two sides may also be parts of one word.
};

// text is that of a NormalizedText, with the phrases' character table and with its ASCII case, and margins
// have offsets in it. Returns the line breaks after a hyphen, the margins, and the lines that hold only a
// page label, ordered by begin.
std::vector<TextGap> find_text_gaps(std::string_view text, std::span<const MarginRange> margins);

// True if the whole line is a number that is marked as a page's. Unlike is_page_number, false for a bare
// number, which may be an amount or a table's cell. line is not normalized.
bool is_page_label(std::string_view line);

}  // namespace driftless
