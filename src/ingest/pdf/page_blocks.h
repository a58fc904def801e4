// Finds the texts that stand side by side on a page. A PDF draws each column and each table cell as a whole,
// so the next one starts where the drawing moves up and to the right.
#pragma once

#include <span>
#include <vector>

#include "ingest/pdf/page_lines.h"

namespace driftless {

// Lines in reading order.
struct BlockCell {
  std::vector<const PdfLine*> lines;  // At least one.
  PageBox box;
};

// One cell with one line, or several cells from left to right: a table row, or the columns of a page.
struct PageBlock {
  std::vector<BlockCell> cells;
  PageBox box;

  bool has_several_cells() const { return cells.size() > 1; }
};

// The lines are of one page, in drawing order. A cell may itself hold several blocks. Cells that are drawn
// line by line across the page are put together, if their sentences show that.
std::vector<PageBlock> find_blocks(std::span<const PdfLine* const> lines, float line_pitch);

// Returns the index of the cell of row in whose column box lies, or else row.cells.size().
size_t find_cell_index(const PageBlock& row, const PageBox& box);

// Whether each cell of next lies in the column of another cell of row.
bool is_aligned(const PageBlock& row, const PageBlock& next);

// Appends each cell of next to the cell of row above it. They must be aligned.
void append_cells(PageBlock& row, const PageBlock& next);

}  // namespace driftless
