// The implementations of the embedding arithmetic, and their output.
#pragma once

#include <array>
#include <vector>

#include "common/types.h"

namespace driftless {

// The float64 output before rounding. Its length is 1 unless the embedder's scale has drifted.
using EmbeddingVector = std::array<double, kDimensionCount>;

// The instruction set of the arithmetic. All give the same codes.
enum class EmbeddingKernel { kPortable, kAvx2, kAvx512 };

// Returns the kernels that this processor can run, with the fastest last.
std::vector<EmbeddingKernel> list_embedding_kernels();

inline EmbeddingKernel get_fastest_embedding_kernel() {
  static const EmbeddingKernel kernel = list_embedding_kernels().back();
  return kernel;
}

}  // namespace driftless
