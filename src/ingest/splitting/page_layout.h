// Divides a document into lines, and finds those that are not running text.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/passages/stored_text.h"

namespace driftless {

enum class LineKind : uint8_t {
  kText,
  kPageMargin,  // A page number, header or footer.
  kTableRow,
  kRowContinuation,  // A further line of the row above.
  kRule,             // Dashes, as below a heading or between rows.
};

// A line that is not blank.
struct LayoutLine {
  std::string_view text;  // Without surrounding white space.
  uint16_t indentation = 0;
  LineKind kind = LineKind::kText;
  bool starts_paragraph = false;  // It is the first, or follows a blank line or a form feed.
  bool starts_page = false;
};

// Whether lines[index] is the only line of its paragraph.
bool is_whole_paragraph(std::span<const LayoutLine> lines, size_t index);

// The lines of document end with LF or a form feed. The result points into it.
std::vector<LayoutLine> split_lines(std::string_view document);

// Like split_lines, and also sets the kind of each line. known_margins are from find_page_margins.
std::vector<LayoutLine> analyze_layout(std::string_view document, std::span<const MarginRange> known_margins);

}  // namespace driftless
