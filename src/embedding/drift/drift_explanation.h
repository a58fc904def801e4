// Names the cause of a drift from an embedder's outputs on the anchors.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "embedding/embedder.h"

namespace driftless {

// Compares drifted with a pristine instance of its bundle, by their vectors and the rows that they read.
// Returns a JSON object of under 2 KB, which docs/embedding.md describes, or an empty string if all anchors
// are equal. Calls pace between work units, where the caller may pause.
std::string explain_drift(const Embedder& drifted, absl::FunctionRef<void()> pace);

}  // namespace driftless
