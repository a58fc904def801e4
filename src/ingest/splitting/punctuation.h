// What letter case and punctuation say about a position in valid UTF-8 text.
#pragma once

#include <initializer_list>
#include <string_view>

namespace driftless {

using Words = std::initializer_list<std::string_view>;

bool starts_with_any(std::string_view text, Words prefixes);
bool ends_with_any(std::string_view text, Words suffixes);

bool starts_with_lowercase(std::string_view text);
bool ends_with_lowercase_word(std::string_view text);
// True if text has an uppercase letter, and no lowercase one.
bool is_uppercase(std::string_view text);

// True for "ARTICLE 5. The fees are fixed."
bool is_first_sentence_uppercase(std::string_view text);

// Returns the length of the mark at offset that can end a sentence or a part of one, or else 0.
size_t measure_punctuation(std::string_view text, size_t offset);

// Returns the length of the quotes, brackets and emphasis marks with which text starts, and which close
// what precedes it.
size_t measure_closing_marks(std::string_view text);

enum class Ending {
  kOpen,       // In the middle of a sentence.
  kContinued,  // A comma, colon or hyphen, which announces more.
  kItem,       // A semicolon, as after an item of a list.
  kSentence,
};

// Classifies the end of text, disregarding closing marks. The point of an abbreviation ends no sentence,
// and a phrase barrier does.
Ending classify_ending(std::string_view text);

// Whether a cut at offset, which is inside text, keeps each letter with its marks, and closing marks with
// what they close.
bool is_character_boundary(std::string_view text, size_t offset);

}  // namespace driftless
