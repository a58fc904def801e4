// The values of a form are drawn after its text.
#pragma once

#include <span>
#include <vector>

#include "ingest/pdf/word_boxes.h"

namespace driftless {

// Returns for each word the index of the word to follow. That is its own, unless it is a value in a blank of
// an earlier row.
std::vector<size_t> find_form_value_anchors(std::span<const WordBox> words);

}  // namespace driftless
