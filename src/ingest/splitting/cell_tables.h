// Finds the rows of a table that has one cell in each paragraph, as pdftotext writes it without -layout.
#pragma once

#include <span>

#include "ingest/splitting/page_layout.h"

namespace driftless {

// lines is a result of analyze_layout. Each row's first cell becomes a kTableRow, and its others
// kRowContinuation.
void mark_cell_tables(std::span<LayoutLine> lines);

}  // namespace driftless
