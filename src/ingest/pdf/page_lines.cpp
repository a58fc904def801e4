#include "ingest/pdf/page_lines.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <cmath>
#include <numeric>
#include <span>

#include "common/text.h"
#include "ingest/pdf/form_values.h"
#include "ingest/pdf/letter_spacing.h"
#include "ingest/pdf/page_direction.h"
#include "ingest/splitting/clause_marker.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Distances are fractions of the text's height, which is about 1.15 times its font size.
constexpr float kMinIsolatedCellGap = 3;
constexpr float kMinSuperscriptRise = 0.17F;
constexpr float kMaxSuperscriptHeight = 0.9F;

// Words that are drawn in succession at one height, ordered by their left edges.
struct Row {
  std::span<const WordBox> words;
  PageBox box;  // As in PdfLine.
  float space_width = 0;
};

// Returns the top and bottom of the word with the median height, counting bytes.
PageBox measure_words(std::span<const WordBox> words) {
  std::vector<const WordBox*> by_height;
  size_t byte_count = 0;
  PageBox extent = words.front().box;
  for (const WordBox& word : words) {
    by_height.push_back(&word);
    byte_count += word.text.size();
    extent = unite_boxes(extent, word.box);
  }
  std::ranges::stable_sort(by_height, std::greater(),
                           [](const WordBox* word) { return word->box.get_height(); });
  size_t taller_byte_count = 0;
  const WordBox* median = *std::ranges::find_if(by_height, [&](const WordBox* word) {
    return (taller_byte_count += word->text.size()) * 2 >= byte_count;
  });
  return {extent.left, median->box.top, extent.right, median->box.bottom};
}

// Bold text is sometimes drawn twice, with a small offset.
bool is_overprinted(const WordBox& first, const WordBox& second) {
  return first.text == second.text && second.box.left - first.box.left < first.box.get_width() / 3 &&
         std::abs(second.box.top - first.box.top) < first.box.get_height() / 4;
}

bool is_superscript_of(const PageBox& box, const PageBox& base) {
  return box.get_height() < kMaxSuperscriptHeight * base.get_height() &&
         box.bottom < base.bottom - kMinSuperscriptRise * base.get_height() &&
         box.top < base.top + kMinSuperscriptRise * base.get_height() / 2;
}

// order has for each word the index of the word to follow, and its own.
void apply_word_order(std::vector<std::pair<size_t, size_t>>& order, std::vector<WordBox>& words) {
  std::ranges::sort(order);
  std::vector<WordBox> reordered;
  std::ranges::transform(order, std::back_inserter(reordered),
                         [&](const auto& entry) { return std::move(words[entry.second]); });
  words = std::move(reordered);
}

// Browsers draw superscripts after all other text. Moves each directly after the word that it touches.
void reorder_superscripts(std::vector<WordBox>& words) {
  constexpr size_t kMaxSuperscriptBytes = 4;
  constexpr size_t kMaxCandidateCount = 64;
  const auto get_right = [&](size_t index) { return words[index].box.right; };
  std::vector<size_t> by_right_edge(words.size());
  std::iota(by_right_edge.begin(), by_right_edge.end(), 0);
  std::vector<std::pair<size_t, size_t>> order;
  std::ranges::transform(by_right_edge, std::back_inserter(order),
                         [](size_t index) { return std::pair(index, index); });
  std::ranges::sort(by_right_edge, {}, get_right);
  bool has_moved = false;
  for (size_t index = 1; index < words.size(); ++index) {
    const PageBox& box = words[index].box;
    if (words[index].text.size() > kMaxSuperscriptBytes) {
      continue;
    }
    const float tolerance = box.get_height() / 5;
    const auto begin = std::ranges::lower_bound(by_right_edge, box.left - tolerance, {}, get_right);
    const auto end =
        begin + std::min<ptrdiff_t>(
                    std::ranges::upper_bound(by_right_edge, box.left + tolerance, {}, get_right) - begin,
                    kMaxCandidateCount);
    const auto base = std::find_if(begin, end, [&](size_t other) {
      return box.bottom > words[other].box.top && is_superscript_of(box, words[other].box);
    });
    if (base != end && *base + 1 < index) {
      order[index].first = *base;
      has_moved = true;
    }
  }
  if (has_moved) {
    apply_word_order(order, words);
  }
}

// Returns the text of the values.
std::string reorder_form_values(std::vector<WordBox>& words) {
  const FormValues values = find_form_values(words);
  std::vector<std::pair<size_t, size_t>> order;
  std::string moved_text;
  for (size_t index = 0; index < words.size(); ++index) {
    order.emplace_back(values.anchors[index], index);
    moved_text += values.anchors[index] != index ? words[index].text : "";
    words[index].may_be_frame = values.may_be_frame[index];
  }
  if (!moved_text.empty()) {
    apply_word_order(order, words);
  }
  return moved_text;
}

std::vector<Row> group_rows(std::span<WordBox> words, bool is_mirrored) {
  std::vector<Row> rows;
  for (auto begin = words.begin(); begin != words.end();) {
    auto end = std::next(begin);
    // A superscript may be above the word after it, and a large initial beside several rows.
    for (PageBox reference = begin->box; end != words.end() && is_on_same_row(reference, end->box); ++end) {
      // Staggered columns lead down to the next row in small steps.
      if (!is_on_same_row(begin->box, end->box) && end->box.top > begin->box.top &&
          end->box.right < std::prev(end)->box.left && end->box.left < begin->box.right) {
        break;
      }
      const bool is_raised = end->box.get_height() < reference.get_height() &&
                             end->box.bottom < reference.bottom && end->text.size() < 4;
      reference = is_raised ? reference : end->box;
    }
    std::stable_sort(begin, end, [](const WordBox& first, const WordBox& second) {
      return first.box.left < second.box.left;
    });
    const std::span row_words(begin, std::unique(begin, end, is_overprinted));
    reorder_opposite_runs(row_words, is_mirrored);
    const PageBox box = measure_words(row_words);
    rows.push_back({row_words, box, measure_space_width(row_words, kMaxLetterGap * box.get_height())});
    begin = end;
  }
  return rows;
}

enum class GapRelation : uint8_t { kNone, kCrosses, kAligns };

// How another row relates to the gap between left and right.
GapRelation relate_to_gap(const Row& other, float left, float right) {
  const float tolerance = other.box.get_height() / 10;
  const auto after = std::ranges::lower_bound(other.words, right - tolerance, {},
                                              [](const WordBox& word) { return word.box.left; });
  const float free_begin = after == other.words.begin() ? left : std::max(left, std::prev(after)->box.right);
  if (right - free_begin < kMinCellGap * other.box.get_height() * 0.8F) {
    return GapRelation::kCrosses;
  }
  return after != other.words.end() && after->box.left < right + tolerance ? GapRelation::kAligns
                                                                           : GapRelation::kNone;
}

// True for "(a)", "[ x ]" and "Section 8.1".
bool is_label(std::span<const WordBox> words) {
  constexpr size_t kMaxLabelWordCount = 3;
  if (words.size() > kMaxLabelWordCount) {
    return false;
  }
  std::string joined;
  std::ranges::for_each(words, [&](const WordBox& word) { joined += word.text; });
  return is_list_label(joined) || (words.size() == 2 && is_list_label(words[1].text) &&
                                   parse_clause_marker(words[0].text + " " + words[1].text));
}

// Whether the gaps from word_index on are equally wide, and stretch the row to the right edge of a nearby row
// that has text above or below the first of them.
bool is_justified_gap(std::span<const Row> rows, size_t row_index, size_t word_index) {
  constexpr size_t kMaxRowDistance = 4;
  const Row& row = rows[row_index];
  const auto measure_gap = [&](size_t index) {
    return row.words[index].box.left - row.words[index - 1].box.right;
  };
  const float tolerance = row.box.get_height() / 5;
  for (size_t index = word_index + 1; index < std::min(row.words.size(), word_index + kMaxRowDistance);
       ++index) {
    if (measure_gap(index) > tolerance / 2 &&
        std::abs(measure_gap(index) - measure_gap(word_index)) > tolerance) {
      return false;
    }
  }
  const size_t begin = row_index - std::min(row_index, kMaxRowDistance);
  return std::ranges::any_of(
      rows.subspan(begin, std::min(rows.size(), row_index + kMaxRowDistance + 1) - begin),
      [&](const Row& other) {
        return std::abs(other.box.right - row.box.right) < tolerance &&
               other.box.left < row.words[word_index - 1].box.right &&
               relate_to_gap(other, row.words[word_index - 1].box.right, row.words[word_index].box.left) ==
                   GapRelation::kCrosses;
      });
}

bool has_wrapped_sentence(const Row& row, const Row& next) {
  const WordBox& word = next.words.front();
  return next.box.top > row.box.top && classify_ending(row.words.back().text) != Ending::kSentence &&
         starts_with_lowercase(word.text) && !is_list_label(word.text) &&
         row.box.right + row.box.get_height() + word.box.get_width() > next.box.right;
}

// Whether the spaces of row are stretched, and still narrower than its height.
bool is_stretched_prose(const Row& row) {
  constexpr size_t kMinWordCount = 5;
  constexpr float kMinStretchedSpace = 0.25F;
  const float space = row.space_width / row.box.get_height();
  return row.words.size() >= kMinWordCount && space > kMinStretchedSpace && space < 1;
}

bool is_double_space(const Row& row, size_t word_index) {
  const WordBox& word = row.words[word_index];
  const float gap = word.box.left - row.words[word_index - 1].box.right;
  std::string_view text = word.text;
  return is_stretched_prose(row) && std::abs(gap - 2 * row.space_width) < row.space_width / 8 &&
         utf8proc_category(consume_code_point(text)) <= UTF8PROC_CATEGORY_LL;
}

// A wide gap also occurs in justified text, after a label, and as a blank in a form. Unlike those, the gap
// between two cells or columns continues in the row above or below.
bool starts_cell(std::span<const Row> rows, size_t row_index, size_t word_index, size_t cell_begin) {
  const Row& row = rows[row_index];
  const float left = row.words[word_index - 1].box.right;
  const float right = row.words[word_index].box.left;
  const float height = row.box.get_height();
  if (right - left < std::max(kMinCellGap * height, 1.5F * std::min(row.space_width, 2 * height)) ||
      (right - left < 8 * height && is_label(row.words.subspan(cell_begin, word_index - cell_begin))) ||
      is_justified_gap(rows, row_index, word_index)) {
    return false;
  }
  const bool has_two_spaces = is_double_space(row, word_index);
  bool is_aligned = false;
  bool is_crossed = false;
  bool has_open_neighbor = false;
  for (const size_t index : {row_index - 1, row_index + 1}) {
    if (index >= rows.size()) {
      continue;
    }
    const GapRelation relation = relate_to_gap(rows[index], left, right);
    // Any space of a loosely justified row may align by chance.
    const bool is_loose =
        is_stretched_prose(rows[index]) && rows[index].space_width > 0.8F * kMinCellGap * height;
    is_aligned |= relation == GapRelation::kAligns && !(has_two_spaces && is_loose);
    const bool is_near = std::abs(rows[index].box.top - row.box.top) < 3 * height;
    if (is_near && relation == GapRelation::kCrosses &&
        has_wrapped_sentence(rows[std::min(index, row_index)], rows[std::max(index, row_index)])) {
      return false;
    }
    is_crossed |= is_near && relation == GapRelation::kCrosses;
    has_open_neighbor |= is_near && relation == GapRelation::kNone;
  }
  if (is_aligned || has_two_spaces) {
    return is_aligned;
  }
  return (right - left >= kMinIsolatedCellGap * height ? !is_crossed || has_open_neighbor
                                                       : !is_crossed && has_open_neighbor);
}

// The first word of « Annuler » or § 5 does not end at its no-break space.
float measure_first_word(std::span<const WordBox> words) {
  const bool is_bound = words.size() > 1 && (words.front().text == "«" || words.front().text == "§");
  return words[is_bound ? 1 : 0].box.right - words.front().box.left;
}

PdfLine make_line(std::span<const WordBox> words, const PageBox& box, const WordJoins& joins,
                  uint32_t page_number) {
  PdfLine line{.box = box, .first_word_width = measure_first_word(words), .page = page_number};
  bool follows_superscript = false;
  for (const WordBox& word : words) {
    const bool is_joined = joins[&word - words.data()];
    const bool is_superscript = is_superscript_of(word.box, line.box);
    if (!is_superscript) {
      line.text.append(line.text.empty() || is_joined ? "" : " ").append(word.text);
    } else if (follows_superscript) {
      line.superscripts.back().text.append(is_joined ? "" : " ").append(word.text);
    } else {
      line.superscripts.push_back({static_cast<uint32_t>(line.text.size()), word.text});
    }
    follows_superscript = is_superscript;
  }
  return line;
}

// Returns a copy of words with one reading of the Arabic negations, or nothing if that changes no word.
std::vector<WordBox> apply_negation_reading(std::span<const WordBox> words, const WordJoins& joins,
                                            const ArabicFont& font,
                                            std::string_view NegationReadings::*reading) {
  std::vector<WordBox> result;
  for (size_t index = 0; index < words.size() && font.letter_width > 0; ++index) {
    const bool is_whole = (index == 0 || !joins[index]) && (index + 1 == words.size() || !joins[index + 1]);
    if (const std::string_view text = find_negation_readings(words[index], font).*reading;
        is_whole && text != words[index].text) {
      if (result.empty()) {
        result.assign(words.begin(), words.end());
      }
      result[index].text = text;
    }
  }
  return result;
}

// Returns whether it has reordered a ligature that was not marked.
bool add_line(std::span<const WordBox> words, uint32_t page_number, bool is_mirrored, const ArabicFont& font,
              PdfPage& page) {
  const PageBox box = measure_words(words);
  const LineReadings readings = find_word_joins(words, box.get_height());
  const auto make_reading = [&](const std::vector<WordBox>& changed_words) {
    return make_line(changed_words.empty() ? words : changed_words, box, readings.likely_joins, page_number);
  };
  const std::vector<WordBox> likely_words =
      apply_negation_reading(words, readings.likely_joins, font, &NegationReadings::likely_text);
  const std::vector<WordBox> other_words =
      apply_negation_reading(words, readings.likely_joins, font, &NegationReadings::other_text);
  PdfLine& line = page.lines.emplace_back(make_reading(likely_words));
  const size_t earlier_moved_bytes = page.moved_text.size();
  for (size_t index = 0; index < likely_words.size(); ++index) {
    page.moved_text += likely_words[index].text != words[index].text ? "ل" : "";
  }
  page.moved_text += reorder_lam_alef_ligatures(line.text);
  const bool has_unmarked_ligature = page.moved_text.size() != earlier_moved_bytes;
  for (const WordBox& word : words) {
    for (size_t count = 0; count < word.ligature_count; ++count) {
      page.moved_text += "ل";
    }
  }
  if (!std::ranges::equal(likely_words, other_words, {}, &WordBox::text, &WordBox::text)) {
    reorder_lam_alef_ligatures(
        page.alternative_texts.emplace_back(format_whole_line(make_reading(other_words))));
  }
  if (!readings.other_joins.empty()) {
    page.alternative_texts.push_back(
        format_whole_line(make_line(words, box, readings.other_joins, page_number)));
  }
  if (std::optional<std::string> text = move_numbers_behind_opposite_runs(line.text, is_mirrored)) {
    page.alternative_texts.push_back(std::move(*text));
  }
  return has_unmarked_ligature;
}

// Browsers draw the labels of a list apart from its items. A bare number may count the lines of a pleading.
void attach_separate_labels(std::vector<PdfLine>& lines) {
  constexpr float kMaxLabelGap = 4;
  constexpr size_t kMaxCandidateCount = 32;
  std::vector<PdfLine*> by_height;
  std::ranges::transform(lines, std::back_inserter(by_height), [](PdfLine& line) { return &line; });
  const auto get_middle = [](const PdfLine* line) { return line->box.get_middle(); };
  std::ranges::stable_sort(by_height, {}, get_middle);
  for (PdfLine& label : lines) {
    if (!is_list_label(label.text) || std::ranges::all_of(label.text, absl::ascii_isdigit) ||
        !label.superscripts.empty()) {
      continue;
    }
    const float height = label.box.get_height();
    const auto begin =
        std::ranges::lower_bound(by_height, label.box.get_middle() - height / 3, {}, get_middle);
    const auto end = begin + std::min<ptrdiff_t>(by_height.end() - begin, kMaxCandidateCount);
    const auto item = std::find_if(begin, end, [&](const PdfLine* line) {
      const float gap = line->box.left - label.box.right;
      return gap > 0 && gap < kMaxLabelGap * height && is_on_same_row(label.box, line->box) &&
             line != &label + 1 && line->text.find(' ') != std::string::npos;
    });
    if (item != end) {
      const std::string prefix = std::exchange(label.text, {}) + " ";
      (*item)->text.insert(0, prefix);
      (*item)->box.left = label.box.left;
      for (PdfLine::Superscript& superscript : (*item)->superscripts) {
        superscript.offset += prefix.size();
      }
    }
  }
  std::erase_if(lines, [](const PdfLine& line) { return line.text.empty(); });
}

}  // namespace

PdfPage group_page_lines(PageWords words, uint32_t page_number) {
  PdfPage page{.margins = make_page_upright(words)};
  page.height = words.height;
  const bool is_mirrored = mirror_right_to_left_page(words);
  const ArabicFont font = measure_arabic_font(words.words);
  reorder_superscripts(words.words);
  const std::string value_text = reorder_form_values(words.words);
  const std::vector<Row> rows = group_rows(words.words, is_mirrored);
  bool has_unmarked_ligature = false;
  for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
    const Row& row = rows[row_index];
    for (size_t begin = 0, end = 1; begin < row.words.size(); ++end) {
      if (end == row.words.size() || starts_cell(rows, row_index, end, begin)) {
        has_unmarked_ligature |=
            add_line(row.words.subspan(begin, end - begin), page_number, is_mirrored, font, page);
        begin = end;
      }
    }
  }
  attach_separate_labels(page.lines);
  if (!value_text.empty()) {
    std::vector<WordBox> row_words;
    std::ranges::for_each(
        rows, [&](const Row& row) { row_words.insert(row_words.end(), row.words.begin(), row.words.end()); });
    for (std::string& sentence : list_sentences_without_frames(row_words)) {
      reorder_lam_alef_ligatures(page.alternative_texts.emplace_back(std::move(sentence)));
    }
  }
  for (const PdfLine& line : has_unmarked_ligature ? page.lines : std::span<const PdfLine>()) {
    std::ranges::move(list_lam_alef_spellings(line.text), std::back_inserter(page.alternative_texts));
  }
  page.moved_text += value_text;
  return page;
}

std::string format_whole_line(const PdfLine& line) {
  if (line.superscripts.empty()) {
    return line.text;
  }
  TextBuilder builder;
  append_whole_line(line, builder);
  return std::move(builder).flatten_text();
}

void append_whole_line(const PdfLine& line, TextBuilder& builder) {
  size_t offset = 0;
  for (const PdfLine::Superscript& superscript : line.superscripts) {
    builder.append_text(std::string_view(line.text).substr(offset, superscript.offset - offset));
    builder.append_superscript(superscript.text);
    offset = superscript.offset;
  }
  builder.append_text(std::string_view(line.text).substr(offset));
}

bool is_list_label(std::string_view word) {
  constexpr size_t kMaxLabelBytes = 12;
  if (word.empty() || word.size() > kMaxLabelBytes) {
    return false;
  }
  std::string_view rest = word;
  const utf8proc_category_t category = utf8proc_category(consume_code_point(rest));
  if (rest.empty() && (category > UTF8PROC_CATEGORY_LO || word == "o")) {
    return true;
  }
  const bool has_parenthesis = word.ends_with(')') || word.ends_with(']');
  const std::string_view core = word.substr(std::min(word.find_first_not_of("(["), word.size()));
  const std::string_view number = core.substr(0, core.find_last_not_of(").]") + 1);
  if (std::ranges::any_of(number, absl::ascii_isdigit)) {
    return std::ranges::count_if(number, absl::ascii_isalpha) <= 1 &&
           std::ranges::all_of(number, [](char byte) { return absl::ascii_isalnum(byte) || byte == '.'; });
  }
  const bool is_letter = !number.empty() && absl::ascii_isalpha(number.front()) &&
                         number.find_first_not_of(number.front()) == std::string_view::npos;
  const bool is_roman = !number.empty() && number.find_first_not_of("ivxIVX") == std::string_view::npos;
  return (has_parenthesis || word.ends_with('.')) && (is_letter || is_roman);
}

bool continues_sentence(const PdfLine& line) {
  return starts_with_lowercase(line.text) && !is_list_label(line.text.substr(0, line.text.find(' ')));
}

bool is_unfinished(const PdfLine& line) {
  const Ending ending = classify_ending(line.text);
  return ending == Ending::kOpen || (ending == Ending::kContinued && !line.text.ends_with(':'));
}

bool is_full(const PdfLine& line, const PdfLine& next, float right_edge) {
  return line.box.right + line.box.get_height() + next.first_word_width > right_edge;
}

}  // namespace driftless
