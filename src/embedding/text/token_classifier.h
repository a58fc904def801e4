// Finds the word pairs of a text, and its tokens outside the vocabulary.
#pragma once

#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "embedding/text/token.h"
#include "embedding/text/vocabulary.h"

namespace driftless {

// In tokens, so a word pair skips at most two stop words.
inline constexpr uint32_t kMaxPairDistance = 3;

// Word pairs are unordered, and consist of stems. Key is uint64_t or a vector of it.
template <typename Key>
[[gnu::always_inline]] constexpr Key compute_pair_key(Key first_stem_key,
                                                      std::type_identity_t<Key> last_stem_key) {
  return first_stem_key + last_stem_key;
}

// Two indexes into the tokens.
struct WordPair {
  uint32_t first_token;
  uint32_t last_token;
};

// Reuses its buffers, so the results are valid until the next call of classify_tokens.
class TokenClassifier {
 public:
  // rows holds the result of Vocabulary::find_row for each token, and kMaxLaneCount more elements. Sets it to
  // kNoRow for parts of known compounds.
  void classify_tokens(const Vocabulary& vocabulary, const TokenColumns& tokens, uint32_t* rows,
                       EmbeddingKernel kernel);

  // Both are indexes into the tokens.
  std::span<const uint64_t> get_unknown_tokens() const { return {unknown_tokens_.data(), unknown_count_}; }
  std::span<const uint32_t> get_parts_of_known_compounds() const { return known_compound_parts_; }
  // Also those outside the vocabulary. None unless Vocabulary::has_content_terms().
  std::span<const WordPair> get_pairs() const { return {pairs_.data(), pair_count_}; }
  std::span<const uint64_t> get_pair_keys() const { return {pair_keys_.data(), pair_count_}; }

 private:
  void list_known_compound_parts(const TokenColumns& tokens, const uint32_t* rows);
  template <size_t Bytes>
  void find_words(uint32_t stop_word_count, const TokenColumns& tokens, const uint32_t* rows);
  template <size_t Bytes>
  void find_pairs();

  // Per word, which is a token that counts toward the distance of a pair, after kMaxPairDistance zeros. A
  // label holds the token's index in its low half, and kContentBit and kPhraseBit.
  std::vector<uint64_t> word_labels_;
  std::vector<uint64_t> word_stem_keys_;
  size_t word_count_ = 0;
  std::vector<uint64_t> unknown_tokens_;
  size_t unknown_count_ = 0;
  std::vector<uint32_t> known_compound_parts_;
  std::vector<WordPair> pairs_;
  std::vector<uint64_t> pair_keys_;
  size_t pair_count_ = 0;
};

}  // namespace driftless
