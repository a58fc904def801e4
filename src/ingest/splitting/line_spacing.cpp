#include "ingest/splitting/line_spacing.h"

#include <utf8proc.h>

#include <algorithm>
#include <vector>

#include "common/text.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// The widths at which text is wrapped, in columns.
constexpr size_t kMinWrapWidth = 40;
constexpr size_t kMaxWrapWidth = 160;
// Text is double-spaced if this many lines within this distance are evidently wrapped before a blank line.
constexpr ptrdiff_t kMinWrappedLineCount = 2;
constexpr size_t kMaxLineDistance = 60;
// In a proportional font, full lines differ in their number of characters.
constexpr size_t kMinFullWidthPercent = 85;

// Returns the width in columns. A run of spaces, as in justified text, counts as one.
size_t measure_width(std::string_view text) {
  size_t width = 0;
  while (!text.empty()) {
    const int32_t code_point = consume_code_point(text);
    width += code_point == ' ' && text.starts_with(' ') ? 0 : utf8proc_charwidth(code_point);
  }
  return width;
}

// Returns 0 unless line has the width of wrapped text, and a blank line separates it from next on its page.
size_t measure_spaced_line(const LayoutLine& line, const LayoutLine& next) {
  if (line.kind == LineKind::kPageMargin || next.kind == LineKind::kPageMargin || !next.starts_paragraph ||
      next.starts_page) {
    return 0;
  }
  const size_t width = measure_width(line.text);
  return width >= kMinWrapWidth && width <= kMaxWrapWidth ? width : 0;
}

// True if neither punctuation, letter case nor a label indicates a new sentence or list item.
bool is_evident_continuation(std::string_view before, std::string_view after) {
  if (classify_ending(before) != Ending::kOpen || parse_clause_marker(after) ||
      after.substr(0, after.find(' ')).find_first_of(".):") != std::string_view::npos) {
    return false;
  }
  const bool is_all_uppercase = is_uppercase(before) && is_uppercase(after);
  const utf8proc_category_t category = utf8proc_category(consume_code_point(after));
  return is_all_uppercase || category == UTF8PROC_CATEGORY_LL || category == UTF8PROC_CATEGORY_LO;
}

bool may_continue_sentence(std::string_view before, std::string_view after) {
  if (const auto marker = parse_clause_marker(after);
      marker && !marker->is_doubtful && !marker->is_reference) {
    // In uppercase text, letter case does not distinguish a heading from an unfinished sentence.
    const bool is_uppercase_sentence = is_uppercase(before) && is_first_sentence_uppercase(after);
    return before.ends_with(',') ||
           (classify_ending(before) == Ending::kOpen &&
            (is_uppercase_sentence || ends_with_lowercase_word(before) || ends_with_reference_word(before)));
  }
  return classify_ending(before) != Ending::kSentence || starts_with_lowercase(after);
}

}  // namespace

void join_double_spaced_lines(std::span<LayoutLine> lines) {
  // The width of each line that is evidently wrapped before a blank line, and 0 for the others.
  std::vector<uint8_t> wrap_widths(lines.size());
  for (size_t index = 0; index + 1 < lines.size(); ++index) {
    const size_t width = measure_spaced_line(lines[index], lines[index + 1]);
    // A row is no evidence, but it may be joined below, because justified lines resemble rows.
    const bool is_text = lines[index].kind == LineKind::kText && lines[index + 1].kind == LineKind::kText;
    if (width != 0 && is_text && is_evident_continuation(lines[index].text, lines[index + 1].text)) {
      wrap_widths[index] = width;
    }
  }
  for (size_t index = 0; index + 1 < lines.size(); ++index) {
    LayoutLine& next = lines[index + 1];
    const size_t width = measure_spaced_line(lines[index], next);
    if (width == 0 || !may_continue_sentence(lines[index].text, next.text)) {
      continue;
    }
    // A line is full if the next word would not have fitted.
    const size_t required_width = width + 1 + measure_width(next.text.substr(0, next.text.find(' ')));
    const ptrdiff_t wrapped_line_count = std::count_if(
        wrap_widths.data() + index - std::min(index, kMaxLineDistance),
        wrap_widths.data() + std::min(index + kMaxLineDistance + 1, lines.size()), [&](size_t wrap_width) {
          return wrap_width != 0 && required_width * 100 >= wrap_width * kMinFullWidthPercent;
        });
    next.starts_paragraph = wrapped_line_count < kMinWrappedLineCount;
  }
}

}  // namespace driftless
