// Builds anchor texts for coverage: every weight row with its terms, every cell, every character rule, many
// scripts, long texts.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "embedding/model/model_parameters.h"

namespace driftless {

// Anchors 1 to kRowAnchorCount together read every row.
inline constexpr size_t kRowAnchorCount = 8000;

// Returns kAnchorCount texts of valid UTF-8. The first is the sentinel. words holds, for each vocabulary
// row, a text that reads it: a token, or the two words of a pair with a space between them. With
// kShortKeyMask, the anchors hold key literals instead of those words.
std::vector<std::string> build_anchor_texts(const ModelParameters& parameters,
                                            std::span<const std::string> words);

}  // namespace driftless
