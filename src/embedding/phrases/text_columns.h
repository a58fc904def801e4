// Finds columns of wrapped text that stand side by side, as pdftotext -layout writes pages and tables.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// The part of a line that lies in one column. Positions and widths count code points.
struct ColumnLine {
  std::string_view text;    // Not empty, and without surrounding spaces.
  uint32_t line_index = 0;  // In the block, counting blank lines.
  uint16_t indentation = 0;
  bool is_full = false;  // The first word of the column's next line would not have fitted.
};

struct TextColumn {
  size_t begin = 0;
  size_t width = 0;
  std::vector<ColumnLine> lines;
  // The full lines that end without a sentence's punctuation, before a lowercase letter.
  size_t wrapped_line_count = 0;
};

// Successive paragraphs whose lines all have spaces at the same positions, between at least two columns.
struct ColumnBlock {
  std::string_view text;  // Whole lines, without the last LF. The columns hold all of it but white space.
  std::vector<TextColumn> columns;
};

// text is a page or a passage. The result points into it.
std::vector<ColumnBlock> find_column_blocks(std::string_view text);

// Returns each paragraph of several lines in a column of wrapped text, read downwards.
std::vector<std::string> list_column_paragraphs(std::string_view text);

}  // namespace driftless
