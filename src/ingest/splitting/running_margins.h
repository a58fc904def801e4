// Finds the headers, footers and page numbers that a phrase may skip. A false positive would make a phrase
// match across words of the contract, so this needs stronger evidence than LineKind::kPageMargin.
#pragma once

#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

// Returns the lines that successive pages repeat at their top or bottom, and those that evidently name their
// page, in ascending order. The lines of document end with LF or a form feed.
std::vector<MarginRange> find_page_margins(std::string_view document);

}  // namespace driftless
