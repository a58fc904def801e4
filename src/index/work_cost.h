// The unit in which searches are charged for their work.
#pragma once

#include <chrono>

namespace driftless {

// Estimated processor time. It is computed from counts of operations, so that a search is not charged for the
// preemption of its thread, and is treated alike on every processor.
using WorkCost = std::chrono::nanoseconds;

}  // namespace driftless
