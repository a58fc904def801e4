// The fields of a model bundle, and their stored format.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "embedding/model_parameters.h"

namespace driftless {

inline constexpr uint32_t kBundleFormatVersion = 1;

struct ModelContents {
  uint64_t seed = 0;
  uint64_t fitted_passage_count = 0;  // Zero for an unfitted model.
  ModelParameters parameters;
  std::vector<std::string> anchor_texts;
  std::vector<Code> anchor_codes;
  uint64_t sentinel_hash = 0;  // Pipeline::hash_exact_vector of anchor 0.
};

std::string serialize_model_contents(const ModelContents& contents);
[[nodiscard]] Result<ModelContents> parse_model_contents(std::string_view bytes);

}  // namespace driftless
