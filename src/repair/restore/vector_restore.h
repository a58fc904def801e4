// Gives pending versions their vectors: at start-up, in a repair and in an upgrade alike.
#pragma once

#include "repair/restore/vector_copy.h"
#include "repair/scrub/source_comparison.h"
#include "replica/vectors/space_vectors.h"

namespace driftless {

// Restores a few ranges of pending versions from the disk, another replica or their texts. Returns false if
// none can be restored now. Several threads may call it at once.
bool run_restore_step(SpaceVectors& vectors, SourceComparison& comparison, DonorTable& donors);

}  // namespace driftless
