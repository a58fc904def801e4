// The fixed sizes of a model bundle.
#pragma once

#include <cstddef>

namespace driftless {

inline constexpr size_t kAnchorCount = 10000;
inline constexpr size_t kMaxBundleBytes = size_t{32} << 20;

}  // namespace driftless
