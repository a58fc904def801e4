// The character table of text conditions. It is built in, so that they mean the same under every model.
#pragma once

#include "embedding/text/character_table.h"

namespace driftless {

// The first call builds the table, which takes tens of milliseconds, so servers call it at their start. The
// reference stays valid.
const CharacterTable& get_word_characters();

// Call it after tokenizing, with the result that get_word_characters() had before. If that table is damaged
// in memory, it is replaced, and the call fails with kUnavailable.
[[nodiscard]] Status verify_word_characters(const CharacterTable& characters);

}  // namespace driftless
