#include "gateway/documents/splitting/page_columns.h"

#include <algorithm>

#include "embedding/phrases/text_columns.h"
#include "gateway/documents/splitting/document_splitter.h"
#include "gateway/documents/splitting/punctuation.h"

namespace driftless {
namespace {

// Larger than any printed page. It bounds the memory for a page's columns.
constexpr size_t kMaxPageBytes = 128 << 10;
constexpr size_t kMaxNeighborDistance = 2;

// A blank line alone ends no paragraph, because the columns may have different baselines.
bool is_paragraph_break(const ColumnLine& line, const ColumnLine& next) {
  return !line.is_full ||
         (next.line_index > line.line_index + 1 && classify_ending(line.text) >= Ending::kItem);
}

// The indexes of the lines before which a row could start.
struct LineRange {
  uint32_t first = 0;
  uint32_t last = 0;
};

struct ColumnBreaks {
  std::vector<LineRange> after_sentences;
  std::vector<LineRange> after_fragments;  // After a heading or a short cell.
};

ColumnBreaks list_paragraph_breaks(const TextColumn& column) {
  ColumnBreaks breaks;
  for (size_t index = 1; index < column.lines.size(); ++index) {
    const ColumnLine& line = column.lines[index - 1];
    if (is_paragraph_break(line, column.lines[index])) {
      (classify_ending(line.text) == Ending::kOpen ? breaks.after_fragments : breaks.after_sentences)
          .push_back({line.line_index + 1, column.lines[index].line_index});
    }
  }
  return breaks;
}

size_t count_common_breaks(std::span<const LineRange> left, std::span<const LineRange> right) {
  return std::ranges::count_if(left, [&](LineRange range) {
    const auto other = std::ranges::lower_bound(right, range.first, {}, &LineRange::last);
    return other != right.end() && other->first <= range.last;
  });
}

bool is_running_text(const TextColumn& column) {
  // Letter case does not show whether an uppercase line is wrapped.
  const size_t line_count = std::ranges::count_if(
      column.lines, [](const ColumnLine& line) { return !line.is_full || !is_uppercase(line.text); });
  return 4 * column.wrapped_line_count >= line_count;
}

std::string join_columns(const ColumnBlock& block) {
  std::string output;
  const ColumnLine* previous = nullptr;
  for (const TextColumn& column : block.columns) {
    for (const ColumnLine& line : column.lines) {
      if (previous != nullptr) {
        const bool starts_paragraph =
            &line == column.lines.data()
                ? classify_ending(previous->text) == Ending::kSentence && !starts_with_lowercase(line.text)
                : line.line_index > previous->line_index + 1 && is_paragraph_break(*previous, line);
        output += starts_paragraph ? "\n\n" : "\n";
      }
      output.append(line.indentation, ' ').append(line.text);
      previous = &line;
    }
  }
  return output;
}

// A block of running text. The cells of a row start together, but the paragraphs of a page's columns do so
// only by chance.
struct CandidateBlock {
  std::string_view text;
  std::string reordered_text;
  bool may_have_rows = false;
  size_t common_break_count = 0;
  size_t break_count = 0;
};

CandidateBlock analyze_block(const ColumnBlock& block) {
  CandidateBlock candidate{block.text, join_columns(block)};
  for (size_t index = 1; index < block.columns.size(); ++index) {
    const ColumnBreaks left = list_paragraph_breaks(block.columns[index - 1]);
    const ColumnBreaks right = list_paragraph_breaks(block.columns[index]);
    const size_t common_count = count_common_breaks(left.after_sentences, right.after_sentences);
    const auto [min_count, max_count] =
        std::minmax({left.after_sentences.size(), right.after_sentences.size()});
    if (block.text.size() > kMaxSplitPassageBytes) {  // A smaller block may be one row.
      candidate.common_break_count += common_count;
      candidate.break_count += min_count;
    }
    const bool has_mostly_fragments =
        left.after_fragments.size() + right.after_fragments.size() >= 2 * (min_count + max_count);
    candidate.may_have_rows |= has_mostly_fragments || (common_count != 0 && common_count >= min_count) ||
                               count_common_breaks(left.after_fragments, right.after_fragments) > 1;
  }
  return candidate;
}

std::vector<CandidateBlock> find_candidates(std::string_view document, std::span<const MarginRange> margins) {
  std::vector<CandidateBlock> candidates;
  const auto add_body = [&](size_t begin, size_t end) {
    if (begin >= end || end - begin > kMaxPageBytes) {
      return;
    }
    for (const ColumnBlock& block : find_column_blocks(document.substr(begin, end - begin))) {
      if (std::ranges::all_of(block.columns, is_running_text)) {
        candidates.push_back(analyze_block(block));
      }
    }
  };
  for (size_t begin = 0, end = 0; (end = document.find('\f', end)) != std::string_view::npos;) {
    for (; !margins.empty() && margins.front().begin < end; margins = margins.subspan(1)) {
      add_body(begin, margins.front().begin);
      begin = document.find_last_of("\n\f", margins.front().end) + 1;
    }
    add_body(begin, end);
    begin = std::max(begin, ++end);
  }
  return candidates;
}

// One block has too few paragraphs to rule out a table, so its neighbors count too.
bool may_be_table(std::span<const CandidateBlock> candidates, size_t index) {
  size_t common_break_count = 0;
  size_t break_count = 0;
  const size_t end = std::min(index + kMaxNeighborDistance + 1, candidates.size());
  for (size_t other = index - std::min(index, kMaxNeighborDistance); other < end; ++other) {
    common_break_count += candidates[other].common_break_count;
    break_count += candidates[other].break_count;
  }
  return candidates[index].may_have_rows || 3 * common_break_count >= 2 * break_count;
}

}  // namespace

std::optional<std::string> reorder_page_columns(std::string_view document,
                                                std::span<const MarginRange> margins) {
  const std::vector<CandidateBlock> candidates = find_candidates(document, margins);
  std::string output;
  const char* copied_end = document.data();
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (!may_be_table(candidates, index)) {
      output.append(copied_end, candidates[index].text.begin()).append(candidates[index].reordered_text);
      copied_end = candidates[index].text.end();
    }
  }
  if (output.empty()) {
    return std::nullopt;
  }
  output.append(copied_end, document.end());
  return output;
}

}  // namespace driftless
