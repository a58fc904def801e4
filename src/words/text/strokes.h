// Treats the stroke of a Latin letter, as in "ł" and "ø", like an accent. Unicode decomposes no such letter.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace driftless {

// Returns the ASCII letter for a lowercase letter with a stroke, and otherwise code_point.
int32_t remove_stroke(int32_t code_point);

// The same for each character of a token. Invalid bytes stay.
std::string remove_strokes(std::string_view token);

}  // namespace driftless
