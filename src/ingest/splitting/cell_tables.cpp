#include "ingest/splitting/cell_tables.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxCellBytes = 100;
constexpr size_t kMaxNumberBytes = 24;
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
  // A row of totals may have fewer cells than the others.
  if (starts_with_any(line.text, {"Total", "TOTAL", "Subtotal", "Summe", "Gesamt", "合计", "合計"})) {
    return false;
  }
  const std::optional<ClauseMarker> marker = parse_clause_marker(line.text);
  return !marker || marker->is_doubtful;
}

CellType classify_cell(std::string_view text) {
  if (std::ranges::none_of(text, absl::ascii_isdigit)) {
    return CellType::kText;
  }
  return absl::ascii_isalpha(text.front()) || text.size() > kMaxNumberBytes ? CellType::kTextWithDigit
                                                                            : CellType::kNumber;
}

// The types of cells[begin, end) repeat every column_count cells. Returns the whole rows among them, or none
// if it is unclear where a row begins.
std::span<const Cell> select_rows(std::span<const Cell> cells, size_t begin, size_t end,
                                  size_t column_count) {
  // The last cells of a header row may have the types of their columns.
  if (begin != 0 && begin <= column_count && end % column_count == 0) {
    begin = column_count;
  }
  const std::span<const Cell> table = cells.subspan(begin, end - begin);
  // The lines of double-spaced prose have no column of numbers.
  const size_t number_count = std::ranges::count(table, CellType::kNumber, &Cell::type);
  const bool is_table = table.size() >= kMinRowCount * column_count && table.size() % column_count == 0 &&
                        number_count != 0 && number_count != table.size();
  return is_table ? table : std::span<const Cell>();
}

// Nothing marks the end of a row, so the types of the cells must repeat with the number of columns.
void mark_repeating_rows(std::span<const Cell> cells) {
  const auto is_marked = [](const Cell& cell) { return cell.line->kind == LineKind::kTableRow; };
  for (size_t column_count = 2; column_count <= kMaxColumnCount; ++column_count) {
    for (size_t begin = 0; begin + kMinRowCount * column_count <= cells.size();) {
      size_t end = begin + column_count;
      while (end < cells.size() && cells[end].type == cells[end - column_count].type) {
        ++end;
      }
      if (const std::span<const Cell> table = select_rows(cells, begin, end, column_count);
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
