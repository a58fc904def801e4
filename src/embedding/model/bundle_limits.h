// The fixed sizes of a model bundle.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftless {

inline constexpr uint32_t kLatestModelFormat = 3;
inline constexpr size_t kAnchorCount = 10000;
inline constexpr size_t kMaxBundleBytes = size_t{32} << 20;

}  // namespace driftless
