#include "embedding/phrases/phrase_characters.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/concurrency/replaceable_value.h"
#include "common/text.h"

namespace driftless {
namespace {

ReplaceableValue<CharacterTable>& get_table() {
  static ReplaceableValue table(CharacterTable::build_for_phrases());
  return table;
}

}  // namespace

const CharacterTable& get_phrase_characters() {
  return get_table().get_value();
}

uint64_t get_model_characters_checksum() {
  static const uint64_t checksum = CharacterTable::build().get_checksum();
  return checksum;
}

Status verify_phrase_characters(const CharacterTable& characters) {
  if (characters.is_intact()) {
    return {};
  }
  if (&characters == &get_phrase_characters()) {
    spdlog::error("the character table of phrases differs from its checksum: building it again");
    get_table().replace_value(CharacterTable::build_for_phrases());
  }
  return make_error(ErrorCode::kUnavailable, "the character table of phrases was damaged in memory");
}

bool ends_with_soft_hyphen(std::string_view text) {
  const auto last = std::find_if(text.rbegin(), text.rend(), [](char byte) { return (byte & 0xC0) != 0x80; });
  if (last == text.rend()) {
    return false;
  }
  text = {std::prev(last.base()), text.end()};
  const int32_t code_point = consume_code_point(text);
  const CharacterTable& characters = get_phrase_characters();
  return code_point != kInvalidCodePoint && characters.get_class(code_point) == CharacterClass::kReplaced &&
         std::ranges::count(characters.get_replacement(code_point), CharacterTable::kOptionalHyphen,
                            CharacterTable::decode_code_point) != 0;
}

}  // namespace driftless
