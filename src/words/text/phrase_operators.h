// Recognizes the operators of legal research systems in a phrase, where they would count as punctuation or as
// words.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace driftless {

// True for a letter, a mark or a number.
bool is_word_character(int32_t code_point);

// Returns the first space-delimited part of phrase that has a wildcard ("root!", "root*", "wom?n"), or is a
// proximity connector ("/5", "/s", "w/5", "+p", "word~2"). If phrase has a lowercase letter, "AND", "OR" and
// "NOT" count too.
std::optional<std::string_view> find_phrase_operator(std::string_view phrase);

// Returns the offset of the first "!" or "*" that ends a word, or npos.
size_t find_truncation_mark(std::string_view phrase);

}  // namespace driftless
