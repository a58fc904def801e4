#include "embedding/text/token_classifier.h"

namespace driftless {

void TokenClassifier::classify_tokens(const Vocabulary& vocabulary, std::span<const Token> tokens,
                                      uint32_t* rows) {
  find_content_words(vocabulary, tokens, rows);
  find_pairs(tokens);
}

// The loops store each element and then advance their output by a condition, because a branch on it would be
// mispredicted every few tokens.
void TokenClassifier::find_content_words(const Vocabulary& vocabulary, std::span<const Token> tokens,
                                         uint32_t* rows) {
  constexpr uint64_t kTokenIndexUnit = uint64_t{1} << 32;
  static_assert(Token::kStartsPhrase >= kMaxPairDistance);
  uint64_t* locations = grow_buffer(word_locations_, tokens.size());
  uint32_t* unknown_tokens = grow_buffer(unknown_tokens_, tokens.size());
  const uint32_t stop_word_count = vocabulary.get_stop_word_count();
  size_t word_count = 0;
  size_t unknown_count = 0;
  uint64_t location = 0;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const uint32_t row = rows[index];
    const uint32_t flags = tokens[index].flags;
    location += flags & Token::kStartsPhrase;
    locations[word_count] = location;
    location += kTokenIndexUnit + 1;
    word_count += row >= stop_word_count;
    unknown_tokens[unknown_count] = index;
    unknown_count += row >= Vocabulary::kNoRow;
    if ((flags & Token::kCompound) == 0) [[likely]] {
      continue;
    }
    if (row == Vocabulary::kNoRow) {  // Its parts form the pairs instead.
      --word_count;
      --location;
      continue;
    }
    while (index + 1 < tokens.size() && (tokens[index + 1].flags & Token::kPart) != 0) {
      rows[++index] = Vocabulary::kNoRow;
      location += kTokenIndexUnit;
    }
  }
  unknown_count_ = unknown_count;
  word_count_ = vocabulary.has_content_terms() ? word_count : 0;
}

void TokenClassifier::find_pairs(std::span<const Token> tokens) {
  WordPair* pairs = grow_buffer(pairs_, word_count_);
  size_t pair_count = 0;
  uint64_t previous_stem_key = 0;
  uint32_t previous_index = 0;
  uint32_t position_limit = 0;
  for (const uint64_t location : std::span(word_locations_).first(word_count_)) {
    const auto index = static_cast<uint32_t>(location >> 32);
    const auto position = static_cast<uint32_t>(location);
    const uint64_t stem_key = tokens[index].stem_key;
    pairs[pair_count] = {compute_pair_key(previous_stem_key, stem_key), previous_index, index};
    pair_count += position < position_limit;
    previous_stem_key = stem_key;
    previous_index = index;
    position_limit = position + kMaxPairDistance + 1;
  }
  pair_count_ = pair_count;
}

}  // namespace driftless
