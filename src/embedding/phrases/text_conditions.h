// The conditions `contains` and `excludes`. They split a text into words by the tokenizer's first stage, but
// with a built-in character table, so that their meaning is the same under every model.
#pragma once

#include <boost/json/fwd.hpp>
#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "embedding/phrases/phrase_characters.h"

namespace driftless {

inline constexpr size_t kMaxPhraseCount = 64;  // In each of the two lists.
inline constexpr size_t kMaxPhraseBytes = 4096;
// A shorter search could end before a node has reported that it needs too many texts.
inline constexpr std::chrono::milliseconds kMinTextSearchTimeout{10};

// Returns the words of text without case and accents, with one space before, between and after them. Each
// character of a script without spaces is a word, with its marks. The result is valid until this thread's
// next call.
std::string_view normalize_words(std::string_view text);

// The phrases are results of normalize_words().
struct TextConditions {
  std::vector<std::string> required_phrases;
  std::vector<std::string> excluded_phrases;

  bool matches_text(std::string_view text) const;
};

inline bool is_text_condition_field(std::string_view field) {
  return field == "contains" || field == "excludes";
}

// Adds the phrases of such a field of a request. value is null, a string or a list of strings.
[[nodiscard]] Status parse_text_condition(std::string_view field, const boost::json::value& value,
                                          TextConditions& conditions);

// Between processes, the conditions travel in front of the filter's JSON text, one line for each phrase: "+"
// or "-", and then the phrase. The result cannot be combined with a further filter.
std::string attach_text_conditions(const TextConditions& conditions, std::string filter);

inline bool has_text_conditions(std::string_view filter) {
  return filter.starts_with('+') || filter.starts_with('-');
}

// Removes the conditions from the front of filter, which leaves its JSON text.
TextConditions detach_text_conditions(std::string_view& filter);

}  // namespace driftless
