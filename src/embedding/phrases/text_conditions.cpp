#include "embedding/phrases/text_conditions.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/json.h"
#include "embedding/phrases/letter_symbols.h"
#include "embedding/phrases/phrase_operators.h"
#include "embedding/phrases/phrase_text.h"
#include "embedding/phrases/text_columns.h"

namespace driftless {

std::string_view normalize_words(std::string_view text) {
  thread_local PhraseText words;
  words.assign(text);
  return words.get_words();
}

bool TextConditions::matches_text(std::string_view text) const {
  // A phrase may be in any reading of the text.
  absl::InlinedVector<std::string_view, kMaxPhraseCount> missing_phrases(required_phrases.begin(),
                                                                         required_phrases.end());
  bool is_excluded = false;
  const auto match_words = [&](std::string_view reading) {
    thread_local PhraseText words;
    words.assign(reading);
    const auto has_phrase = [](std::string_view phrase) { return words.has_phrase(phrase); };
    missing_phrases.erase(std::ranges::remove_if(missing_phrases, has_phrase).begin(), missing_phrases.end());
    is_excluded = is_excluded || std::ranges::any_of(excluded_phrases, has_phrase);
  };
  const auto match_reading = [&](std::string_view reading) {
    match_words(reading);
    // A phrase may ignore a symbol such as "№", or spell its letters.
    if (const std::optional<std::string> masked_text = mask_letter_symbols(reading)) {
      match_words(*masked_text);
    }
  };
  match_reading(text);
  std::ranges::for_each(list_column_paragraphs(remove_margins(text)), match_reading);
  return missing_phrases.empty() && !is_excluded;
}

Status parse_text_condition(std::string_view field, const boost::json::value& value,
                            TextConditions& conditions) {
  if (value.is_null()) {
    return {};
  }
  if (view_elements(value).size() > kMaxPhraseCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} phrases: the limit is {}", field,
                      view_elements(value).size(), kMaxPhraseCount);
  }
  const CharacterTable& characters = get_phrase_characters();
  for (const boost::json::value& phrase : view_elements(value)) {
    if (!phrase.is_string()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has {}: expected a list of strings", field,
                        abbreviate_json(phrase));
    }
    if (phrase.get_string().size() > kMaxPhraseBytes) {
      return make_error(ErrorCode::kInvalidArgument, "{} has a phrase of {} bytes: the limit is {}", field,
                        phrase.get_string().size(), kMaxPhraseBytes);
    }
    if (const std::optional<std::string_view> part = find_phrase_operator(phrase.get_string())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has the phrase {} with an operator in {}: a phrase is plain words. To match the "
                        "words as they are, omit the symbol, or write AND, OR and NOT in lowercase",
                        field, abbreviate_json(phrase), abbreviate_json(boost::json::value(*part)));
    }
    const std::string_view words = normalize_words(phrase.get_string());
    if (is_blank(words)) {
      DRIFTLESS_RETURN_IF_ERROR(verify_phrase_characters(characters));
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has the phrase {}: expected at least one word, because punctuation is ignored",
                        field, abbreviate_json(phrase));
    }
    (field == "contains" ? conditions.required_phrases : conditions.excluded_phrases).emplace_back(words);
  }
  return verify_phrase_characters(characters);
}

std::string attach_text_conditions(const TextConditions& conditions, std::string filter) {
  std::string lines;
  for (const std::string& phrase : conditions.required_phrases) {
    lines += fmt::format("+{}\n", phrase);
  }
  for (const std::string& phrase : conditions.excluded_phrases) {
    lines += fmt::format("-{}\n", phrase);
  }
  filter.insert(0, lines);
  return filter;
}

TextConditions detach_text_conditions(std::string_view& filter) {
  TextConditions conditions;
  while (has_text_conditions(filter)) {
    const std::string_view line = filter.substr(0, filter.find('\n'));
    (line.front() == '+' ? conditions.required_phrases : conditions.excluded_phrases)
        .emplace_back(line.substr(1));
    filter.remove_prefix(std::min(line.size() + 1, filter.size()));
  }
  return conditions;
}

}  // namespace driftless
