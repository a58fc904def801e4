#include "words/text/characters.h"

#include <spdlog/spdlog.h>

#include "common/concurrency/replaceable_value.h"

namespace driftless {
namespace {

ReplaceableValue<CharacterTable>& get_table() {
  static ReplaceableValue table(CharacterTable::build_for_phrases());
  return table;
}

}  // namespace

const CharacterTable& get_word_characters() {
  return get_table().get_value();
}

Status verify_word_characters(const CharacterTable& characters) {
  if (characters.is_intact()) {
    return {};
  }
  if (&characters == &get_word_characters()) {
    spdlog::error("the character table of phrases differs from its checksum: building it again");
    get_table().replace_value(CharacterTable::build_for_phrases());
  }
  return make_error(ErrorCode::kUnavailable, "the character table of phrases was damaged in memory");
}

}  // namespace driftless
