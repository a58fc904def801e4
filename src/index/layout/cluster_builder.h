// Turns the rows that were assigned to one centroid into a Cluster.
#pragma once

#include <span>

#include "index/layout/layout.h"

namespace driftless {

// The part of a SketchStorage that belongs to one cluster.
struct ClusterSlot {
  SketchStorage* storage = nullptr;
  size_t cluster_index = 0;
  size_t first_tile = 0;
};

// Copies the codes of members, which refer to segments.
std::vector<Code> gather_codes(std::span<const LayoutEntry> members, std::span<const SegmentView> segments);

// members must not be empty, and slot must have room for get_tile_count(members.size()) tiles.
Cluster build_cluster(std::span<const LayoutEntry> members, std::span<const SegmentView> segments,
                      const ClusterSlot& slot, const Kernels& kernels);

}  // namespace driftless
