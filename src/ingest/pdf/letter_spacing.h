// Decides which of Poppler's words are parts of one word. Poppler ends a word at a space, and also where the
// font or the baseline changes, or letters are set apart.
#pragma once

#include <span>
#include <vector>

#include "ingest/pdf/word_boxes.h"

namespace driftless {

// For each word of a line, whether it continues the previous one.
using WordJoins = std::vector<bool>;

struct LineReadings {
  WordJoins likely_joins;
  // Expanded letters and a list of letters are drawn alike. Empty if the line has neither.
  WordJoins other_joins;
};

// words ascend by their left edges, and height is that of most of their text.
LineReadings find_word_joins(std::span<const WordBox> words, float height);

// Returns the gap that a quarter of the gaps wider than min_gap do not exceed, or 0 if there are too few to
// tell.
float measure_space_width(std::span<const WordBox> words, float min_gap);

// As a fraction of the text's height.
inline constexpr float kMaxLetterGap = 0.08F;

}  // namespace driftless
