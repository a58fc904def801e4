// Builds anchor texts for coverage: every weight row, every character rule, many scripts, long texts.
#pragma once

#include <string>
#include <vector>

#include "embedding/model_parameters.h"

namespace driftless {

// Anchors 1 to kRowAnchorCount hold only short lowercase ASCII words, and together read every row once.
// No tokenizer or normalization rule affects them.
inline constexpr size_t kRowsPerAnchor = 8;
inline constexpr size_t kRowAnchorCount = kRowCount / kRowsPerAnchor;

// Returns kAnchorCount texts of valid UTF-8. The first is the sentinel.
std::vector<std::string> build_anchor_texts(const ModelParameters& parameters);

}  // namespace driftless
