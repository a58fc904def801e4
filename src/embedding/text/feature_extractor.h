// Turns the tokens of a text into rows of the weight table.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "embedding/text/tokenizer.h"

namespace driftless {

inline constexpr uint32_t kMaxOccurrenceCount = 32;
// In tokens, so a word pair skips at most two stop words.
inline constexpr uint32_t kMaxPairDistance = 3;

// Word pairs are unordered, and consist of stems.
inline uint64_t compute_pair_key(uint64_t first_stem_key, uint64_t last_stem_key) {
  return first_stem_key + last_stem_key;
}

// first_token and last_token are indexes into TextAnalysis::tokens.
struct WordPair {
  uint64_t key;
  uint32_t first_token;
  uint32_t last_token;
};

struct TextAnalysis {
  std::span<const Token> tokens;
  std::span<const WordPair> pairs;  // Also those outside the vocabulary.
  std::span<const uint32_t>
      stemmed_tokens;  // The indexes of the tokens that also read the row of their stem.
  // Starts with one row for each element of the three above, in that order. Vocabulary::kNoRow stands for an
  // unknown pair or a part of a known compound. A text without tokens has the hashed row of its bytes.
  std::span<const uint32_t> rows;
};

struct Feature {
  uint32_t row;
  uint32_t occurrence_count;  // From 1 to kMaxOccurrenceCount.

  auto operator<=>(const Feature&) const = default;
};

// Reuses its buffers, so each result is valid until the next call of the same method.
class FeatureExtractor {
 public:
  TextAnalysis analyze_text(const TokenizerSettings& settings, std::string_view text,
                            EmbeddingKernel kernel = get_fastest_embedding_kernel());

  // The three stages of analyze_text. Each prefetches what the next one reads, so that a caller can hide the
  // cache misses behind other work. settings and text must stay valid until the last.
  void look_up_tokens(const TokenizerSettings& settings, std::string_view text, EmbeddingKernel kernel);
  // Until this call, the rows of the previous analysis are valid.
  void look_up_pairs();
  TextAnalysis finish_analysis();

  // Returns the distinct rows other than Vocabulary::kNoRow, in the order of their first occurrences.
  std::span<const Feature> count_occurrences(std::span<const uint32_t> rows);

  std::string_view get_spelling(const Token& token) const { return tokenizer_.get_spelling(token); }

 private:
  // A token that is no stop word. Positions skip ahead between phrases.
  struct ContentWord {
    uint32_t index;
    uint32_t position;
  };

  // Sets unknown_token_count_, and removes the rows of the parts of known compounds.
  std::span<const ContentWord> find_content_words();
  std::span<const WordPair> find_pairs(std::span<const ContentWord> words);

  const TokenizerSettings* settings_ = nullptr;
  std::string_view text_;
  EmbeddingKernel kernel_{};
  TextAnalysis analysis_;
  size_t unknown_token_count_ = 0;

  Tokenizer tokenizer_;
  std::vector<uint32_t> slot_indexes_;
  std::vector<uint32_t> rows_;
  std::vector<ContentWord> content_words_;
  std::vector<WordPair> pairs_;
  std::vector<uint32_t> unknown_tokens_;
  std::vector<uint8_t> occurrence_counts_ =
      std::vector<uint8_t>(kMaxRowCount + 1);  // By row. Zero between calls.
  std::vector<Feature> features_;
};

// Returns the features of text. The result is valid until the calling thread's next call.
std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text,
                                          EmbeddingKernel kernel = get_fastest_embedding_kernel());

}  // namespace driftless
