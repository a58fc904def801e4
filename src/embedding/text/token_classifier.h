// Finds the word pairs of a text, and its tokens outside the vocabulary.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "embedding/text/token.h"
#include "embedding/text/vocabulary.h"

namespace driftless {

// In tokens, so a word pair skips at most two stop words.
inline constexpr uint32_t kMaxPairDistance = 3;

// Word pairs are unordered, and consist of stems.
inline uint64_t compute_pair_key(uint64_t first_stem_key, uint64_t last_stem_key) {
  return first_stem_key + last_stem_key;
}

struct WordPair {
  uint64_t key;
  uint32_t first_token;  // An index into the tokens.
  uint32_t last_token;
};

// Reuses its buffers, so the results are valid until the next call of classify_tokens.
class TokenClassifier {
 public:
  // rows holds the result of Vocabulary::find_row for each token. Sets it to kNoRow for parts of known
  // compounds.
  void classify_tokens(const Vocabulary& vocabulary, std::span<const Token> tokens, uint32_t* rows);

  std::span<const uint32_t> get_unknown_tokens() const { return {unknown_tokens_.data(), unknown_count_}; }
  // Also those outside the vocabulary. None unless Vocabulary::has_content_terms().
  std::span<const WordPair> get_pairs() const { return {pairs_.data(), pair_count_}; }

 private:
  void find_content_words(const Vocabulary& vocabulary, std::span<const Token> tokens, uint32_t* rows);
  void find_pairs(std::span<const Token> tokens);

  // Per content word, which is a token that can be in a pair. A location holds the token's index in its high
  // half, and in its low half a position that skips more than kMaxPairDistance between phrases.
  std::vector<uint64_t> word_locations_;
  size_t word_count_ = 0;
  std::vector<uint32_t> unknown_tokens_;
  size_t unknown_count_ = 0;
  std::vector<WordPair> pairs_;
  size_t pair_count_ = 0;
};

}  // namespace driftless
