// The checksums of a pristine model, against which a witness verifies its own computation.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "embedding/cells/cell_model.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// The checksum of a vector is its dot product with fixed random multipliers, modulo 2^64. It is linear, so
// the checksum of a text's projected sum must equal the weighted sum of its rows' checksums (Freivalds,
// 1977). One comparison verifies every row read, its weight, the projection and the arithmetic.
struct ModelChecksums {
  explicit ModelChecksums(const ModelParameters& pristine);

  std::array<uint64_t, kDimensionCount> multipliers;
  std::vector<uint64_t> rows;  // Of each weighted and projected row.
  CellChecksums cells;
  uint64_t settings;
};

// Covers the tokenizer, the frequency weights, the term model and the output scale.
uint64_t compute_settings_checksum(const ModelParameters& parameters);

// The components of vector must be integers.
template <typename Element>
uint64_t compute_linear_checksum(const AlignedRow<Element>& vector,
                                 const std::array<uint64_t, kDimensionCount>& multipliers) {
  uint64_t checksum = 0;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    checksum += static_cast<uint64_t>(static_cast<int64_t>(vector[dimension])) * multipliers[dimension];
  }
  return checksum;
}

}  // namespace driftless
