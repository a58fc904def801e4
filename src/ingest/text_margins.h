// Finds the headers, footers and page numbers of plain text, which a phrase may skip. A false positive lets a
// phrase match across words of the contract.
#pragma once

#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

// Returns the lines that successive pages repeat at their top or bottom, that name their page, or that are
// set apart within a sentence at a page break. They ascend. The lines of document end with LF or a form feed.
std::vector<MarginRange> find_text_margins(std::string_view document);

}  // namespace driftless
