// The values of a form are drawn after its text.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "ingest/pdf/word_boxes.h"

namespace driftless {

// Both have one entry for each word.
struct FormValues {
  // The index of the word to follow. That is its own, unless it is a value in a blank of an earlier row.
  std::vector<size_t> anchors;
  // Whether it is a value at the start or end of a row, where a frame beside the paragraph looks the same.
  std::vector<bool> may_be_frame;
};

FormValues find_form_values(std::span<const WordBox> words);

// Returns each sentence that a possible frame interrupts between two rows, without the words of such frames.
// words are in reading order.
std::vector<std::string> list_sentences_without_frames(std::span<const WordBox> words);

}  // namespace driftless
