// Recognizes the operators of legal research systems in a phrase, where they would count as punctuation or as
// words.
#pragma once

#include <optional>
#include <string_view>

namespace driftless {

// Returns the first space-delimited part of phrase that has a wildcard ("root!", "root*", "wom?n"), or is a
// proximity connector ("/5", "/s", "w/5", "+p", "word~2"). If phrase has a lowercase letter, "AND", "OR" and
// "NOT" count too.
std::optional<std::string_view> find_phrase_operator(std::string_view phrase);

}  // namespace driftless
