// Converts a cluster's sketches to their stored form, in which most of the last stage has four bits.
#pragma once

#include <span>
#include <vector>

#include "index/kernels/sketch.h"

namespace driftless {

using SketchBytes = std::array<int8_t, kSketchBytes>;
// One row's lane of each vector of its block, in the order of the stages.
using StoredGroups = std::array<int32_t, kFirstPackedGroup + get_stored_group_count(kLastStage)>;

struct PackedSketches {
  std::array<GroupPacking, kPackedGroupCount> packings;
  std::vector<StoredGroups> rows;
};

PackedSketches pack_sketches(std::span<const SketchBytes> sketches);

}  // namespace driftless
