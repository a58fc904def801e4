// Separates footnotes from the text of the pages.
#pragma once

#include <span>

#include "ingest/pdf/page_lines.h"

namespace driftless {

// A footnote starts with a mark that its page has as a superscript further up, and ends with its small print
// or its column. Removes its lines, including those on the next page, and adds it to the notes of the line
// that refers to it, whose mark it removes. The margins must have been extracted.
void extract_footnotes(std::span<PdfPage> pages);

}  // namespace driftless
