// Vectorized arithmetic on rows.
#pragma once

#include <immintrin.h>

#include <algorithm>
#include <span>

#include "embedding/kernel_dispatch.h"
#include "embedding/model_parameters.h"

namespace driftless {

struct SeparateMultiplyAdd {
  template <typename Vector, typename Real>
  static void add_product(const Vector& values, Real factor, Vector& sums) {
    sums += values * factor;
  }
};

// Fuses the two operations with AVX-512, so inexact results depend on the kernel.
struct FastestMultiplyAdd : SeparateMultiplyAdd {
  using SeparateMultiplyAdd::add_product;
  [[gnu::target("avx512f")]] static void add_product(const __m512& values, float factor, __m512& sums) {
    sums = _mm512_fmadd_ps(values, _mm512_set1_ps(factor), sums);
  }
  [[gnu::target("avx512f")]] static void add_product(const __m512d& values, double factor, __m512d& sums) {
    sums = _mm512_fmadd_pd(values, _mm512_set1_pd(factor), sums);
  }
};

// Sets outputs[output] to the sum of get_coefficient(output, input) * matrix[input], for OutputCount outputs.
// Adds the products in the order of the inputs, whatever RegisterBytes and OutputCount are.
template <size_t RegisterBytes, size_t OutputCount, typename Real, typename MultiplyAdd = SeparateMultiplyAdd,
          typename Function>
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
        MultiplyAdd::add_product(entries[index % kVectorCount], get_coefficient(output, input),
                                 accumulators[output][index % kVectorCount]);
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
