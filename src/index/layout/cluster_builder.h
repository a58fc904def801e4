// Turns the rows that were assigned to one centroid into a Cluster.
#pragma once

#include <span>

#include "index/layout/layout.h"

namespace driftless {

// Where one cluster is stored.
struct ClusterSlot {
  SketchStorage* storage = nullptr;
  size_t cluster_index = 0;
};

// Copies the codes of members, which refer to segments.
std::vector<Code> gather_codes(std::span<const LayoutEntry> members, std::span<const SegmentView> segments);

// members must not be empty, and the slot's storage must have room for get_tile_count(members.size()) tiles.
Cluster build_cluster(std::span<const LayoutEntry> members, std::span<const SegmentView> segments,
                      const ClusterSlot& slot, const Kernels& kernels);

}  // namespace driftless
