#include "ingest/pdf/page_margins.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <array>
#include <charconv>
#include <cmath>
#include <numeric>

#include "common/text.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

constexpr size_t kMaxMarginRowCount = 8;
// Odd and even pages may differ.
constexpr size_t kMaxPageDistance = 2;
// About an inch, as a fraction of the page's height.
constexpr float kEdgeZone = 0.095F;
// What a gap exceeds the line pitch by, as a fraction of the text's height.
constexpr float kMinRecurringMarginGap = 0.25F;
constexpr float kMinUniqueMarginGap = 0.6F;
constexpr float kHeightTolerance = 0.03F;
constexpr size_t kMinTextLineBytes = 60;

enum Edge : uint8_t { kTop, kBottom };

// The lines at one height near an edge of a page.
struct EdgeRow {
  std::vector<size_t> line_indexes;
  std::string text;
  std::string pattern;  // text without spaces, and with "#" for each number.
  std::vector<int64_t> numbers;
  float distance = 0;  // Of its middle from the edge.
  float height = 0;
  float gap = INFINITY;  // To the next row inward, in the unit of kMinRecurringMarginGap.
  bool is_in_edge_zone = false;
  bool is_in_outer_quarter = false;
  bool is_recurring = false;
  std::vector<bool> is_page_number;      // For each of numbers.
  std::vector<int64_t> content_numbers;  // Those that cannot be the page's own, as in "Unit 3" or "2.5%".
  bool has_number_in_word = false;       // Directly after a letter, where no page number stands.
  // These two need a line in the size of most lines of the page.
  bool continues_sentence = false;
  bool resembles_text = false;  // It continues a sentence, or is long.
};
// From the edge inward.
using EdgeRows = std::vector<EdgeRow>;

int64_t parse_roman_page_number(std::string_view text) {
  int64_t number = 0;
  int64_t previous_value = 0;
  for (const char letter : text) {
    const int64_t value = letter == 'x' ? 10 : letter == 'v' ? 5 : letter == 'i' ? 1 : 0;
    number += value - (previous_value < value ? 2 * previous_value : 0);
    previous_value = value;
  }
  return number;
}

void parse_pattern(EdgeRow& row) {
  constexpr size_t kMaxRomanNumberBytes = 12;
  if (row.text.size() <= kMaxRomanNumberBytes &&
      row.text.find_first_not_of(row.is_in_edge_zone ? "ivx-–() " : "ivx-– ") == std::string::npos) {
    row.pattern = "#";  // A Roman page number.
    row.numbers = {parse_roman_page_number(row.text)};
    return;
  }
  for (std::string_view rest = row.text; !rest.empty();) {
    if (const std::string_view digits = consume_digits(rest); !digits.empty()) {
      std::from_chars(digits.data(), digits.data() + digits.size(), row.numbers.emplace_back());
      row.pattern += '#';
      row.has_number_in_word |= digits.data() != row.text.data() && absl::ascii_isalpha(*(digits.data() - 1));
    } else {
      row.pattern.append(rest.front() == ' ' ? 0 : 1, rest.front());
      rest.remove_prefix(1);
    }
  }
}

// Whether digits, which is a part of word, belongs to an amount or a decimal number.
bool is_part_of_amount(std::string_view word, std::string_view digits) {
  const std::string_view before(word.data(), digits.data());
  const std::string_view after = word.substr(before.size() + digits.size());
  return (before.size() > 1 && ends_with_any(before, {".", ","}) && absl::ascii_isdigit(before.end()[-2])) ||
         (after.size() > 1 && starts_with_any(after, {".", ","}) && absl::ascii_isdigit(after[1])) ||
         ends_with_any(before, {"$", "€", "£", "¥"}) || starts_with_any(after, {"%", "€"});
}

// Appends the numbers of line_text that are a part of an amount. With is_named_by_words, it also appends each
// that follows an ASCII word, unless that word means "page".
void append_content_numbers(std::string_view line_text, bool is_named_by_words,
                            std::vector<int64_t>& numbers) {
  const Words page_words{"page", "pg",   "p",    "sheet",  "seite",  "blatt", "pagina",
                         "side", "sida", "sivu", "strona", "strana", "sayfa", "halaman"};
  std::string previous_word;
  for (const absl::string_view piece : absl::StrSplit(std::string(line_text), ' ')) {
    const std::string_view word(piece.data(), piece.size());
    const bool is_named = is_named_by_words && !previous_word.empty() &&
                          std::ranges::all_of(previous_word, absl::ascii_isalpha) &&
                          std::ranges::count(page_words, previous_word) == 0;
    for (std::string_view rest = word; !rest.empty();) {
      const std::string_view digits = consume_digits(rest);
      if (digits.empty()) {
        rest.remove_prefix(1);
      } else if ((is_named && digits.data() == word.data()) || is_part_of_amount(word, digits)) {
        std::from_chars(digits.data(), digits.data() + digits.size(), numbers.emplace_back());
      }
    }
    previous_word = absl::AsciiStrToLower(piece.substr(0, piece.size() - (word.ends_with(':') ? 1 : 0)));
  }
}

bool is_bare_number(const EdgeRow& row) {
  return std::ranges::count(row.pattern, '#') == 1 &&
         row.pattern.find_first_not_of("#-–—[]|") == std::string::npos && !row.numbers.empty() &&
         row.numbers.front() < 1000;
}

// Marks the numbers that are the page's own: they count the pages while the rest of the row stays the same,
// and unless they are bare and near the edge, they do not exceed the page's position. That tells them from
// "Order 7001".
void mark_page_numbers(EdgeRow& row, EdgeRow& later_row, int64_t page_number, int64_t page_distance) {
  const auto counts_pages = [&](size_t index) {
    return later_row.numbers[index] - row.numbers[index] == page_distance &&
           (row.numbers[index] <= page_number ||
            (is_bare_number(row) && row.is_in_outer_quarter && later_row.is_in_outer_quarter));
  };
  for (size_t index = 0; index < row.numbers.size(); ++index) {
    if (row.numbers[index] != later_row.numbers[index] && !counts_pages(index)) {
      return;
    }
  }
  for (size_t index = 0; index < row.numbers.size(); ++index) {
    if (counts_pages(index) && std::ranges::count(row.content_numbers, row.numbers[index]) == 0) {
      row.is_page_number[index] = later_row.is_page_number[index] = true;
    }
  }
}

// Rows with the same result are repeats. It is empty for a bare page number.
std::string remove_page_numbers(const EdgeRow& row) {
  if (is_bare_number(row) && row.is_page_number.front()) {
    return "";
  }
  if (parse_clause_marker(row.text)) {
    return row.text;
  }
  std::string text;
  size_t number_index = 0;
  for (std::string_view rest = row.text; !rest.empty();) {
    if (const std::string_view digits = consume_digits(rest); !digits.empty()) {
      text += row.is_page_number[number_index++] ? "#" : digits;
    } else {
      text += rest.front();
      rest.remove_prefix(1);
    }
  }
  return text;
}

float measure_text_height(const PdfPage& page) {
  std::vector<float> heights;
  std::ranges::transform(page.lines, std::back_inserter(heights),
                         [](const PdfLine& line) { return line.box.get_height(); });
  std::ranges::nth_element(heights, heights.begin() + std::ssize(heights) / 2);
  return heights.empty() ? 0 : heights[heights.size() / 2];
}

EdgeRows find_edge_rows(const PdfPage& page, Edge edge, float line_pitch) {
  const auto get_distance = [&](size_t index) {
    const float middle = page.lines[index].box.get_middle();
    return edge == kTop ? middle : page.height - middle;
  };
  std::vector<size_t> order(page.lines.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, get_distance);
  EdgeRows rows;
  for (const size_t index : order) {
    const PageBox& box = page.lines[index].box;
    if (rows.empty() || !is_on_same_row(page.lines[rows.back().line_indexes.front()].box, box)) {
      if (!rows.empty()) {
        rows.back().gap =
            (get_distance(index) - rows.back().distance) / ((box.get_height() + rows.back().height) / 2) -
            line_pitch;
      }
      if (rows.size() == kMaxMarginRowCount) {
        break;
      }
      rows.push_back({.distance = get_distance(index),
                      .height = box.get_height(),
                      .is_in_edge_zone = get_distance(index) < kEdgeZone * page.height,
                      .is_in_outer_quarter = get_distance(index) < page.height / 4});
    }
    rows.back().line_indexes.push_back(index);
  }
  const float text_height = measure_text_height(page);
  for (EdgeRow& row : rows) {
    std::ranges::stable_sort(row.line_indexes, {}, [&](size_t index) { return page.lines[index].box.left; });
    for (const size_t index : row.line_indexes) {
      row.text.append(row.text.empty() ? "" : " ").append(format_whole_line(page.lines[index]));
      const PdfLine& line = page.lines[index];
      append_content_numbers(line.text, edge == kTop || !row.is_in_edge_zone, row.content_numbers);
      const bool has_text_size = std::abs(line.box.get_height() / text_height - 1) < kHeightTolerance;
      row.continues_sentence |=
          has_text_size && continues_sentence(line) && line.text.find(' ') != std::string::npos;
      row.resembles_text |=
          row.continues_sentence || (has_text_size && line.text.size() >= kMinTextLineBytes);
    }
    parse_pattern(row);
    row.is_page_number.resize(row.numbers.size());
  }
  return rows;
}

// Outside the edge zone, rows such as "Schedule 1" and "Schedule 2" or those of a price list are text.
bool is_same_margin(const EdgeRow& row, const EdgeRow& later_row, int64_t page_distance, Edge edge) {
  if (row.pattern != later_row.pattern || row.numbers.size() != later_row.numbers.size()) {
    return false;
  }
  if (row.is_in_edge_zone && later_row.is_in_edge_zone &&
      std::abs(row.distance - later_row.distance) < row.height) {
    return true;
  }
  const bool is_heading = edge == kTop && row.numbers != later_row.numbers && parse_clause_marker(row.text);
  return !is_heading && !row.continues_sentence &&
         (row.numbers == later_row.numbers || !row.has_number_in_word) &&
         std::ranges::equal(row.numbers, later_row.numbers, [&](int64_t number, int64_t later) {
           return later == number || later - number == page_distance;
         });
}

class EdgeAnalysis {
 public:
  EdgeAnalysis(std::span<const PdfPage> pages, Edge edge, float line_pitch) : edge_(edge) {
    for (const PdfPage& page : pages) {
      pages_.push_back(find_edge_rows(page, edge, line_pitch));
    }
    mark_recurring_rows();
    for (const EdgeRows& rows : pages_) {
      const std::span<const EdgeRow> margin = find_separated_rows(rows);
      for (const EdgeRow& row : margin) {
        separated_rows_.emplace(row.pattern, std::lround(row.distance));
      }
    }
    measure_text_distance();
  }

  std::span<const EdgeRow> get_margin_rows(size_t page_index) const {
    const EdgeRows& rows = pages_[page_index];
    size_t count = 0;
    // On a full page, a known margin may be as close to the text as the next line would be.
    for (size_t index = 0; index < rows.size(); ++index) {
      const EdgeRow& row = rows[index];
      const bool is_known =
          row.is_recurring && std::ranges::any_of(std::array{-1, 0, 1}, [&](int step) {
            return separated_rows_.contains(std::pair(row.pattern, std::lround(row.distance) + step));
          });
      const bool is_beyond_text =
          row.is_in_edge_zone && !row.resembles_text && row.distance + row.height / 2 < text_distance_;
      if (!is_known && !is_beyond_text && !is_bare_number(row)) {
        break;
      }
      count = is_known || row.gap > kMinUniqueMarginGap ? index + 1 : count;
    }
    // A heading that later pages repeat, such as "Exhibit A", stays where it first occurs.
    while (count != 0 && edge_ == kTop && !rows[count - 1].is_in_edge_zone &&
           parse_clause_marker(rows[count - 1].text) &&
           (page_index == 0 ||
            std::ranges::count(pages_[page_index - 1], rows[count - 1].text, &EdgeRow::text) == 0)) {
      --count;
    }
    return std::span(rows).first(count);
  }

 private:
  void mark_recurring_rows() {
    for (size_t index = 0; index < pages_.size(); ++index) {
      for (size_t distance = 1; distance <= kMaxPageDistance && index + distance < pages_.size();
           ++distance) {
        for (EdgeRow& row : pages_[index]) {
          for (EdgeRow& later_row : pages_[index + distance]) {
            if (is_same_margin(row, later_row, static_cast<int64_t>(distance), edge_)) {
              row.is_recurring = later_row.is_recurring = true;
              mark_page_numbers(row, later_row, static_cast<int64_t>(index + 1),
                                static_cast<int64_t>(distance));
            }
          }
        }
      }
    }
  }

  // Returns the outermost rows up to the last gap, as long as they could be margins.
  static std::span<const EdgeRow> find_separated_rows(const EdgeRows& rows) {
    size_t count = 0;
    for (size_t index = 0;
         index < rows.size() &&
         (rows[index].is_recurring || (rows[index].is_in_edge_zone && !rows[index].resembles_text) ||
          is_bare_number(rows[index]));
         ++index) {
      const bool is_last = index + 1 == rows.size() && rows.size() < kMaxMarginRowCount;
      const float min_gap = rows[index].is_recurring ? kMinRecurringMarginGap : kMinUniqueMarginGap;
      count = rows[index].gap > min_gap && (!is_last || rows[index].is_in_edge_zone) ? index + 1 : count;
    }
    return std::span(rows).first(count);
  }

  // Ignores the page whose text comes closest if there are others, because a first page may have a
  // letterhead.
  void measure_text_distance() {
    std::vector<float> distances;
    for (const EdgeRows& rows : pages_) {
      if (const size_t count = find_separated_rows(rows).size(); count < rows.size()) {
        distances.push_back(rows[count].distance);
      }
    }
    std::ranges::sort(distances);
    text_distance_ = distances.empty() ? 0 : distances[distances.size() > 3 ? 1 : 0];
  }

  const Edge edge_;
  std::vector<EdgeRows> pages_;
  absl::flat_hash_set<std::pair<std::string, int64_t>> separated_rows_;  // Patterns and distances.
  float text_distance_ = 0;  // From the edge to the nearest row of text on any page.
};

// Whether the rows from both edges are all of the page, and have more text than the legend of a scan.
bool is_repeated_page(const PdfPage& page, std::span<const std::span<const EdgeRow>> margin_rows) {
  constexpr size_t kMinTextBytes = 64;
  absl::flat_hash_set<size_t> line_indexes;
  size_t inner_row_count = 0;
  size_t inner_bytes = 0;
  for (const std::span<const EdgeRow> rows : margin_rows) {
    for (const EdgeRow& row : rows) {
      if (!row.is_in_edge_zone && !line_indexes.contains(row.line_indexes.front())) {
        ++inner_row_count;
        inner_bytes += row.text.size();
      }
      line_indexes.insert(row.line_indexes.begin(), row.line_indexes.end());
    }
  }
  return line_indexes.size() == page.lines.size() && inner_row_count > 1 && inner_bytes >= kMinTextBytes;
}

// A watermark is a very large line that the next or the previous page has too.
void extract_watermarks(std::span<PdfPage> pages) {
  constexpr float kMinHeightRatio = 3;
  std::vector<absl::flat_hash_set<std::string>> large_texts(pages.size() + 2);  // By page number.
  for (const PdfPage& page : pages) {
    const float min_height = kMinHeightRatio * measure_text_height(page);
    for (const PdfLine& line : page.lines) {
      if (line.box.get_height() > min_height) {
        large_texts[line.page].insert(line.text);
      }
    }
  }
  for (PdfPage& page : pages) {
    std::erase_if(page.lines, [&](const PdfLine& line) {
      const auto has_text = [&](size_t page_number) { return large_texts[page_number].contains(line.text); };
      const bool is_watermark = has_text(line.page) && (has_text(line.page - 1) || has_text(line.page + 1));
      if (is_watermark) {
        page.margins.push_back(format_whole_line(line));
      }
      return is_watermark;
    });
  }
}

}  // namespace

std::string extract_margins(std::span<PdfPage> pages) {
  extract_watermarks(pages);
  const float line_pitch = measure_line_pitch(pages);
  const std::array analyses{EdgeAnalysis(pages, kTop, line_pitch), EdgeAnalysis(pages, kBottom, line_pitch)};
  absl::flat_hash_set<std::string> kept_texts{""};
  absl::flat_hash_set<std::string> patterns;
  std::string added_text;
  for (size_t page_index = 0; page_index < pages.size(); ++page_index) {
    PdfPage& page = pages[page_index];
    std::array margin_rows{analyses[kTop].get_margin_rows(page_index),
                           analyses[kBottom].get_margin_rows(page_index)};
    if (is_repeated_page(page, margin_rows)) {
      for (std::span<const EdgeRow>& rows : margin_rows) {
        rows = {rows.begin(), std::ranges::find(rows, false, &EdgeRow::is_in_edge_zone)};
      }
    }
    for (const Edge edge : {kTop, kBottom}) {
      std::string margin;
      const std::span<const EdgeRow> rows = margin_rows[edge];
      for (size_t index = 0; index < rows.size(); ++index) {
        const EdgeRow& row = rows[edge == kTop ? index : rows.size() - 1 - index];
        const bool is_new = !row.is_recurring || kept_texts.insert(remove_page_numbers(row)).second;
        margin += is_new ? row.text + " " : "";
        // Release 0.3.0 stored one row of each pattern, without its superscripts.
        const bool is_first_of_pattern =
            !row.is_recurring ||
            (!is_bare_number(row) &&
             patterns.insert(parse_clause_marker(row.text) ? row.text : row.pattern).second);
        added_text += is_new && !is_first_of_pattern ? row.text : "";
        for (const size_t line_index : row.line_indexes) {
          for (const PdfLine::Superscript& superscript : page.lines[line_index].superscripts) {
            added_text += is_new && is_first_of_pattern ? superscript.text : "";
          }
          page.lines[line_index].text.clear();
        }
      }
      page.margins.push_back(std::move(margin));
    }
    std::erase_if(page.lines, [](const PdfLine& line) { return line.text.empty(); });
  }
  return added_text;
}

float measure_line_pitch(std::span<const PdfPage> pages) {
  constexpr float kUsualPitch = 1.1F;
  constexpr float kMaxPitch = 3;
  constexpr size_t kMinWrappedLineBytes = 30;
  std::vector<float> pitches;
  for (const PdfPage& page : pages) {
    for (size_t index = 1; index < page.lines.size(); ++index) {
      const PdfLine& previous = page.lines[index - 1];
      const float pitch = (page.lines[index].box.top - previous.box.top) / previous.box.get_height();
      if (pitch > 0.5F && pitch < kMaxPitch && previous.text.size() >= kMinWrappedLineBytes &&
          is_unfinished(previous) && is_full(previous, page.lines[index], page.lines[index].box.right)) {
        pitches.push_back(pitch);
      }
    }
  }
  if (pitches.empty()) {
    return kUsualPitch;
  }
  std::ranges::nth_element(pitches, pitches.begin() + std::ssize(pitches) / 2);
  return pitches[pitches.size() / 2];
}

}  // namespace driftless
