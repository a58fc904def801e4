#include "ingest/pdf/page_direction.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <utf8proc.h>

#include <array>
#include <cmath>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// No alef follows another, so each of these has a reversed ligature.
constexpr auto kDoubleAlefSequences = std::to_array<std::pair<absl::string_view, absl::string_view>>(
    {{"اال", "الا"}, {"األ", "الأ"}, {"اإل", "الإ"}, {"اآل", "الآ"}, {"إال", "إلا"}, {"أال", "ألا"}});

enum class Direction : uint8_t { kNeutral, kLeftToRight, kRightToLeft };

int get_bidi_class(int32_t code_point) {
  return utf8proc_get_property(code_point)->bidi_class;
}

// By the word's first letter.
Direction find_direction(std::string_view text) {
  while (!text.empty()) {
    const int bidi_class = get_bidi_class(consume_code_point(text));
    if (bidi_class == UTF8PROC_BIDI_CLASS_L) {
      return Direction::kLeftToRight;
    }
    if (bidi_class == UTF8PROC_BIDI_CLASS_R || bidi_class == UTF8PROC_BIDI_CLASS_AL) {
      return Direction::kRightToLeft;
    }
  }
  return Direction::kNeutral;
}

bool is_digit_class(int bidi_class) {
  return bidi_class == UTF8PROC_BIDI_CLASS_EN || bidi_class == UTF8PROC_BIDI_CLASS_AN;
}

// Numbers and Latin letters keep their order, with the separators within them and the signs beside them.
std::string reverse_characters(std::string_view text) {
  std::vector<std::string_view> pieces;
  int previous_class = UTF8PROC_BIDI_CLASS_ON;
  for (bool was_kept = false; !text.empty();) {
    const char* begin = text.data();
    const int bidi_class = get_bidi_class(consume_code_point(text));
    std::string_view rest = text;
    const int next_class =
        rest.empty() ? int{UTF8PROC_BIDI_CLASS_ON} : get_bidi_class(consume_code_point(rest));
    const bool is_separator = bidi_class == UTF8PROC_BIDI_CLASS_CS || bidi_class == UTF8PROC_BIDI_CLASS_ES;
    const bool is_kept = bidi_class == UTF8PROC_BIDI_CLASS_L || is_digit_class(bidi_class) ||
                         (is_separator && previous_class == next_class &&
                          (is_digit_class(next_class) || next_class == UTF8PROC_BIDI_CLASS_L)) ||
                         (bidi_class == UTF8PROC_BIDI_CLASS_ET &&
                          (previous_class == UTF8PROC_BIDI_CLASS_EN || next_class == UTF8PROC_BIDI_CLASS_EN));
    previous_class = bidi_class;
    if (std::exchange(was_kept, is_kept) && is_kept) {
      pieces.back() = {pieces.back().data(), text.data()};
    } else {
      pieces.emplace_back(begin, text.data());
    }
  }
  std::string reversed;
  std::for_each(pieces.rbegin(), pieces.rend(), [&](std::string_view piece) { reversed += piece; });
  return reversed;
}

size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

// The box of a shorter word does not show its direction.
constexpr size_t kMinDirectedCharacterCount = 4;

bool is_vertical(const WordBox& word) {
  return word.box.get_height() > 1.7F * word.box.get_width() &&
         count_characters(word.text) >= kMinDirectedCharacterCount &&
         std::ranges::any_of(word.text, absl::ascii_isalnum);
}

bool is_in_same_vertical_line(const PageBox& first, const PageBox& second) {
  const float gap = std::max(first.top, second.top) - std::min(first.bottom, second.bottom);
  return std::abs(first.left - second.left) < 0.5F && std::abs(first.right - second.right) < 0.5F &&
         gap < 2 * first.get_width();
}

// Returns the number of words at the start of words that could be one vertical line.
size_t count_stacked_words(std::span<const WordBox> words) {
  size_t count = 1;
  while (count < words.size() && is_in_same_vertical_line(words[count - 1].box, words[count].box)) {
    ++count;
  }
  return count;
}

// Poppler makes each letter of diagonal text a word. Returns how many of those words start with, or else 0.
size_t count_diagonal_letters(std::span<const WordBox> words) {
  constexpr float kMinSlope = 0.15F;
  size_t count = 1;
  std::pair<bool, bool> direction;
  for (; count < words.size() && count_characters(words[count - 1].text) == 1 &&
         count_characters(words[count].text) == 1;
       ++count) {
    const PageBox& previous = words[count - 1].box;
    const float x_step = words[count].box.left - previous.left;
    const float y_step = words[count].box.bottom - previous.bottom;
    const auto [short_step, long_step] = std::minmax({std::abs(x_step), std::abs(y_step)});
    const std::pair step_direction(x_step > 0, y_step > 0);
    if (short_step <= kMinSlope * long_step ||
        long_step > 2 * std::max(previous.get_height(), previous.get_width()) ||
        (std::exchange(direction, step_direction) != step_direction && count > 1)) {
      break;
    }
  }
  return count >= kMinDirectedCharacterCount ? count : 0;
}

void rotate_page(PageWords& page) {
  ptrdiff_t downward_balance = 0;
  for (size_t index = 1; index < page.words.size(); ++index) {
    const PageBox& previous = page.words[index - 1].box;
    const PageBox& box = page.words[index].box;
    downward_balance += is_in_same_vertical_line(previous, box) ? (box.top > previous.top ? 1 : -1) : 0;
  }
  // pdftotext states the size of a page before its rotation, so either side may be the longer one.
  const float size = std::max(page.width, page.height);
  for (WordBox& word : page.words) {
    const PageBox box = word.box;
    word.box = downward_balance > 0
                   ? PageBox{box.top, page.width - box.right, box.bottom, page.width - box.left}
                   : PageBox{size - box.bottom, box.left, size - box.top, box.right};
    word.box.bottom = std::max(word.box.bottom, word.box.top + 1);
  }
  std::swap(page.width, page.height);
}

}  // namespace

std::vector<std::string> make_page_upright(PageWords& page) {
  const auto is_horizontal = [](const WordBox& word) {
    return word.box.get_width() > word.box.get_height() &&
           count_characters(word.text) >= kMinDirectedCharacterCount;
  };
  if (std::ranges::count_if(page.words, is_vertical) > std::ranges::count_if(page.words, is_horizontal)) {
    rotate_page(page);
  }
  std::vector<std::string> texts;
  std::vector<WordBox> upright_words;
  upright_words.reserve(page.words.size());
  for (std::span rest(page.words); !rest.empty();) {
    const size_t diagonal_count = count_diagonal_letters(rest);
    const std::span words = rest.first(diagonal_count != 0 ? diagonal_count : count_stacked_words(rest));
    rest = rest.subspan(words.size());
    if (diagonal_count != 0 || std::ranges::any_of(words, is_vertical)) {
      std::string& text = texts.emplace_back();
      std::ranges::for_each(
          words, [&](const WordBox& word) { text.append(word.text).append(diagonal_count != 0 ? "" : " "); });
    } else {
      std::ranges::move(words, std::back_inserter(upright_words));
    }
  }
  page.words = std::move(upright_words);
  return texts;
}

bool mirror_right_to_left_page(PageWords& page) {
  ptrdiff_t right_to_left_balance = 0;
  for (WordBox& word : page.words) {
    const Direction direction = find_direction(word.text);
    if (direction == Direction::kRightToLeft) {
      word.text = reverse_characters(word.text);
    }
    right_to_left_balance += static_cast<int>(direction == Direction::kRightToLeft) -
                             static_cast<int>(direction == Direction::kLeftToRight);
  }
  if (right_to_left_balance <= 0) {
    return false;
  }
  for (WordBox& word : page.words) {
    word.box = {page.width - word.box.right, word.box.top, page.width - word.box.left, word.box.bottom};
  }
  return true;
}

void reorder_opposite_runs(std::span<WordBox> words, bool is_page_mirrored) {
  const Direction page_direction = is_page_mirrored ? Direction::kRightToLeft : Direction::kLeftToRight;
  const auto is_opposite = [&](const WordBox& word) {
    const Direction direction = find_direction(word.text);
    return direction != page_direction && direction != Direction::kNeutral;
  };
  for (auto begin = std::ranges::find_if(words, is_opposite); begin != words.end();) {
    auto end = std::find_if(begin, words.end(),
                            [&](const WordBox& word) { return find_direction(word.text) == page_direction; });
    while (!is_opposite(*std::prev(end))) {
      --end;
    }
    const float edge_sum = begin->box.left + std::prev(end)->box.right;
    std::reverse(begin, end);
    for (WordBox& word : std::span(begin, end)) {
      word.box = {edge_sum - word.box.right, word.box.top, edge_sum - word.box.left, word.box.bottom};
    }
    begin = std::find_if(end, words.end(), is_opposite);
  }
}

std::optional<std::string> move_numbers_behind_opposite_runs(std::string_view line, bool is_page_mirrored) {
  if (!is_page_mirrored && std::ranges::all_of(line, absl::ascii_isascii)) {
    return std::nullopt;
  }
  const Direction page_direction = is_page_mirrored ? Direction::kRightToLeft : Direction::kLeftToRight;
  const auto is_opposite = [&](const std::string& word) {
    const Direction direction = find_direction(word);
    return direction != page_direction && direction != Direction::kNeutral;
  };
  std::vector<std::string> words = absl::StrSplit(std::string(line), ' ');
  bool has_moved = false;
  for (auto begin = std::ranges::find_if(words, is_opposite); begin != words.end();) {
    auto end = std::find_if(begin, words.end(),
                            [&](const std::string& word) { return find_direction(word) == page_direction; });
    while (!is_opposite(*std::prev(end))) {
      --end;
    }
    if (begin != words.begin() && find_direction(*std::prev(begin)) == Direction::kNeutral &&
        std::ranges::any_of(*std::prev(begin), absl::ascii_isdigit)) {
      std::rotate(std::prev(begin), begin, end);
      has_moved = true;
    }
    begin = std::find_if(end, words.end(), is_opposite);
  }
  return has_moved ? std::optional(absl::StrJoin(words, " ")) : std::nullopt;
}

std::string reorder_lam_alef_ligatures(std::string& line) {
  constexpr std::string_view kLam = "ل";
  std::string moved_letters;
  if (line.find(kLam) != std::string::npos) {
    for (int count = absl::StrReplaceAll(kDoubleAlefSequences, &line); count > 0; --count) {
      moved_letters += kLam;
    }
  }
  return moved_letters;
}

ArabicFont measure_arabic_font(std::span<const WordBox> words) {
  ArabicFont font;
  float width_sum = 0;
  size_t letter_count = 0;
  for (const WordBox& word : words) {
    std::string_view text = word.text;
    if (get_bidi_class(consume_code_point(text)) != UTF8PROC_BIDI_CLASS_AL) {
      continue;
    }
    font.has_reversed_ligatures |= std::ranges::any_of(
        kDoubleAlefSequences, [&](const auto& entry) { return absl::StrContains(word.text, entry.first); });
    font.is_persian |= absl::StrContains(word.text, "پ") || absl::StrContains(word.text, "گ");
    width_sum += word.box.get_width() / word.box.get_height();
    for (text = word.text; !text.empty();) {
      letter_count += get_bidi_class(consume_code_point(text)) == UTF8PROC_BIDI_CLASS_NSM ? 0 : 1;
    }
  }
  // If the ligatures are marked, the width of a word need not tell whether it has one.
  if (!font.has_reversed_ligatures && std::ranges::any_of(words, &WordBox::ligature_count)) {
    return font;
  }
  font.letter_width = width_sum / static_cast<float>(std::max<size_t>(letter_count, 1));
  return font;
}

NegationReadings find_negation_readings(const WordBox& word, const ArabicFont& font) {
  // By how many mean letter widths the word is narrower than its letter count.
  constexpr float kMinDeficit = 0.3F;
  constexpr float kAmbiguousRange = 0.2F;
  static constexpr auto kNegations = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"ال", "لا"}, {"وال", "ولا"}, {"فال", "فلا"}});
  const auto* entry =
      std::ranges::find_if(kNegations, [&](const auto& pair) { return pair.first == word.text; });
  if (entry == kNegations.end() || font.letter_width <= 0) {
    return {word.text, word.text};
  }
  const auto& [original, negation] = *entry;
  const float deficit = static_cast<float>(count_characters(original)) -
                        word.box.get_width() / word.box.get_height() / font.letter_width;
  if (deficit > kMinDeficit + kAmbiguousRange) {
    return {negation, negation};
  }
  if (!font.has_reversed_ligatures || font.is_persian || deficit < kMinDeficit - kAmbiguousRange) {
    return {original, original};
  }
  return deficit > kMinDeficit ? NegationReadings{negation, original} : NegationReadings{original, negation};
}

std::vector<std::string> list_lam_alef_spellings(std::string_view line) {
  constexpr size_t kLetterBytes = 2;
  std::vector<std::string> spellings;
  for (const absl::string_view word : absl::StrSplit(std::string(line), ' ')) {
    for (size_t end = word.size(); end >= 3 * kLetterBytes; --end) {
      const std::string_view prefix(word.data(), end);
      if (ends_with_any(prefix, {"ال", "أل", "إل", "آل"})) {
        const auto lam = spellings.emplace_back(word).begin() + static_cast<ptrdiff_t>(end - kLetterBytes);
        std::swap_ranges(lam - kLetterBytes, lam, lam);
        break;
      }
    }
  }
  return spellings;
}

}  // namespace driftless
