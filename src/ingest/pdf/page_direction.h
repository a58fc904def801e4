// Reduces rotated pages and right-to-left scripts to upright text that runs from left to right.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "ingest/pdf/word_boxes.h"

namespace driftless {

// Rotates the page if most of its text runs vertically. Removes and returns the texts that then still do,
// such as a legend along the edge, and the diagonal ones, such as a watermark.
std::vector<std::string> make_page_upright(PageWords& page);

// Puts the characters of each right-to-left word in reading order. If most words are such, also mirrors the
// page, and returns true.
bool mirror_right_to_left_page(PageWords& page);

// The words of a line ascend by their left edges. Puts each run of words that goes against the page's
// direction in reading order, and mirrors their boxes within the run.
void reorder_opposite_runs(std::span<WordBox> words, bool is_page_mirrored);

}  // namespace driftless
