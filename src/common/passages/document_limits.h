// The limit that writes and updates of a document share.
#pragma once

#include <cstddef>

namespace driftless {

// A node applies a document at once, with a copy of its ID and metadata for each passage.
inline constexpr size_t kMaxRepeatedBytes = size_t{128} << 20;

}  // namespace driftless
