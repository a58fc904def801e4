// Turns the tokens of a text into rows of the weight table.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "embedding/text/token_classifier.h"
#include "embedding/text/tokenizer.h"

namespace driftless {

inline constexpr uint32_t kMaxOccurrenceCount = 32;

struct TextAnalysis {
  TokenColumns tokens;
  std::span<const WordPair> pairs;  // Also those outside the vocabulary.
  // The indexes of the tokens that also read the row of their stem.
  std::span<const uint64_t> stemmed_tokens;
  // Starts with one row for each element of the three above, in that order. Vocabulary::kNoRow stands for an
  // unknown pair or a part of a known compound. A text without tokens has the hashed row of its bytes.
  // kMaxLaneCount elements of kNoRow follow.
  std::span<const uint32_t> rows;
  std::span<const uint32_t> known_compound_parts;  // Indexes into the tokens.

  uint64_t compute_key(const WordPair& pair) const {
    return compute_pair_key(tokens.stem_keys[pair.first_token], tokens.stem_keys[pair.last_token]);
  }
};

struct Feature {
  uint32_t row;
  uint32_t occurrence_count;  // From 1 to kMaxOccurrenceCount.

  auto operator<=>(const Feature&) const = default;
};

struct TextFeatures {
  TextAnalysis analysis;
  std::span<const Feature> features;  // kLoopPaddingCount features of row 0 follow.
  // The first features are the tokens' own rows. The rest are read only by word pairs and stems.
  size_t token_feature_count = 0;
};

// Reuses its buffers, so each result is valid until the next call of the same method.
class FeatureExtractor {
 public:
  TextAnalysis analyze_text(const TokenizerSettings& settings, std::string_view text,
                            EmbeddingKernel kernel = get_fastest_embedding_kernel());

  // The three stages of analyze_text. Each prefetches what the next one reads, so that a caller can hide the
  // cache misses behind other work. settings and text must stay valid until the last.
  void look_up_tokens(const TokenizerSettings& settings, std::string_view text, EmbeddingKernel kernel,
                      StageCallback on_tokenizer_stage);
  // Until this call, the rows of the previous analysis are valid.
  void look_up_pairs();
  TextAnalysis finish_analysis();

  // Returns the distinct rows other than Vocabulary::kNoRow, in the order of their first occurrences.
  std::span<const Feature> count_occurrences(std::span<const uint32_t> rows);
  TextFeatures count_occurrences(const TextAnalysis& analysis);

  std::string_view get_spelling(const Token& token) const { return tokenizer_.get_spelling(token); }

 private:
  const TokenizerSettings* settings_ = nullptr;
  std::string_view text_;
  EmbeddingKernel kernel_ = get_fastest_embedding_kernel();
  TokenColumns tokens_;

  Tokenizer tokenizer_;
  TokenClassifier classifier_;
  std::vector<uint32_t> slot_indexes_;
  std::vector<uint32_t> rows_;
  std::vector<uint8_t> occurrence_counts_ =
      std::vector<uint8_t>(kMaxRowCount + 1);  // By row. Zero between calls.
  std::vector<uint32_t> padded_rows_;
  std::vector<uint32_t> first_counts_;  // For each row of an analysis. Zero unless it is a first occurrence.
  std::vector<Feature> features_;
};

// The extractor that extract_features and the pipeline use on the calling thread.
FeatureExtractor& get_thread_feature_extractor();

// The result is valid until the calling thread extracts or embeds again.
std::span<const Feature> extract_features(const TokenizerSettings& settings, std::string_view text,
                                          EmbeddingKernel kernel = get_fastest_embedding_kernel());

}  // namespace driftless
