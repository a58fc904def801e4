#include "embedding/phrases/phrase_characters.h"

#include <spdlog/spdlog.h>

#include "common/concurrency/replaceable_value.h"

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

}  // namespace driftless
