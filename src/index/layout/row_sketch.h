// Makes the stored form of rows' sketches, which kernels/sketch.h describes.
#pragma once

#include <span>

#include "index/kernels/kernels.h"

namespace driftless {

struct RowSketch {
  std::array<int8_t, kFineGroupCount * kGroupSize> fine_bytes;
  uint16_t squared_norm;  // An element of BlockNorms.
  // The row's lane of each vector of its block, in the order of the stages.
  std::array<int32_t, get_first_stored_group(kStageCount)> stored_groups;
};

// Sketches up to kLaneCount codes, and raises the maximums of cluster to cover them.
std::array<RowSketch, kLaneCount> make_row_sketches(std::span<const Code> codes, const ClusterAxes& axes,
                                                    const Kernels& kernels, ClusterSketches& cluster);

}  // namespace driftless
