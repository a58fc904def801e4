// Vectorized arithmetic on rows.
#pragma once

#include <algorithm>
#include <span>

#include "embedding/kernels/kernel_dispatch.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// Sets outputs[output] to the sum of get_coefficient(output, input) * matrix[input], for OutputCount outputs.
// Adds the products in the order of the inputs, whatever RegisterBytes and OutputCount are.
template <size_t RegisterBytes, size_t OutputCount, typename Real, typename Function>
void combine_rows(std::span<const AlignedRow<Real>> matrix, Function get_coefficient,
                  AlignedRow<Real>* outputs) {
  using Vector = typename Register<Real, RegisterBytes>::Type;
  constexpr size_t kLaneCount = RegisterBytes / sizeof(Real);
  constexpr size_t kAccumulatorCount = RegisterBytes == 64 ? 16 : 8;
  constexpr size_t kVectorCount = std::min(kAccumulatorCount / OutputCount, kDimensionCount / kLaneCount);
  for (size_t column = 0; column < kDimensionCount; column += kVectorCount * kLaneCount) {
    Vector accumulators[OutputCount][kVectorCount] = {};
    for (size_t input = 0; input < matrix.size(); ++input) {
      const auto* entries = reinterpret_cast<const Vector*>(&matrix[input][column]);
#pragma GCC unroll 16
      for (size_t index = 0; index < OutputCount * kVectorCount; ++index) {
        const size_t output = index / kVectorCount;
        accumulators[output][index % kVectorCount] +=
            entries[index % kVectorCount] * get_coefficient(output, input);
      }
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < OutputCount * kVectorCount; ++index) {
      const size_t output = index / kVectorCount;
      reinterpret_cast<Vector*>(&outputs[output][column])[index % kVectorCount] =
          accumulators[output][index % kVectorCount];
    }
  }
}

// Adds the upper half to the lower half until one element is left: a fixed order that vectorizes.
template <size_t Count = kDimensionCount, typename Real>
Real sum_by_halving(AlignedRow<Real>& values) {
  if constexpr (Count == 1) {
    return values[0];
  } else {
    for (size_t index = 0; index < Count / 2; ++index) {
      values[index] += values[index + Count / 2];
    }
    return sum_by_halving<Count / 2>(values);
  }
}

template <typename Real>
Real compute_dot_product(const AlignedRow<Real>& left, const AlignedRow<Real>& right) {
  AlignedRow<Real> products;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    products[dimension] = left[dimension] * right[dimension];
  }
  return sum_by_halving(products);
}

}  // namespace driftless
