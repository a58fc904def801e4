// Converts the character codes that files have in place of text.
#pragma once

#include <cstdint>
#include <string>

namespace driftless {

// Returns UTF-8, which is empty if code_point is invalid.
std::string encode_code_point(int32_t code_point);

// Maps the codes from 0x80 to 0x9F as Windows-1252 does, and returns any other unchanged.
int32_t decode_windows_1252(int32_t code);

// code is that of a character in the font Symbol, with or without the offset 0xF000. Returns it unchanged if
// Unicode has no such character.
int32_t decode_symbol_font(int32_t code);

}  // namespace driftless
