#include "ingest/splitting/page_layout.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>
#include <utility>

#include "common/page_number.h"
#include "common/text.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

using Lines = std::span<LayoutLine>;

// A header or a footer has at most this many lines, each of at most this size.
constexpr size_t kMaxMarginLineCount = 4;
constexpr size_t kMaxMarginLineBytes = 160;
// The same for one that is recognized only by the sentence that it interrupts.
constexpr size_t kMaxShortParagraphBytes = 100;
// A first column up to this size, such as "12.3" or "(a)", is the label of a clause.
constexpr size_t kMaxLabelBytes = 8;

bool is_line_break(char byte) {
  return byte == '\n' || byte == '\f';
}

bool ends_paragraph(std::span<const LayoutLine> lines, size_t index) {
  return index + 1 == lines.size() || lines[index + 1].starts_paragraph;
}

// Marks the page numbers, and the lines that stand near several form feeds.
void mark_recurring_margins(Lines lines) {
  std::vector<bool> is_candidate(lines.size());
  absl::flat_hash_map<std::string, size_t> occurrence_counts;
  const auto add_candidate = [&](size_t index) {
    if (lines[index].text.size() > kMaxMarginLineBytes || parse_clause_marker(lines[index].text)) {
      return;
    }
    if (std::string words = remove_numbers(lines[index].text); !words.empty()) {
      ++occurrence_counts[std::move(words)];
      is_candidate[index] = true;
    }
  };
  size_t page_count = 0;
  size_t unvisited_index = 0;
  for (size_t index = 0; index < lines.size(); ++index) {
    const bool is_last_on_page = index + 1 == lines.size() || lines[index + 1].starts_page;
    if ((lines[index].starts_page || is_last_on_page || is_whole_paragraph(lines, index)) &&
        is_page_number(lines[index].text)) {
      lines[index].kind = LineKind::kPageMargin;
    }
    if (is_last_on_page) {
      ++page_count;
      unvisited_index = std::max(unvisited_index, index + 1 - std::min(index + 1, kMaxMarginLineCount));
      for (; unvisited_index < std::min(lines.size(), index + 1 + kMaxMarginLineCount); ++unvisited_index) {
        add_candidate(unvisited_index);
      }
    }
  }
  // Odd and even pages may differ, and so may the parts of a document.
  const size_t min_count = std::clamp<size_t>(page_count / 3, 2, 5);
  for (size_t index = 0; index < lines.size(); ++index) {
    if (is_candidate[index] && occurrence_counts[remove_numbers(lines[index].text)] >= min_count) {
      lines[index].kind = LineKind::kPageMargin;
    }
  }
}

// Whether the line is in a paragraph of one or two lines that is as short as a header.
bool is_in_short_paragraph(Lines lines, size_t index) {
  const size_t first = lines[index].starts_paragraph ? index : index - 1;
  const size_t last = ends_paragraph(lines, first) ? first : first + 1;
  return lines[first].starts_paragraph && ends_paragraph(lines, last) &&
         lines[first].text.size() + (last == first ? 0 : lines[last].text.size()) <= kMaxShortParagraphBytes;
}

bool is_open_text(const LayoutLine& line) {
  const Ending ending = classify_ending(line.text);
  return line.kind == LineKind::kText && (ending == Ending::kOpen || ending == Ending::kContinued);
}

bool is_unfinished_sentence(Lines lines, size_t index) {
  const std::string_view text = lines[index].text;
  return is_open_text(lines[index]) &&
         (!is_in_short_paragraph(lines, index) || ends_with_lowercase_word(text));
}

// If a sentence is unfinished where the page before lines[page_start] ends, marks the short paragraphs
// between its two parts.
void mark_interrupting_margins(Lines lines, size_t page_start) {
  const auto is_skippable = [&](size_t index) {
    return lines[index].kind == LineKind::kPageMargin ||
           (is_in_short_paragraph(lines, index) && !parse_clause_marker(lines[index].text));
  };
  std::optional<size_t> sentence_index;
  for (size_t index = page_start; index > 0 && page_start - index <= kMaxMarginLineCount;) {
    --index;
    sentence_index = is_unfinished_sentence(lines, index) ? index : sentence_index;
    if (!is_skippable(index)) {
      break;
    }
  }
  if (!sentence_index) {
    return;
  }
  const auto can_continue_sentence = [&](const LayoutLine& line) {
    return line.kind == LineKind::kText &&
           (starts_with_lowercase(line.text) || classify_ending(line.text) != Ending::kOpen);
  };
  size_t end_index = page_start;
  while (end_index < std::min(lines.size(), page_start + kMaxMarginLineCount) && is_skippable(end_index) &&
         !can_continue_sentence(lines[end_index])) {
    ++end_index;
  }
  for (size_t index = *sentence_index + 1; index < end_index; ++index) {
    lines[index].kind = LineKind::kPageMargin;
  }
}

// Marks only those that may interrupt a sentence. After a heading or a sentence, a line that the pages repeat
// may be a clause's text.
void mark_known_margins(Lines lines, std::string_view document, std::span<const MarginRange> margins) {
  const auto get_offset = [&](const LayoutLine& line) {
    return static_cast<uint32_t>(line.text.begin() - document.begin());
  };
  for (const MarginRange& margin : margins) {
    const size_t begin = std::ranges::lower_bound(lines, margin.begin, {}, get_offset) - lines.begin();
    const size_t end = std::ranges::lower_bound(lines, margin.end, {}, get_offset) - lines.begin();
    if (begin == 0 || !is_open_text(lines[begin - 1])) {
      continue;
    }
    const Lines margin_lines = lines.subspan(begin, end - begin);
    const bool has_sentence = std::ranges::any_of(
        margin_lines, [](const LayoutLine& line) { return classify_ending(line.text) == Ending::kSentence; });
    if (!has_sentence || is_unfinished_sentence(lines, begin - 1) ||
        (end < lines.size() && starts_with_lowercase(lines[end].text))) {
      for (LayoutLine& line : margin_lines) {
        line.kind = LineKind::kPageMargin;
      }
    }
  }
}

bool is_rule(std::string_view text) {
  return text.size() >= 3 && text.find_first_not_of("-=+|: ") == std::string_view::npos;
}

bool has_columns(std::string_view text) {
  // Dots lead to the page numbers of a table of contents.
  if (text.find(". . . .") != std::string_view::npos || text.find("......") != std::string_view::npos) {
    return true;
  }
  const size_t gap = std::min(text.find("   "), text.find('\t'));
  if (gap == std::string_view::npos) {
    return std::ranges::count(text, '|') >= 2;
  }
  if (gap > kMaxLabelBytes) {
    const auto marker = parse_clause_marker(text);
    return !marker || marker->is_doubtful || marker->number.size() < 2;
  }
  const std::string_view rest = trim_white_space(text.substr(gap));
  return rest.find("   ") != std::string_view::npos || rest.find('\t') != std::string_view::npos ||
         text.starts_with('|');
}

// A line with columns is a row only beside a rule or another such line, because justified text has wide
// spaces too.
void mark_tables(Lines lines) {
  LayoutLine* previous =
      nullptr;  // The last line with columns or a rule, if only its continuations followed.
  size_t previous_index = 0;
  for (size_t index = 0; index < lines.size(); ++index) {
    LayoutLine& line = lines[index];
    if (line.kind == LineKind::kPageMargin) {
      continue;
    }
    line.kind = is_rule(line.text) ? LineKind::kRule : line.kind;
    const bool is_continuation = previous != nullptr && previous->kind != LineKind::kRule &&
                                 !line.starts_paragraph && line.kind == LineKind::kText &&
                                 line.indentation > previous->indentation + 2;
    if (is_continuation) {
      line.kind = previous->kind == LineKind::kTableRow ? LineKind::kRowContinuation : line.kind;
      continue;
    }
    if (line.kind == LineKind::kText && !has_columns(line.text)) {
      previous = nullptr;
      continue;
    }
    for (size_t row_index = previous_index; previous != nullptr && row_index <= index; ++row_index) {
      if (lines[row_index].kind == LineKind::kText) {
        lines[row_index].kind = row_index == previous_index || row_index == index
                                    ? LineKind::kTableRow
                                    : LineKind::kRowContinuation;
      }
    }
    previous = &line;
    previous_index = index;
  }
}

}  // namespace

bool is_whole_paragraph(std::span<const LayoutLine> lines, size_t index) {
  return lines[index].starts_paragraph && ends_paragraph(lines, index);
}

std::vector<LayoutLine> split_lines(std::string_view document) {
  std::vector<LayoutLine> lines;
  lines.reserve(std::min<size_t>(std::ranges::count_if(document, is_line_break), document.size() / 2) + 1);
  LayoutLine next{.starts_paragraph = true};
  while (!document.empty()) {
    const size_t length = std::ranges::find_if(document, is_line_break) - document.begin();
    next.text = trim_white_space(document.substr(0, length));
    const bool is_blank_line = next.text.empty();
    if (!is_blank_line) {
      next.indentation = std::min<size_t>(next.text.data() - document.data(), UINT16_MAX);
      lines.push_back(std::exchange(next, {}));
    }
    next.starts_page |= document.substr(length).starts_with('\f');
    next.starts_paragraph |= is_blank_line || next.starts_page;
    document.remove_prefix(std::min(length + 1, document.size()));
  }
  return lines;
}

std::vector<LayoutLine> analyze_layout(std::string_view document,
                                       std::span<const MarginRange> known_margins) {
  std::vector<LayoutLine> lines = split_lines(document);
  mark_known_margins(lines, document, known_margins);
  mark_recurring_margins(lines);
  mark_tables(lines);
  // Without form feeds, a page number is the only sign of a page's end.
  const bool has_form_feed = std::ranges::any_of(lines, &LayoutLine::starts_page);
  for (size_t index = 1; index < lines.size(); ++index) {
    if (has_form_feed
            ? lines[index].starts_page
            : lines[index - 1].kind == LineKind::kPageMargin && is_page_number(lines[index - 1].text)) {
      mark_interrupting_margins(lines, index);
    }
  }
  return lines;
}

}  // namespace driftless
