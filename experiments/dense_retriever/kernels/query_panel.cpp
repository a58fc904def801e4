#include "index/dense/kernels/query_panel.h"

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
    std::memcpy(&groups[group][lane], &code[group * kGroupSize], kGroupSize);
  }
  squared_norms[lane] = compute_squared_norm(code);
  offsets[lane] = squared_norms[lane] + 2 * kCodeBias * std::accumulate(code.begin(), code.end(), 0);
}

QueryPanel make_panel(std::span<const Code> codes) {
  QueryPanel panel;
  for (size_t lane = 0; lane < std::min(kLaneCount, codes.size()); ++lane) {
    panel.set_query(lane, codes[lane]);
  }
  return panel;
}

}  // namespace driftless
