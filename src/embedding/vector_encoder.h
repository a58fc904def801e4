// Turns texts into the encoded vectors of a model's format.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "embedding/kernels/embedding_kernel.h"
#include "embedding/model/model_checksums.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

struct EncodingOptions {
  TextRole role = TextRole::kPassage;
  EmbeddingKernel kernel = get_fastest_embedding_kernel();
  // If set, codes are normalized as by Pipeline::embed_fast.
  std::optional<double> float32_tolerance;
  // If set, everything that is read is verified. Excludes float32_tolerance.
  const ModelChecksums* checksums = nullptr;
};

// Returns nothing if a checksum differs.
std::optional<std::vector<EncodedVector>> encode_texts(const ModelParameters& parameters,
                                                       std::span<const std::string_view> texts,
                                                       const EncodingOptions& options = {});

}  // namespace driftless
