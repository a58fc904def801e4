// Unicode normalization for the comparison of metadata. The input is valid UTF-8.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace driftless {

// Returns the NFC form.
std::string normalize_text(std::string_view text);

// Returns the NFKC form, case-folded, without invisible characters and surrounding white space. The Turkish
// dotted and dotless i both become i. Each dash, each character that serves as an apostrophe, and each run of
// white space becomes one ASCII character.
std::string fold_text(std::string_view text);

// Removes the punctuation and the spaces from a result of fold_text(), so that "o'brien, inc." equals
// "obrien inc". One space remains between digits, so that "1-23" differs from "12-3".
std::string remove_punctuation(std::string_view folded);

// Returns the length after compatibility decomposition (NFKD), which bounds the work of the functions above.
// A byte that is not valid UTF-8 counts as one character.
size_t count_decomposed_characters(std::string_view text);
size_t get_decomposition_length(int32_t code_point);

}  // namespace driftless
