// Writes the lines of all pages in reading order.
#pragma once

#include <span>

#include "ingest/pdf/page_lines.h"
#include "ingest/text_builder.h"

namespace driftless {

// Columns follow each other. A table row has each cell whole, also if a page break divides it. Texts side by
// side are columns if they are equally wide and form no stack of rows, unless their sentences show otherwise.
// The margins and footnotes must have been extracted.
void write_in_reading_order(std::span<const PdfPage> pages, TextBuilder& builder);

}  // namespace driftless
