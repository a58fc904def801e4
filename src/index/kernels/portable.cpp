// Kernels in plain C++, which the compiler vectorizes for the baseline instruction set.
#include "index/kernels/kernels.h"

namespace driftless {
namespace {

void scan_rows(const RowRange& rows, std::span<const QueryPanel> panels, std::vector<RowMatch>& matches) {
  for (uint32_t query = 0; query < panels.size() * kLaneCount; ++query) {
    const QueryPanel& panel = panels[query / kLaneCount];
    const size_t lane = query % kLaneCount;
    if (panel.max_distances[lane] < 0) {
      continue;
    }
    std::array<int16_t, kDimensionCount> components;
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      components[dimension] =
          int16_t{panel.groups[dimension / kGroupSize][lane * kGroupSize + dimension % kGroupSize]};
    }
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      int32_t product = 0;
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        product += int16_t{rows.codes[row].components[dimension]} * components[dimension];
      }
      const int32_t distance = panel.offsets[lane] + rows.squared_norms[row] - 2 * product;
      if (distance <= panel.max_distances[lane]) {
        matches.push_back({row, query, distance});
      }
    }
  }
}

}  // namespace

const Kernels kPortableKernels = {scan_rows};

}  // namespace driftless
