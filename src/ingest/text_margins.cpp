#include "ingest/text_margins.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "common/text.h"
#include "ingest/splitting/boundaries.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"
#include "words/text/characters.h"
#include "words/text/page_labels.h"

namespace driftless {
namespace {

constexpr size_t kMaxRunningLineCount = 6;
constexpr size_t kMaxRunningLineBytes = 300;
constexpr size_t kMaxPageDigitCount = 9;
// A constant number up to this size may be an amount. A longer one is a date or a file number.
constexpr size_t kMaxAmountBytes = 7;

// Without form feeds, this many numbers must count pages of at least this size.
constexpr size_t kMinCountedPageCount = 3;
constexpr size_t kMinPageBytes = 1000;

// A margin that does not recur has at most this many lines, each indented further than the body by this much.
constexpr size_t kMaxIndentedLineCount = 3;
constexpr size_t kMinMarginIndentation = 4;

enum class PageEdge : uint8_t { kTop, kBottom };

// A line that is not blank.
struct LayoutLine {
  std::string_view text;  // Without surrounding white space.
  size_t indentation = 0;
  bool starts_paragraph = false;  // It is the first, or follows a blank line or a form feed.
  bool starts_page = false;
};

std::vector<LayoutLine> split_layout_lines(std::string_view document) {
  std::vector<LayoutLine> lines;
  LayoutLine next{.starts_paragraph = true};
  while (!document.empty()) {
    const size_t length =
        std::ranges::find_if(document, [](char byte) { return byte == '\n' || byte == '\f'; }) -
        document.begin();
    next.text = trim_white_space(document.substr(0, length));
    const bool is_blank_line = next.text.empty();
    if (!is_blank_line) {
      next.indentation = next.text.data() - document.data();
      lines.push_back(std::exchange(next, {}));
    }
    next.starts_page |= document.substr(length).starts_with('\f');
    next.starts_paragraph |= is_blank_line || next.starts_page;
    document.remove_prefix(std::min(length + 1, document.size()));
  }
  return lines;
}

bool is_whole_paragraph(std::span<const LayoutLine> lines, size_t index) {
  return lines[index].starts_paragraph && (index + 1 == lines.size() || lines[index + 1].starts_paragraph);
}

bool is_page_label(std::string_view line) {
  return !find_page_labels(line, get_word_characters(), 1).empty();
}

// True for "3", "- 3 -" and "Page 3 of 12", but not for "3." or "3.50".
bool is_page_number(std::string_view text) {
  constexpr size_t kMaxPageNumberBytes = 24;
  if (text.size() > kMaxPageNumberBytes || std::ranges::none_of(text, absl::ascii_isdigit) ||
      text.find_first_of(".,)$%") != std::string_view::npos) {
    return false;
  }
  std::string words = absl::AsciiStrToLower(std::string(text));
  std::erase_if(words, [](char byte) { return absl::ascii_isascii(byte) && !absl::ascii_isalpha(byte); });
  const Words wordings{"", "––", "——", "page", "pageof", "pagesur", "seite", "seitevon", "第页", "第页共页"};
  return std::ranges::count(wordings, words) != 0;
}

// Returns the value of a line such as "iv" or "- IV -", from 1 to 39, or else 0.
int parse_roman_page_number(std::string_view line) {
  if (line.size() > 2 && line.starts_with('-') && line.ends_with('-')) {
    line = trim_white_space(line.substr(1, line.size() - 2));
  }
  constexpr std::array<std::string_view, 10> kUnits{"",  "i",  "ii",  "iii",  "iv",
                                                    "v", "vi", "vii", "viii", "ix"};
  const std::string numeral = absl::AsciiStrToLower(std::string(line));
  const size_t ten_count = std::min({numeral.find_first_not_of('x'), numeral.size(), size_t{3}});
  const auto unit = std::ranges::find(kUnits, numeral.substr(ten_count));
  return unit == kUnits.end() ? 0 : static_cast<int>(10 * ten_count + (unit - kUnits.begin()));
}

// True if the lines differ only in white space, and in numbers that have increased by page_distance.
bool is_line_repeated(std::string_view earlier, std::string_view later, int page_distance) {
  if (earlier == later) {
    return !is_page_number(earlier) || earlier.size() > kMaxAmountBytes;
  }
  if (const int number = parse_roman_page_number(earlier); number != 0) {
    return parse_roman_page_number(later) == number + page_distance;
  }
  // This turns the digits of every script into ASCII.
  const std::string normalized_earlier = get_word_characters().normalize_text(earlier);
  const std::string normalized_later = get_word_characters().normalize_text(later);
  earlier = normalized_earlier;
  later = normalized_later;
  while (!earlier.empty() && !later.empty()) {
    const std::string earlier_digits(consume_digits(earlier, kMaxPageDigitCount));
    const std::string later_digits(consume_digits(later, kMaxPageDigitCount));
    if (earlier_digits != later_digits) {
      if (earlier_digits.empty() || later_digits.empty() ||
          std::stoi(later_digits) - std::stoi(earlier_digits) != page_distance) {
        return false;
      }
    } else if (earlier_digits.empty() && consume_code_point(earlier) != consume_code_point(later)) {
      return false;
    }
    earlier = trim_white_space(earlier);
    later = trim_white_space(later);
  }
  return earlier == later;
}

// Returns the first run of digits and points, such as "10.1".
std::string_view find_first_number(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_of("0123456789"), text.size()));
  return text.substr(0, text.find_first_not_of("0123456789."));
}

// For a line with a clause marker. True for "Exhibit A-3", but not for "3. Rent" or "Section 3 The buyer
// pays".
bool is_named_label(std::string_view text) {
  return absl::ascii_isalpha(text.front()) && classify_ending(text) == Ending::kOpen &&
         !starts_with_lowercase(text.substr(text.rfind(' ') + 1));
}

// A line's depth is the number of lines between it and the edge of its page.
class MarginFinder {
 public:
  explicit MarginFinder(std::span<const LayoutLine> lines) : lines_(lines) {
    for (uint32_t index = 0; index <= lines.size(); ++index) {
      if (index == 0 || index == lines.size() || lines[index].starts_page) {
        page_starts_.push_back(index);
      }
    }
  }

  // Returns for each line whether it is in a margin.
  std::vector<bool> find_margin_lines() const {
    std::vector<bool> is_margin(lines_.size());
    for (int page = 0; page < get_page_count(); ++page) {
      for (const PageEdge edge : {PageEdge::kTop, PageEdge::kBottom}) {
        for (size_t depth = count_margin_lines(page, edge); depth-- > 0;) {
          is_margin[get_line_index(page, edge, depth)] = true;
        }
      }
    }
    return is_margin;
  }

 private:
  int get_page_count() const { return static_cast<int>(page_starts_.size()) - 1; }

  std::span<const LayoutLine> get_page_lines(int page) const {
    return lines_.subspan(page_starts_[page], page_starts_[page + 1] - page_starts_[page]);
  }

  size_t get_line_index(int page, PageEdge edge, size_t depth) const {
    return edge == PageEdge::kTop ? page_starts_[page] + depth : page_starts_[page + 1] - 1 - depth;
  }

  // Returns an empty text if the line is too long for a margin, or if no line would remain for the body.
  std::string_view get_candidate_text(int page, PageEdge edge, size_t depth) const {
    if (depth + 1 >= get_page_lines(page).size()) {
      return {};
    }
    const std::string_view text = lines_[get_line_index(page, edge, depth)].text;
    return text.size() <= kMaxRunningLineBytes ? text : std::string_view();
  }

  // True if min_page_count successive pages have the line, or as many successive odd or even ones.
  bool is_running_line(int page, PageEdge edge, size_t depth, int min_page_count) const {
    return std::ranges::any_of(std::initializer_list<int>{1, 2}, [&](int step) {
      const auto is_repeated = [&](int earlier_page) {
        if (earlier_page < 0 || earlier_page + step >= get_page_count()) {
          return false;
        }
        const std::string_view text = get_candidate_text(earlier_page, edge, depth);
        const std::string_view later_text = get_candidate_text(earlier_page + step, edge, depth);
        return !text.empty() && !later_text.empty() && is_line_repeated(text, later_text, step);
      };
      int page_count = 1;
      for (int other = page; page_count < min_page_count && is_repeated(other); other += step) {
        ++page_count;
      }
      for (int other = page - step; page_count < min_page_count && is_repeated(other); other -= step) {
        ++page_count;
      }
      return page_count == min_page_count;
    });
  }

  // "Schedule 2" and "Schedule 3" each start a clause. So does a header such as "Exhibit 10.1" on its first
  // page. A footer such as "Exhibit A-3" starts none.
  bool may_start_clause(int page, PageEdge edge, size_t depth) const {
    const std::string_view text = get_candidate_text(page, edge, depth);
    if (text.find_first_not_of("0123456789.") == std::string_view::npos || !parse_clause_marker(text)) {
      return false;
    }
    if (edge == PageEdge::kBottom && is_named_label(text)) {
      return false;
    }
    return std::ranges::none_of(std::initializer_list<int>{-1, -2, 1, 2}, [&](int step) {
      if (page + step < 0 || page + step >= get_page_count() || (step > 0 && edge == PageEdge::kTop)) {
        return false;
      }
      const std::string_view other = get_candidate_text(page + step, edge, depth);
      return find_first_number(other) == find_first_number(text) && is_line_repeated(text, other, step);
    });
  }

  // True if the page has text a second time, and not as a running line at its other edge.
  bool may_be_cell(int page, PageEdge edge, std::string_view text, int min_page_count) const {
    const PageEdge other_edge = edge == PageEdge::kTop ? PageEdge::kBottom : PageEdge::kTop;
    bool is_at_other_edge = false;
    for (size_t depth = 0; depth < kMaxRunningLineCount && !is_at_other_edge &&
                           is_running_line(page, other_edge, depth, min_page_count);
         ++depth) {
      is_at_other_edge = get_candidate_text(page, other_edge, depth) == text;
    }
    return std::ranges::count(get_page_lines(page), text, &LayoutLine::text) > (is_at_other_edge ? 2 : 1);
  }

  size_t count_margin_lines(int page, PageEdge edge) const {
    const int min_page_count = get_page_count() <= 3 ? 2 : 3;  // A cover page may have no margin.
    size_t line_count = 0;
    for (size_t depth = 0; is_running_line(page, edge, depth, min_page_count); ++depth) {
      const size_t index = get_line_index(page, edge, depth);
      const std::string_view text = lines_[index].text;
      if (may_start_clause(page, edge, depth) ||
          (!is_page_number(text) && may_be_cell(page, edge, text, min_page_count))) {
        break;
      }
      if (depth == kMaxRunningLineCount) {
        return 0;  // The pages repeat their body, as copies of a form do.
      }
      // The body may repeat its outermost line by chance, so a line that touches it needs more pages.
      if (lines_[edge == PageEdge::kTop ? index + 1 : index].starts_paragraph || is_page_number(text) ||
          is_running_line(page, edge, depth, std::clamp(get_page_count(), 3, 5))) {
        line_count = depth + 1;
      }
    }
    return line_count;
  }

  std::span<const LayoutLine> lines_;
  std::vector<uint32_t> page_starts_;  // The index of each page's first line, and then the line count.
};

// True for "Page 3", and for "Page 3 of 12 - Confidential". A label with one number, such as the second
// part of "Schedule 2 - Page 3", may be a cross-reference.
bool has_page_label(std::string_view line) {
  if (line.size() > kMaxRunningLineBytes) {
    return false;
  }
  const auto is_label_with_page_count = [](std::string_view part) {
    const std::string normalized = get_word_characters().normalize_text(part);
    const std::string_view page_number = find_first_number(normalized);
    return is_page_label(part) &&
           !find_first_number({page_number.end(), std::string_view(normalized).end()}).empty();
  };
  return is_page_label(line) ||
         std::ranges::any_of(Words{" - ", " \u2013 ", " \u2014 ", " | "}, [&](std::string_view separator) {
           const size_t first = line.find(separator);
           return first != std::string_view::npos &&
                  (is_label_with_page_count(line.substr(0, first)) ||
                   is_label_with_page_count(line.substr(line.rfind(separator) + separator.size())));
         });
}

void mark_page_labels(std::span<const LayoutLine> lines, std::vector<bool>& is_margin) {
  for (size_t index = 0; index + 1 < lines.size(); ++index) {
    if ((lines[index].starts_page || lines[index + 1].starts_page) && is_whole_paragraph(lines, index) &&
        has_page_label(lines[index].text)) {
      is_margin[index] = true;
    }
  }
}

// Marks the indented lines around the page break before lines[page_start], if blank lines set them apart from
// a sentence that continues after them.
void mark_indented_lines(std::span<const LayoutLine> lines, size_t page_start, std::vector<bool>& is_margin) {
  const auto is_indented = [&](size_t index) {
    const LayoutLine& line = lines[index];
    return line.indentation >= kMinMarginIndentation && !starts_with_lowercase(line.text) &&
           !line.text.starts_with('(') && !parse_clause_marker(line.text);
  };
  const auto may_be_margin = [&](size_t index) { return is_margin[index] || is_indented(index); };
  size_t end = page_start;
  while (end < std::min(lines.size(), page_start + kMaxRunningLineCount) && may_be_margin(end)) {
    ++end;
  }
  size_t begin = page_start;
  while (begin > 0 && page_start - begin < kMaxRunningLineCount && may_be_margin(begin - 1)) {
    --begin;
  }
  if (begin == 0 || end == lines.size() || !lines[begin].starts_paragraph || !lines[end].starts_paragraph ||
      classify_ending(lines[begin - 1].text) != Ending::kOpen || !starts_with_lowercase(lines[end].text)) {
    return;
  }
  const size_t min_indentation =
      std::max(lines[begin - 1].indentation, lines[end].indentation) + kMinMarginIndentation;
  size_t indented_count = 0;
  for (size_t index = begin; index < end; ++index) {
    if (!is_margin[index] &&
        (lines[index].indentation < min_indentation || ++indented_count > kMaxIndentedLineCount)) {
      return;
    }
  }
  std::fill_n(is_margin.begin() + static_cast<ptrdiff_t>(begin), end - begin, true);
}

// For a text without form feeds. Marks the bare numbers that ascend by one at the distance of pages. One of
// them must interrupt a sentence, because the numbers of clauses can stand alone too.
void mark_ascending_numbers(std::span<const LayoutLine> lines, std::vector<bool>& is_margin) {
  const auto interrupts_sentence = [&](size_t index) {
    return classify_ending(lines[index - 1].text) == Ending::kOpen &&
           starts_with_lowercase(lines[index + 1].text);
  };
  std::vector<size_t> indexes;
  const auto finish_sequence = [&] {
    if (indexes.size() >= kMinCountedPageCount && std::ranges::any_of(indexes, interrupts_sentence)) {
      for (const size_t index : indexes) {
        is_margin[index] = true;
      }
    }
    indexes.clear();
  };
  int previous_number = 0;
  for (size_t index = 1; index + 1 < lines.size(); ++index) {
    std::string_view rest = lines[index].text;
    const std::string digits(consume_digits(rest, kMaxPageDigitCount));
    if (!rest.empty() || !is_whole_paragraph(lines, index)) {
      continue;
    }
    const int number = std::stoi(digits);
    if (!indexes.empty() &&
        (number != previous_number + 1 ||
         std::cmp_less(lines[index].text.begin() - lines[indexes.back()].text.end(), kMinPageBytes))) {
      finish_sequence();
    }
    indexes.push_back(index);
    previous_number = number;
  }
  finish_sequence();
}

// Successive clauses may end with the same paragraph.
bool may_end_clause(std::string_view document, MarginRange margin) {
  const std::string_view rest = document.substr(margin.end);
  return classify_ending(trim_white_space(document.substr(margin.begin, margin.end - margin.begin))) ==
             Ending::kSentence &&
         !rest.empty() && parse_clause_marker(rest.substr(0, rest.find_first_of("\n\f")));
}

}  // namespace

std::vector<MarginRange> find_text_margins(std::string_view document) {
  const std::vector<LayoutLine> lines = split_layout_lines(document);
  std::vector<bool> is_margin = MarginFinder(lines).find_margin_lines();
  if (std::ranges::any_of(lines, &LayoutLine::starts_page)) {
    mark_page_labels(lines, is_margin);
    for (size_t index = 0; index < lines.size(); ++index) {
      if (lines[index].starts_page) {
        mark_indented_lines(lines, index, is_margin);
      }
    }
  } else {
    mark_ascending_numbers(lines, is_margin);
  }
  const auto get_offset = [&](size_t index) {
    return static_cast<uint32_t>(index == lines.size() ? document.size()
                                                       : lines[index].text.begin() - document.begin());
  };
  std::vector<MarginRange> margins;
  for (size_t index = 0; index < lines.size(); ++index) {
    if (is_margin[index]) {
      if (index == 0 || !is_margin[index - 1]) {
        margins.push_back({.begin = get_offset(index)});
      }
      margins.back().end = get_offset(index + 1);
    }
  }
  std::erase_if(margins, [&](const MarginRange& margin) {
    return margin.end - margin.begin >= kMinParagraphBytes && may_end_clause(document, margin);
  });
  return margins;
}

}  // namespace driftless
