// Symbols such as "№", "℃" and "₨", which the character table decomposes to letters.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace driftless {

// Returns text with separators of the same size in place of those symbols, or nothing if it has none.
std::optional<std::string> mask_letter_symbols(std::string_view text);

}  // namespace driftless
