// The anchor texts in an explanation of a drift. They can hold words of the fitted passages, so they are
// added for each reader and never stored.
#pragma once

#include <string>

#include "embedding/model/model_bundle.h"

namespace driftless {

// Gives each example of an explain_drift result the start of its anchor's text in bundle, or an empty text if
// bundle is null. Returns the explanation byte for byte if that changes nothing.
std::string replace_example_texts(const std::string& explanation, const ModelBundle* bundle);

}  // namespace driftless
