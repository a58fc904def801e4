// The rules that join runs of word characters: numbers, initials, letter-spaced words and compounds.
// Every pointer is into the bytes of a NormalizedText, whose padding ends each scan.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// A letter-spaced word has at least this many letters.
inline constexpr size_t kMinSpacedLetterCount = 4;
// The whitespace after a hyphen at the end of a line, with the indentation of the next line.
inline constexpr size_t kMaxLineBreakBytes = 48;

inline bool is_ascii_digit(char byte) {
  return static_cast<unsigned char>(byte - '0') < 10;
}

// Appends to output the word that starts at begin, and returns its end: "1,000.00" gives "1000",
// "10.2" gives "10.2", "l.l.c" gives "llc", and "t e r m" gives "term".
const char* read_word(const char* begin, std::string& output);

// Returns the start of the next part if the word that ends at end continues as a compound, or else nullptr:
// "non-compete", "termi- nation", "1/2/2020", "10.2(b)(ii)", "2.1term".
const char* find_next_part(const char* end);

// Returns the first max_length code points of word, or all of a word that ends with a digit.
std::string_view truncate_word(std::string_view word, size_t max_length);

// Removes one or two final digits after three or more bytes without a digit: "fees12" gives "fees".
std::string_view remove_footnote_number(std::string_view word);

}  // namespace driftless
