// Turns the rows that were assigned to one centroid into a Cluster.
#pragma once

#include <span>

#include "index/dense/layout/dense_layout.h"

namespace driftless {

// Copies the codes of members, which refer to segments.
std::vector<Code> gather_codes(std::span<const LayoutEntry> members, std::span<const SegmentView> segments);

// members must not be empty, and storage must have room for get_tile_count(members.size()) tiles.
Cluster build_cluster(std::span<const LayoutEntry> members, std::span<const SegmentView> segments,
                      SketchStorage& storage, const Kernels& kernels);

}  // namespace driftless
