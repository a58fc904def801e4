// Everything that an embedder instance computes with.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/types.h"
#include "embedding/model/huge_page_allocator.h"
#include "embedding/text/feature_extractor.h"

namespace driftless {

class CellModel;
class TermModel;

template <typename Element>
struct alignas(64) AlignedRow : std::array<Element, kDimensionCount> {};

// These limits keep every sum of the pipeline below 2^53, so that float64 computes it exactly in any order.
inline constexpr uint32_t kMaxRowWeight = 1023;
inline constexpr uint32_t kMaxFrequencyWeight = 32;

// Element n - 1 weighs a feature that occurs n times in a text.
using FrequencyWeights = std::array<uint8_t, kMaxOccurrenceCount>;

// The vector of a feature is its row times its weight.
struct WeightTable {
  using Rows = std::vector<AlignedRow<int8_t>, HugePageAllocator<AlignedRow<int8_t>>>;

  explicit WeightTable(size_t row_count) : rows(row_count), weights(row_count) {}

  Rows rows;
  std::vector<uint16_t> weights;
};

// Indexed by [input dimension][output dimension].
using ProjectionMatrix = std::array<AlignedRow<int8_t>, kDimensionCount>;

class Projection {
 public:
  // The entries of two successive inputs, by output.
  using InputPair = AlignedRow<std::array<int16_t, 2>>;

  explicit Projection(const ProjectionMatrix& matrix);

  const ProjectionMatrix& get_matrix() const { return matrix_; }
  const InputPair& get_input_pair(size_t pair_index) const { return input_pairs_[pair_index]; }

 private:
  ProjectionMatrix matrix_;
  std::array<InputPair, kDimensionCount / 2> input_pairs_;
};

// A copy shares the large parts. They are replaced, never modified.
struct ModelParameters {
  TokenizerSettings tokenizer;
  FrequencyWeights frequency_weights{};
  std::shared_ptr<const WeightTable> table;
  std::shared_ptr<const Projection> projection;
  // Both are null before format 3.
  std::shared_ptr<const CellModel> cells;
  std::shared_ptr<const TermModel> terms;
  // Only faults change the fields below, and bundles do not store them.
  double output_scale = 1;
  std::vector<float> jitter;  // Empty, or 2 * kDimensionCount offsets for the float32 path's output.
};

// Of new models.
inline constexpr uint32_t kHashedRowCount = 16384;

// Returns the tokenizer settings and frequency weights of new models, without a vocabulary, a table or a
// projection.
ModelParameters create_initial_parameters(uint32_t format_version = 2);

// Returns pseudorandom components in [-127, 127].
AlignedRow<int8_t> create_seeded_row(uint64_t seed, size_t row_index);

// Returns the table of an unfitted model: seeded rows, with low weights for the stop words.
std::shared_ptr<const WeightTable> create_seeded_table(const Vocabulary& vocabulary, uint64_t seed);

}  // namespace driftless
