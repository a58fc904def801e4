// Turns text into vectors. docs/internals/model-specification.md specifies the algorithm.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "embedding/kernels/embedding_kernel.h"
#include "embedding/model/model_bundle.h"

namespace driftless {

struct ModelParameters;

// Both give the same codes on a healthy machine.
enum class Precision {
  kFast,   // float32, recomputed in float64 if a component is within the tolerance of a rounding boundary.
  kExact,  // float64.
};

// One embedder instance. Immutable, and so thread-safe; cheap to copy. Instances share the bundle's weight
// table until a fault (embedder_fault.h) gives one its own copy. Every text has a code, also if it is blank
// or invalid UTF-8. Batches are faster than single texts.
class Embedder {
 public:
  // A pristine instance, with its tolerance calibrated from its measured float32 error (under 1 ms).
  explicit Embedder(ModelBundlePointer bundle, EmbeddingKernel kernel = get_fastest_embedding_kernel());

  // An instance that claims to implement bundle, but computes with parameters.
  Embedder(ModelBundlePointer bundle, ModelParameters parameters, EmbeddingKernel kernel);

  std::vector<EncodedVector> embed_passages(std::span<const std::string_view> texts,
                                            Precision precision = Precision::kFast) const;
  // Returns the distance from query to each vector of embed_passages(texts), without building the vectors.
  std::vector<uint32_t> compute_distances(std::span<const std::string_view> texts,
                                          const CellQuery& query) const;
  // The witness path. Computes in float64, and verifies the settings, the projection, the sentinel, and every
  // table row, term and cell that it reads against the bundle. Fails with kDrifted.
  [[nodiscard]] Result<std::vector<EncodedVector>> embed_verified(std::span<const std::string_view> texts,
                                                                  TextRole role) const;

  // The codes, from which format 3 derives its vectors. codes.size() must equal texts.size().
  Code embed_text(std::string_view text, Precision precision = Precision::kFast) const;
  void embed_batch(std::span<const std::string_view> texts, std::span<Code> codes,
                   Precision precision = Precision::kFast) const;

  // Returns kDrifted if the sentinel's unrounded float64 output differs from the bundle's. About 2 us.
  [[nodiscard]] Status check_sentinel() const;

  // Returns the codes of all anchors. Compare them with ModelBundle::get_anchor_codes().
  std::vector<Code> embed_anchors(Precision precision = Precision::kFast) const;

  EmbeddingVector compute_vector(std::string_view text) const;

  const ModelBundlePointer& get_bundle() const { return bundle_; }
  const ModelParameters& get_parameters() const { return *parameters_; }
  EmbeddingKernel get_kernel() const { return kernel_; }
  // The largest float32 error of a unit vector's component that leaves the codes unchanged.
  double get_tolerance() const { return tolerance_; }

 private:
  ModelBundlePointer bundle_;
  std::shared_ptr<const ModelParameters> parameters_;
  EmbeddingKernel kernel_;
  double tolerance_;
};

}  // namespace driftless
