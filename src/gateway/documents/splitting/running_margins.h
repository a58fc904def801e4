// Finds the headers, footers and page numbers that a phrase may skip. A false positive would make a phrase
// match across words of the contract, so this needs stronger evidence than LineKind::kPageMargin.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// Returns document with kMarginMarker after each line that successive pages repeat at their top or bottom.
// The lines of document end with LF or a form feed.
std::string mark_running_margins(std::string_view document);

}  // namespace driftless
