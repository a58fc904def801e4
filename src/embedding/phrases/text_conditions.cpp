#include "embedding/phrases/text_conditions.h"

#include <algorithm>
#include <cstring>

#include "common/json.h"
#include "embedding/text/normalized_text.h"

namespace driftless {

const CharacterTable& get_phrase_characters() {
  static const CharacterTable characters = CharacterTable::build();
  return characters;
}

std::string_view normalize_words(std::string_view text) {
  // Most words fit in one copy of this fixed size, which is much faster than a copy of their own size.
  constexpr size_t kCopyBytes = 16;
  static_assert(kCopyBytes <= NormalizedText::kPaddingBytes);
  thread_local NormalizedText normalized;
  thread_local std::vector<char> words;

  normalized.assign(get_phrase_characters(), /*folds_ascii_case=*/true, text, get_fastest_embedding_kernel());
  const std::span<const uint32_t> boundaries = normalized.get_run_boundaries();
  char* const begin = grow_buffer(words, (boundaries.empty() ? 0 : boundaries.back()) + kCopyBytes);
  char* end = begin;
  *end++ = ' ';
  for (size_t index = 0; index < boundaries.size(); index += 2) {
    const char* word = normalized.get_bytes() + boundaries[index];
    const size_t size_bytes = boundaries[index + 1] - boundaries[index];
    for (size_t offset = 0; offset < size_bytes; offset += kCopyBytes) {
      std::memcpy(end + offset, word + offset, kCopyBytes);
    }
    end += size_bytes;
    *end++ = ' ';
  }
  return {begin, end};
}

bool TextConditions::matches_text(std::string_view text) const {
  const std::string_view words = normalize_words(text);
  // Unlike string_view::find, memmem takes linear time.
  const auto has_phrase = [&](const std::string& phrase) {
    return memmem(words.data(), words.size(), phrase.data(), phrase.size()) != nullptr;
  };
  return std::ranges::all_of(required_phrases, has_phrase) &&
         std::ranges::none_of(excluded_phrases, has_phrase);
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
  for (const boost::json::value& phrase : view_elements(value)) {
    if (!phrase.is_string()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has {}: expected a list of strings", field,
                        abbreviate_json(phrase));
    }
    if (phrase.get_string().size() > kMaxPhraseBytes) {
      return make_error(ErrorCode::kInvalidArgument, "{} has a phrase of {} bytes: the limit is {}", field,
                        phrase.get_string().size(), kMaxPhraseBytes);
    }
    const std::string_view words = normalize_words(phrase.get_string());
    if (is_blank(words)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has the phrase {}: expected at least one word, because punctuation is ignored",
                        field, abbreviate_json(phrase));
    }
    (field == "contains" ? conditions.required_phrases : conditions.excluded_phrases).emplace_back(words);
  }
  return {};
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
