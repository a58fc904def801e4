#include "gateway/documents/splitting/running_margins.h"

#include <algorithm>
#include <span>

#include "common/page_number.h"
#include "common/text.h"
#include "gateway/documents/splitting/clause_marker.h"
#include "gateway/documents/splitting/page_layout.h"
#include "gateway/documents/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxRunningLineCount = 6;
constexpr size_t kMaxRunningLineBytes = 300;
constexpr size_t kMaxPageDigitCount = 9;
// A constant number up to this size may be an amount. A longer one is a date or a file number.
constexpr size_t kMaxAmountBytes = 7;

enum class PageEdge { kTop, kBottom };

// True if the lines differ only in white space, and in numbers that have increased by page_distance.
bool is_line_repeated(std::string_view earlier, std::string_view later, int page_distance) {
  if (earlier == later) {
    return !is_page_number(earlier) || earlier.size() > kMaxAmountBytes;
  }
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
        return !text.empty() &&
               is_line_repeated(text, get_candidate_text(earlier_page + step, edge, depth), step);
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

  size_t count_margin_lines(int page, PageEdge edge) const {
    const int min_page_count = get_page_count() <= 3 ? 2 : 3;  // A cover page may have no margin.
    size_t line_count = 0;
    for (size_t depth = 0; is_running_line(page, edge, depth, min_page_count); ++depth) {
      const size_t index = get_line_index(page, edge, depth);
      const std::string_view text = lines_[index].text;
      // A text that its page has twice may be a table's cell.
      if (parse_clause_marker(text) ||
          (!is_page_number(text) && std::ranges::count(get_page_lines(page), text, &LayoutLine::text) > 1)) {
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

}  // namespace

std::string mark_running_margins(std::string_view document) {
  const std::vector<LayoutLine> lines = split_lines(document);
  const std::vector<bool> is_margin = MarginFinder(lines).find_margin_lines();
  std::string marked;
  const char* copied_end = document.begin();
  for (size_t index = 0; index < lines.size(); ++index) {
    // An optional hyphen joins the next line to its own, so a phrase would skip both.
    const bool is_joined =
        index > 0 && ends_with_any(lines[index - 1].text, {"\x02", "\x1F", "\u00AD", "\uFFFE"});
    if (is_margin[index] && !is_joined) {
      marked.append(copied_end, lines[index].text.end()).append(kMarginMarker);
      copied_end = lines[index].text.end();
    }
  }
  marked.append(copied_end, document.end());
  return marked;
}

}  // namespace driftless
