// Reduces rotated pages and right-to-left scripts to upright text that runs from left to right.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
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

// In right-to-left text, "10 Windows" and "Windows 10" are drawn alike, and the former function gives the
// first. Returns line with the second order, or nothing if no number precedes such a run.
std::optional<std::string> move_numbers_behind_opposite_runs(std::string_view line, bool is_page_mirrored);

// mirror_right_to_left_page() reverses the two letters of the Arabic ligature of lam and alef. Undoes that
// where Arabic cannot have the result. Returns the letters that it has moved.
std::string reorder_lam_alef_ligatures(std::string& line);

// What the Arabic words of a page show after mirror_right_to_left_page().
struct ArabicFont {
  float letter_width = 0;  // The mean, as a fraction of the text's height. 0 if no word needs it.
  bool has_reversed_ligatures = false;
  bool is_persian = false;
};
ArabicFont measure_arabic_font(std::span<const WordBox> words);

// Both are equal unless the word is ambiguous.
struct NegationReadings {
  std::string_view likely_text;
  std::string_view other_text;
};
// With its ligature reversed, the negation "لا" equals the word "ال" of names, but it is narrower. Any other
// word has its own text as both readings, which then refer to word.
NegationReadings find_negation_readings(const WordBox& word, const ArabicFont& font);

// Returns each word of line that may have such a ligature after its first letter, with the last one
// reordered.
std::vector<std::string> list_lam_alef_spellings(std::string_view line);

}  // namespace driftless
