// The fields of a model bundle, and their stored format.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "embedding/model/bundle_limits.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// What re-ranking knows about the fitted passages. The defaults apply to unfitted models and to format 1.
struct TermStatistics {
  static constexpr uint32_t kInverseFrequencyScale = 1024;

  // Per vocabulary row, the inverse document frequency of the pair or of the word's stem, times the scale.
  std::vector<uint16_t> inverse_frequencies;
  uint32_t unknown_inverse_frequency = 8 * kInverseFrequencyScale;
  uint32_t mean_token_count = 100;
};

struct ModelContents {
  uint32_t format_version = kLatestModelFormat;
  uint64_t seed = 0;
  uint64_t fitted_passage_count = 0;  // Zero for an unfitted model.
  ModelParameters parameters;
  TermStatistics statistics;
  std::vector<std::string> anchor_texts;
  std::vector<Code> anchor_codes;
  std::vector<uint64_t>
      anchor_digests;          // Of the passage vectors. Before format 3, they follow from the codes.
  uint64_t sentinel_hash = 0;  // Pipeline::hash_exact_vector of anchor 0.
};

// contents.format_version must be at least 2. Format 1 is only read.
std::string serialize_model_contents(const ModelContents& contents);
[[nodiscard]] Result<ModelContents> parse_model_contents(std::string_view bytes);

}  // namespace driftless
