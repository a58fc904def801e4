#include "gateway/documents/splitting/cell_tables.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "gateway/documents/splitting/clause_marker.h"
#include "gateway/documents/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxCellBytes = 100;
constexpr size_t kMaxColumnCount = 8;
constexpr size_t kMinRowCount = 4;

enum class CellType { kText, kTextWithDigit, kNumber };

struct Cell {
  LayoutLine* line = nullptr;
  CellType type = CellType::kText;
};

bool may_be_cell(const LayoutLine& line) {
  if (line.kind != LineKind::kText && line.kind != LineKind::kPageMargin) {
    return false;
  }
  if (line.text.size() > kMaxCellBytes || classify_ending(line.text) != Ending::kOpen) {
    return false;
  }
  const std::optional<ClauseMarker> marker = parse_clause_marker(line.text);
  return !marker || marker->is_doubtful;
}

CellType classify_cell(std::string_view text) {
  if (std::ranges::none_of(text, absl::ascii_isdigit)) {
    return CellType::kText;
  }
  return absl::ascii_isalpha(text.front()) ? CellType::kTextWithDigit : CellType::kNumber;
}

// Nothing marks the end of a row, so the types of the cells must repeat with the number of columns. The
// repetition must also span whole rows, because it may otherwise have begun inside one.
void mark_repeating_rows(std::span<const Cell> cells) {
  for (size_t column_count = 2; column_count <= kMaxColumnCount; ++column_count) {
    for (size_t begin = 0; begin + kMinRowCount * column_count <= cells.size();) {
      size_t end = begin + column_count;
      while (end < cells.size() && cells[end].type == cells[end - column_count].type) {
        ++end;
      }
      const std::span<const Cell> table = cells.subspan(begin, end - begin);
      const auto is_marked = [](const Cell& cell) { return cell.line->kind == LineKind::kTableRow; };
      if (table.size() >= kMinRowCount * column_count && table.size() % column_count == 0 &&
          std::ranges::count(table, table.front().type, &Cell::type) != std::ssize(table) &&
          std::ranges::none_of(table, is_marked)) {
        for (size_t index = 0; index < table.size(); ++index) {
          table[index].line->kind =
              index % column_count == 0 ? LineKind::kTableRow : LineKind::kRowContinuation;
        }
      }
      begin = end - column_count + 1;
    }
  }
}

}  // namespace

void mark_cell_tables(std::span<LayoutLine> lines) {
  std::vector<Cell> cells;
  for (size_t index = 0; index < lines.size(); ++index) {
    const bool is_cell = is_whole_paragraph(lines, index) && may_be_cell(lines[index]);
    if (!is_cell || lines[index].starts_page) {
      mark_repeating_rows(cells);
      cells.clear();
    }
    if (is_cell) {
      cells.push_back({&lines[index], classify_cell(lines[index].text)});
    }
  }
  mark_repeating_rows(cells);
}

}  // namespace driftless
