// The input limits that docs/api.md states.
#pragma once

#include <cstddef>
#include <cstdint>

namespace driftless {

inline constexpr size_t kMaxIdBytes = 512;
inline constexpr size_t kMaxTextBytes = size_t{64} << 10;
inline constexpr size_t kMaxQueryBytes = size_t{64} << 10;
inline constexpr size_t kMaxMetadataBytes = size_t{16} << 10;
inline constexpr size_t kMaxFilterValueCount = 10000;
inline constexpr size_t kMaxFilterConditionCount = 64;
inline constexpr size_t kMaxDocumentBytes = size_t{16} << 20;
inline constexpr uint32_t kMaxCollapsedHitCount =
    65536;  // Over all pages of a search that collapses by field.
inline constexpr size_t kMaxResultCount = 1000;
// With collapse, the most distinct texts that a scan result can have at one distance.
inline constexpr size_t kMaxTiedTextCount = 65536;
// Holds the longest query or passage with every byte escaped, and a large filter.
inline constexpr size_t kMaxJsonBodyBytes = size_t{2} << 20;
// For bulk writes and model bundles.
inline constexpr size_t kMaxRequestBodyBytes = size_t{64} << 20;

}  // namespace driftless
