// Fits the axes of a cluster's sketches.
#pragma once

#include <span>

#include "index/dense/kernels/kernels.h"

namespace driftless {

// Returns the principal axes of codes about the origin, so that the first is near their mean. How well they
// fit affects only speed: the scales make the bounds hold for any directions. codes must not be empty.
ClusterAxes fit_cluster_axes(std::span<const Code> codes, const Kernels& kernels);

}  // namespace driftless
