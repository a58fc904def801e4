// A word that spells a token key: U+FDD0 and eight hexadecimal digits. The anchors of format 3 read every row
// through such words, so that a bundle holds no word of the fitted text. Earlier character tables have
// U+FDD0, a noncharacter, as a separator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

inline constexpr size_t kKeyLiteralBytes = 11;

inline constexpr uint32_t kKeyLiteralMarker = 0xFDD0;

// Spells the upper 32 bits of key.
std::string format_key_literal(uint64_t key);

// Returns the key, whose lower 32 bits are zero, or nothing for another word.
std::optional<uint64_t> parse_key_literal(std::string_view word);

}  // namespace driftless
