// Unicode normalization for the comparison of metadata. The input is valid UTF-8.
#pragma once

#include <string>
#include <string_view>

#include "migration/value_rules/value_rules.h"

namespace driftless::legacy {

// Returns the NFC form. Under version 1 of the rules, this and fold_text() return text.
std::string normalize_text(std::string_view text, ValueRules rules = ValueRules::kVersion4);

// True if the NFC form has one.
bool has_hangul_syllable(std::string_view text);

// Returns the NFKC form, case-folded, without invisible characters and surrounding white space. The Turkish
// dotted and dotless i both become i. Each dash, each character that serves as an apostrophe, and each run of
// white space becomes one ASCII character, from version 3 of the rules on.
std::string fold_text(std::string_view text, ValueRules rules = ValueRules::kVersion4);

// Removes the punctuation and the spaces from a result of fold_text(), so that "o'brien, inc." equals
// "obrien inc". One space remains between digits, so that "1-23" differs from "12-3".
std::string remove_punctuation(std::string_view folded);

}  // namespace driftless::legacy
