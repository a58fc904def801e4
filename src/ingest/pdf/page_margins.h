// Separates headers and footers from the text of the pages.
#pragma once

#include <span>

#include "ingest/pdf/page_lines.h"

namespace driftless {

// Moves the outermost rows of each page from its lines to its margins, if they stand apart from the text, and
// either recur on a nearby page or lie where no page has text. Of those that differ at most in their page's
// own number, one is kept. So is a watermark. The pages are numbered from 1.
// Returns the margins' part of StructuredText::added_text.
std::string extract_margins(std::span<PdfPage> pages);

// Returns the median distance between the top of a line and that of the next line of its sentence, as a
// multiple of the line's height.
float measure_line_pitch(std::span<const PdfPage> pages);

}  // namespace driftless
