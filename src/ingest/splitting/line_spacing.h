// Distinguishes the blank lines of double-spaced text from paragraph breaks.
#pragma once

#include <span>

#include "ingest/splitting/page_layout.h"

namespace driftless {

// Clears starts_paragraph of each line that continues the sentence of a full line across a blank line. The
// kinds of lines must be set.
void join_double_spaced_lines(std::span<LayoutLine> lines);

}  // namespace driftless
