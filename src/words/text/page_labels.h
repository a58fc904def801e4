// Finds the lines such as "Page 3" that a phrase may skip. See docs/phrases.md.
#pragma once

#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"
#include "embedding/text/character_table.h"

namespace driftless {

// Returns the first max_count lines that have only a page label, and on each side a blank line, a form feed
// or the end of text. They ascend, and exclude their line breaks.
std::vector<MarginRange> find_page_labels(std::string_view text, const CharacterTable& characters,
                                          size_t max_count);

}  // namespace driftless
