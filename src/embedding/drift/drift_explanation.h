// Names the cause of a drift from an embedder's outputs on the anchors.
#pragma once

#include <string>

#include "embedding/embedder.h"

namespace driftless {

// Compares drifted with a pristine instance of its bundle, by their vectors and the rows that they read.
// Returns a JSON object of under 2 KB, which docs/embedding.md describes, or an empty string if all anchors
// are equal.
std::string explain_drift(const Embedder& drifted);

}  // namespace driftless
