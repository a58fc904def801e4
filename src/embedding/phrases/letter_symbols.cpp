#include "embedding/phrases/letter_symbols.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>

#include "common/text.h"
#include "embedding/phrases/phrase_characters.h"

namespace driftless {
namespace {

// Unicode counts the radicals as symbols, but the text of a PDF has them in place of Han characters.
constexpr int32_t kFirstRadical = 0x2E80;
constexpr int32_t kLastRadical = 0x2FDF;

bool is_letter_symbol(const CharacterTable& characters, int32_t code_point) {
  if (code_point < 0x80 || characters.get_class(code_point) != CharacterClass::kReplaced ||
      (code_point >= kFirstRadical && code_point <= kLastRadical)) {
    return false;
  }
  const utf8proc_category_t category = utf8proc_category(code_point);
  return (category == UTF8PROC_CATEGORY_SO || category == UTF8PROC_CATEGORY_SC) &&
         std::ranges::any_of(characters.get_replacement(code_point), [](uint32_t part) {
           return CharacterTable::decode_class(part) != CharacterClass::kSeparator;
         });
}

std::span<const uint32_t> find_replacement(const CharacterTable& characters, int32_t code_point) {
  return characters.get_class(code_point) == CharacterClass::kReplaced
             ? characters.get_replacement(code_point)
             : std::span<const uint32_t>();
}

bool is_optional_hyphen(uint32_t part) {
  return CharacterTable::decode_code_point(part) == CharacterTable::kOptionalHyphen;
}

// True for a letter, and for a character that the normalization drops.
bool continues_word(const CharacterTable& characters, int32_t code_point) {
  if (code_point >= ' ' && code_point < 0x80) {
    return absl::ascii_isalpha(code_point);
  }
  if (characters.get_class(code_point) != CharacterClass::kReplaced) {
    return characters.get_class(code_point) == CharacterClass::kWord;
  }
  const std::span<const uint32_t> parts = characters.get_replacement(code_point);
  return parts.empty() || std::ranges::any_of(parts, [](uint32_t part) {
           return is_optional_hyphen(part) || (CharacterTable::decode_class(part) == CharacterClass::kWord &&
                                               CharacterTable::decode_code_point(part) > '9');
         });
}

}  // namespace

std::optional<std::string> mask_letter_symbols(std::string_view text) {
  std::optional<std::string> masked;
  if (std::ranges::all_of(text, absl::ascii_isascii)) {
    return masked;
  }
  const CharacterTable& characters = get_phrase_characters();
  int32_t previous = ' ';
  for (std::string_view rest = text; !rest.empty();) {
    const size_t offset = text.size() - rest.size();
    const int32_t code_point = consume_code_point(rest);
    if (is_letter_symbol(characters, code_point)) {
      std::string_view after = rest;
      // A model joins a currency sign to adjacent letters, so the index has no term for those alone.
      const bool is_in_word = utf8proc_category(code_point) == UTF8PROC_CATEGORY_SC &&
                              (continues_word(characters, previous) ||
                               (!after.empty() && continues_word(characters, consume_code_point(after))));
      if (!is_in_word) {
        std::string& output = masked ? *masked : masked.emplace(text);
        std::fill(output.begin() + offset, output.end() - rest.size(), '*');
      }
    }
    // An optional hyphen drops the white space after it.
    if (code_point > ' ' || !absl::ascii_isspace(code_point) ||
        std::ranges::none_of(find_replacement(characters, previous), is_optional_hyphen)) {
      previous = code_point;
    }
  }
  return masked;
}

}  // namespace driftless
