// The running sum of codes, from which their mean follows.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>

#include "common/types.h"

namespace driftless {

class CodeSum {
 public:
  void add_code(const Code& code) {
    std::ranges::transform(components_, code, components_.begin(), std::plus());
    ++count_;
  }

  bool empty() const { return count_ == 0; }

  // Requires !empty().
  Code compute_mean() const {
    Code mean;
    std::ranges::transform(components_, mean.begin(), [this](int32_t component) {
      return static_cast<int8_t>(std::lrint(component / static_cast<double>(count_)));
    });
    return mean;
  }

 private:
  std::array<int32_t, kDimensionCount> components_{};
  int32_t count_ = 0;
};

}  // namespace driftless
