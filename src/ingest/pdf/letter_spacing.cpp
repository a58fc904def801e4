#include "ingest/pdf/letter_spacing.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <cmath>

#include "common/text.h"

namespace driftless {
namespace {

// Distances are fractions of the text's height.
constexpr float kMaxFontChangeGap = 0.035F;
constexpr float kMaxSpacedLetterGap = 0.19F;
constexpr float kMaxExpandedLetterGap = 0.5F;

bool is_single_character(const WordBox& word) {
  std::string_view text = word.text;
  consume_code_point(text);
  return text.empty();
}

// False for "A B C" and "Y N Y N".
bool may_spell_word(std::span<const WordBox> letters) {
  const auto is_vowel_or_non_ascii = [](const WordBox& letter) {
    return !absl::ascii_isascii(letter.text.front()) || letter.text.find_first_of("AEIOUaeiou") == 0;
  };
  const auto skips_letter = [](const WordBox& previous, const WordBox& letter) {
    return letter.text.back() != previous.text.back() + 1;
  };
  return std::ranges::any_of(letters, is_vowel_or_non_ascii) &&
         std::ranges::adjacent_find(letters, skips_letter) != letters.end();
}

// Also false for "N O T" and "A B D F".
bool is_spelled_word(std::span<const WordBox> letters) {
  constexpr size_t kMinLetterCount = 4;
  return letters.size() >= kMinLetterCount && may_spell_word(letters) &&
         !std::ranges::is_sorted(letters, {}, &WordBox::text);
}

// Whether gaps wider than max_letter_gap divide letters into several groups, of which one spells a word.
bool has_expanded_words(std::span<const WordBox> letters, float max_letter_gap) {
  const auto is_word_gap = [&](const WordBox& previous, const WordBox& letter) {
    return letter.box.left - previous.box.right > max_letter_gap;
  };
  for (std::span rest = letters; !rest.empty();) {
    const size_t count =
        std::min<size_t>(std::ranges::adjacent_find(rest, is_word_gap) - rest.begin() + 1, rest.size());
    if (count < letters.size() && is_spelled_word(rest.first(count))) {
      return true;
    }
    rest = rest.subspan(count);
  }
  return false;
}

struct LetterGap {
  float max_gap = 0;
  bool is_expanded = false;  // The letters are as far apart as words.
};

LetterGap measure_letter_gap(std::span<const WordBox> words, float height) {
  constexpr size_t kMinSpacedLetterCount = 4;
  const size_t letter_count = std::ranges::count_if(words, is_single_character);
  if (letter_count < kMinSpacedLetterCount || letter_count * 3 < words.size() * 2) {
    return {kMaxLetterGap * height};
  }
  const float gap = measure_space_width(words, 0);
  const float max_gap = std::max(kMaxLetterGap * height, gap + height / 20);
  if (gap < kMaxSpacedLetterGap * height) {
    return {max_gap};
  }
  // Single letters and digits with only spaces between them are a list.
  const auto is_digit = [](const WordBox& word) { return absl::ascii_isdigit(word.text.front()); };
  const bool is_expanded = gap < kMaxExpandedLetterGap * height && letter_count == words.size() &&
                           has_expanded_words(words, gap + height / 5) &&
                           std::cmp_less(std::ranges::count_if(words, is_digit) * 2, words.size());
  return {is_expanded ? max_gap : kMaxLetterGap * height, is_expanded};
}

bool is_same_word(const WordBox& previous, const WordBox& word, float letter_gap) {
  const float gap = word.box.left - previous.box.right;
  if (is_single_character(previous) || is_single_character(word)) {
    return gap < letter_gap;
  }
  // An accent may be drawn over its letter, whereas a word over another one is an annotation.
  const auto [height, max_height] = std::minmax({previous.box.get_height(), word.box.get_height()});
  const float max_overlap =
      max_height > 1.75F * height
          ? height / 4
          : std::max(height, std::min(previous.box.get_width(), word.box.get_width())) / 2;
  // The parts of a word in two fonts touch. The words of a recognized scan differ in size, and may be closer
  // than letters.
  if (absl::ascii_islower(previous.text.back()) && absl::ascii_islower(word.text.front())) {
    return gap >= -max_overlap && gap < kMaxFontChangeGap * height;
  }
  // Between other words of one size on one baseline, Poppler has seen a space, however narrow it is.
  const bool has_same_size = previous.box.top == word.box.top && previous.box.bottom == word.box.bottom;
  return gap >= -max_overlap && gap < (has_same_size ? 0 : letter_gap);
}

WordJoins join_words(std::span<const WordBox> words, float letter_gap) {
  WordJoins joins(words.size());
  for (size_t index = 1; index < words.size(); ++index) {
    joins[index] = is_same_word(words[index - 1], words[index], letter_gap);
  }
  return joins;
}

// Returns UTF8PROC_CATEGORY_LU or UTF8PROC_CATEGORY_LL if word is one such letter, perhaps with punctuation.
utf8proc_category_t get_letter_case(const WordBox& word) {
  std::string_view text = word.text;
  const utf8proc_category_t category = utf8proc_category(consume_code_point(text));
  return category <= UTF8PROC_CATEGORY_LL && text.find_first_not_of(".,;:") == std::string_view::npos
             ? category
             : UTF8PROC_CATEGORY_CN;
}

// Returns how many evenly spaced letters words starts with. Only the first may be in another case.
size_t count_spaced_letters(std::span<const WordBox> words, float height) {
  const auto measure_gap = [&](size_t index) { return words[index].box.left - words[index - 1].box.right; };
  size_t count = get_letter_case(words.front()) == UTF8PROC_CATEGORY_CN ? 0 : 1;
  for (; count != 0 && count < words.size() && is_single_character(words[count - 1]); ++count) {
    const bool is_capitalized = count == 1 && get_letter_case(words[1]) == UTF8PROC_CATEGORY_LL;
    if ((get_letter_case(words[count]) != get_letter_case(words[count - 1]) && !is_capitalized) ||
        measure_gap(count) > kMaxExpandedLetterGap * height ||
        std::abs(measure_gap(count) - measure_gap(1)) > height / 10) {
      break;
    }
  }
  return count;
}

}  // namespace

LineReadings find_word_joins(std::span<const WordBox> words, float height) {
  constexpr size_t kMinLetterCount = 3;
  const LetterGap letter_gap = measure_letter_gap(words, height);
  const WordJoins joins = join_words(words, letter_gap.max_gap);
  if (letter_gap.is_expanded) {
    // Spaces between characters without case, such as Chinese ones, give no other words.
    const bool has_case = std::ranges::any_of(
        words, [](const WordBox& word) { return get_letter_case(word) != UTF8PROC_CATEGORY_CN; });
    return {joins, has_case ? join_words(words, kMaxLetterGap * height) : WordJoins()};
  }
  LineReadings readings{joins, joins};
  for (size_t begin = 0; begin < words.size();) {
    const size_t count = joins[begin] ? 0 : count_spaced_letters(words.subspan(begin), height);
    if (count < kMinLetterCount || !may_spell_word(words.subspan(begin, count))) {
      begin += count < kMinLetterCount ? 1 : count;
      continue;
    }
    WordJoins& joined =
        is_spelled_word(words.subspan(begin, count)) ? readings.likely_joins : readings.other_joins;
    std::fill_n(joined.begin() + static_cast<ptrdiff_t>(begin) + 1, count - 1, true);
    begin += count;
  }
  if (readings.other_joins == readings.likely_joins) {
    readings.other_joins.clear();
  }
  return readings;
}

float measure_space_width(std::span<const WordBox> words, float min_gap) {
  std::vector<float> gaps;
  for (size_t index = 1; index < words.size(); ++index) {
    if (const float gap = words[index].box.left - words[index - 1].box.right; gap > min_gap) {
      gaps.push_back(gap);
    }
  }
  if (gaps.size() < 2) {
    return 0;
  }
  std::ranges::nth_element(gaps, gaps.begin() + std::ssize(gaps) / 4);
  return gaps[gaps.size() / 4];
}

}  // namespace driftless
