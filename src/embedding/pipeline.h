// The arithmetic from features to codes, for float32 and float64 on every kernel.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>

#include "embedding/kernels/embedding_kernel.h"
#include "embedding/model/model_checksums.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// Called for each text in order, before its code is known.
using FeatureVisitor = absl::FunctionRef<void(const TextFeatures&)>;
inline void ignore_features(const TextFeatures& /*text*/) {}

// A view of parameters, which must outlive it.
class Pipeline {
 public:
  Pipeline(const ModelParameters& parameters, EmbeddingKernel kernel)
      : parameters_(parameters), kernel_(kernel) {}

  // Normalizes in float32. Returns how many texts had a component within tolerance of a rounding boundary,
  // and were therefore recomputed in float64.
  size_t embed_fast(std::span<const std::string_view> texts, std::span<Code> codes, double tolerance,
                    FeatureVisitor visit_features = ignore_features) const;

  // Normalizes in float64. With checksums, returns false if the checksum of any text differs.
  bool embed_exact(std::span<const std::string_view> texts, std::span<Code> codes,
                   const ModelChecksums* checksums = nullptr,
                   FeatureVisitor visit_features = ignore_features) const;

  // Returns the float64 output before rounding.
  EmbeddingVector compute_vector(std::string_view text) const;

  // Returns the largest difference between the float32 and the float64 value of a component.
  double measure_float32_error(std::string_view text) const;

  // Returns the hash of the bits of compute_vector(text).
  uint64_t hash_exact_vector(std::string_view text) const;

 private:
  AlignedRow<double> compute_projected_sum(std::string_view text) const;

  const ModelParameters& parameters_;
  EmbeddingKernel kernel_;
};

}  // namespace driftless
