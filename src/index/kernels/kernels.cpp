#include "index/kernels/kernels.h"

#include <cstring>
#include <numeric>

namespace driftless {

BiasedCode add_bias(const Code& code) {
  BiasedCode biased;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    biased.components[dimension] = static_cast<uint8_t>(code[dimension] + kCodeBias);
  }
  return biased;
}

Code remove_bias(const BiasedCode& code) {
  Code unbiased;
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    unbiased[dimension] = static_cast<int8_t>(code.components[dimension] - kCodeBias);
  }
  return unbiased;
}

int32_t compute_squared_norm(const Code& code) {
  return std::inner_product(code.begin(), code.end(), code.begin(), 0);
}

void QueryPanel::set_query(size_t lane, const Code& code) {
  for (size_t group = 0; group < kGroupCount; ++group) {
    std::memcpy(&groups[group][lane * kGroupSize], &code[group * kGroupSize], kGroupSize);
  }
  squared_norms[lane] = compute_squared_norm(code);
  offsets[lane] = squared_norms[lane] + 2 * kCodeBias * std::accumulate(code.begin(), code.end(), 0);
}

const Kernels& get_kernels([[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512Vnni) {
    return kAvx512Kernels;
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return kAvx2Kernels;
  }
#endif
  return kPortableKernels;
}

}  // namespace driftless
