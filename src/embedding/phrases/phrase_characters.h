// The character table of phrases. It is built in, so that a phrase means the same under every model.
#pragma once

#include "embedding/text/character_table.h"

namespace driftless {

// The first call builds the table, which takes tens of milliseconds, so servers call it at their start. The
// reference stays valid.
const CharacterTable& get_phrase_characters();

// Of the table that a model of format 3 has if it was created with this binary's Unicode data.
uint64_t get_model_characters_checksum();

// Call it after normalizing texts, with the result that get_phrase_characters() had before. If that table is
// damaged in memory, it is replaced, and the call fails with kUnavailable.
[[nodiscard]] Status verify_phrase_characters(const CharacterTable& characters);

// True for each character that the table replaces by CharacterTable::kOptionalHyphen.
bool ends_with_soft_hyphen(std::string_view text);

}  // namespace driftless
