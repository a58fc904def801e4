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

// first_token and last_token are indexes into TextAnalysis::tokens, modulo 2^16.
struct WordPair {
  uint64_t key;
  uint16_t first_token;
  uint16_t last_token;
};

// The token indexes are equal unless the row is that of a word pair.
struct RowOccurrence {
  uint32_t row;
  uint16_t first_token;
  uint16_t last_token;
};

struct TextAnalysis {
  std::span<const Token> tokens;
  std::span<const WordPair> pairs;  // Also those outside the vocabulary.
  std::span<const RowOccurrence> occurrences;
};

struct Feature {
  uint32_t row;
  uint32_t occurrence_count;  // From 1 to kMaxOccurrenceCount.

  auto operator<=>(const Feature&) const = default;
};

// Reuses its buffers, so each result is valid until the next call of the same method.
class FeatureExtractor {
 public:
  // A text without tokens has one occurrence, the hashed row of its bytes.
  TextAnalysis analyze_text(const TokenizerSettings& settings, std::string_view text);

  // Returns the distinct rows, in the order of their first occurrences.
  std::span<const Feature> count_occurrences(std::span<const RowOccurrence> occurrences);

  std::string_view get_spelling(const Token& token) const { return tokenizer_.get_spelling(token); }

 private:
  Tokenizer tokenizer_;
  std::vector<WordPair> pairs_;
  std::vector<uint32_t> unknown_tokens_;
  std::vector<RowOccurrence> occurrences_;
  std::vector<uint8_t> occurrence_counts_ = std::vector<uint8_t>(kMaxRowCount);  // All zero between calls.
  std::vector<Feature> features_;
};

// Returns the features of text. The result is valid until the calling thread's next call.
std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text);

}  // namespace driftless
