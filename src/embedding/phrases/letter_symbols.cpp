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

bool continues_word(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return (category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_ME) ||
         category == UTF8PROC_CATEGORY_CF;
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
      const bool is_in_word =
          utf8proc_category(code_point) == UTF8PROC_CATEGORY_SC &&
          (continues_word(previous) || (!after.empty() && continues_word(consume_code_point(after))));
      if (!is_in_word) {
        std::string& output = masked ? *masked : masked.emplace(text);
        std::fill(output.begin() + offset, output.end() - rest.size(), '*');
      }
    }
    previous = code_point;
  }
  return masked;
}

}  // namespace driftless
