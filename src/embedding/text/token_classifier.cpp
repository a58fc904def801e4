#include "embedding/text/token_classifier.h"

namespace driftless {

void TokenClassifier::classify_tokens(const Vocabulary& vocabulary, std::span<const Token> tokens,
                                      uint32_t* rows) {
  find_content_words(vocabulary, tokens, rows);
  find_pairs();
}

// The loops store each element and then advance their output by a condition, because a branch on it would be
// mispredicted every few tokens.
void TokenClassifier::find_content_words(const Vocabulary& vocabulary, std::span<const Token> tokens,
                                         uint32_t* rows) {
  static_assert(Token::kStartsPhrase >= kMaxPairDistance);
  uint64_t* locations = grow_buffer(word_locations_, tokens.size());
  uint64_t* stem_keys = grow_buffer(word_stem_keys_, tokens.size());
  uint32_t* unknown_tokens = grow_buffer(unknown_tokens_, tokens.size());
  const uint32_t stop_word_count = vocabulary.get_stop_word_count();
  size_t word_count = 0;
  size_t unknown_count = 0;
  uint64_t position = 0;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const uint32_t row = rows[index];
    const uint32_t flags = tokens[index].flags;
    stem_keys[word_count] = tokens[index].stem_key;
    position += 1 + (flags & Token::kStartsPhrase);
    locations[word_count] = position << 32 | index;
    word_count += row >= stop_word_count;
    unknown_tokens[unknown_count] = index;
    unknown_count += row >= Vocabulary::kNoRow;
    if ((flags & Token::kCompound) == 0) [[likely]] {
      continue;
    }
    if (row == Vocabulary::kNoRow) {  // Its parts form the pairs instead.
      --word_count;
      --position;
      continue;
    }
    while (index + 1 < tokens.size() && (tokens[index + 1].flags & Token::kPart) != 0) {
      rows[++index] = Vocabulary::kNoRow;
    }
  }
  unknown_count_ = unknown_count;
  word_count_ = vocabulary.has_content_terms() ? word_count : 0;
}

void TokenClassifier::find_pairs() {
  WordPair* pair = grow_buffer(pairs_, word_count_);
  for (size_t index = 1; index < word_count_; ++index) {
    const uint64_t first = word_locations_[index - 1];
    const uint64_t last = word_locations_[index];
    *pair = {compute_pair_key(word_stem_keys_[index - 1], word_stem_keys_[index]),
             static_cast<uint32_t>(first), static_cast<uint32_t>(last)};
    pair += (last - first) >> 32 <= kMaxPairDistance;
  }
  pair_count_ = pair - pairs_.data();
}

}  // namespace driftless
