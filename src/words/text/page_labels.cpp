#include "words/text/page_labels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <string>
#include <utility>

#include "common/text.h"
#include "index/intrinsics.h"

namespace driftless {
namespace {

// "0" stands for a number. Release 0.2.0 skipped these too, and recorded none in the text of a put.
constexpr std::array<std::u32string_view, 13> kLabelPatterns{
    U"- 0 -",   U"-0-",           U"Page 0", U"PAGE 0",  U"Page 0 of 0", U"PAGE 0 OF 0",    U"Page 0 sur 0",
    U"Seite 0", U"Seite 0 von 0", U"第0页",  U"第 0 页", U"第0页 共0页", U"第 0 页 共 0 页"};

// The table replaces a no-break space by an apostrophe.
bool is_space(char32_t character) {
  return character <= ' ' || character == '\'';
}

// Every line break starts with such a byte.
bool may_start_line_break(char byte) {
  return static_cast<uint8_t>(byte) < ' ' || byte == '\xC2' || byte == '\xE2';
}

// Returns the offset of the first byte that may start a line break, or the size of text.
size_t find_possible_line_break(std::string_view text) {
  size_t offset = 0;
  for (; offset + sizeof(__m128i) <= text.size(); offset += sizeof(__m128i)) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&text[offset]));
    const __m128i is_control = _mm_cmpeq_epi8(bytes & _mm_set1_epi8('\xE0'), _mm_setzero_si128());
    const __m128i is_lead = _mm_cmpeq_epi8(bytes | _mm_set1_epi8(0x20), _mm_set1_epi8('\xE2'));
    if (const auto bits = static_cast<uint32_t>(_mm_movemask_epi8(is_control | is_lead)); bits != 0) {
      return offset + std::countr_zero(bits);
    }
  }
  return std::find_if(text.begin() + offset, text.end(), may_start_line_break) - text.begin();
}

class LabelFinder {
 public:
  std::vector<MarginRange> find_labels(std::string_view text, const CharacterTable& characters,
                                       size_t max_count) {
    for (std::string_view rest = text; !rest.empty() && labels_.size() < max_count;) {
      const auto begin = static_cast<uint32_t>(text.size() - rest.size());
      const int32_t code_point = consume_code_point(rest);
      const MarginRange range{begin, static_cast<uint32_t>(text.size() - rest.size())};
      if (code_point == kInvalidCodePoint) {
        read_character(' ', range);
      } else if ((code_point < ' ' || code_point >= 0x80) &&
                 characters.get_class(code_point) == CharacterClass::kReplaced) {
        for (const uint32_t part : characters.get_replacement(code_point)) {
          read_character(CharacterTable::decode_code_point(part), range);
        }
      } else {
        read_character(code_point, range);
      }
      if (is_ordinary_line_) {
        rest.remove_prefix(find_possible_line_break(rest));
      }
    }
    if (labels_.size() < max_count) {
      end_line();
      end_line();
    }
    return std::move(labels_);
  }

 private:
  void read_character(char32_t character, MarginRange range) {
    if (character == CharacterTable::kLineBreak) {
      end_line();
    } else if (is_space(character)) {
      space_count_ += pattern_.empty() ? 0 : 1;
    } else if (!is_ordinary_line_) {
      line_ = {pattern_.empty() ? range.begin : line_.begin, range.end};
      pattern_.append(std::exchange(space_count_, 0), ' ');
      const bool is_digit = character >= '0' && character <= '9';
      if (!is_digit || !pattern_.ends_with('0')) {
        pattern_ += is_digit ? U'0' : character;
      }
      is_ordinary_line_ =
          !follows_blank_line_ || std::ranges::none_of(kLabelPatterns, [&](std::u32string_view pattern) {
            return pattern.starts_with(pattern_);
          });
    }
  }

  void end_line() {
    follows_blank_line_ = pattern_.empty();
    if (follows_blank_line_ && previous_label_) {
      labels_.push_back(*previous_label_);
    }
    const bool is_label = !is_ordinary_line_ && std::ranges::count(kLabelPatterns, pattern_) != 0;
    previous_label_ = is_label ? std::optional(line_) : std::nullopt;
    pattern_.clear();
    space_count_ = 0;
    is_ordinary_line_ = false;
  }

  std::vector<MarginRange> labels_;
  std::optional<MarginRange> previous_label_;  // The line before. It counts if this line is blank.
  bool follows_blank_line_ = true;

  // Of the current line.
  MarginRange line_;
  std::u32string pattern_;
  size_t space_count_ = 0;  // After pattern_.
  bool is_ordinary_line_ = false;
};

}  // namespace

std::vector<MarginRange> find_page_labels(std::string_view text, const CharacterTable& characters,
                                          size_t max_count) {
  return LabelFinder().find_labels(text, characters, max_count);
}

}  // namespace driftless
