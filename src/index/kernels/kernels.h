// The inner loops of the scan, and their data formats. Every instruction set gives identical results.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/types.h"
#include "index/instruction_set.h"

namespace driftless {

inline constexpr size_t kLaneCount = 16;
// The integer dot product instructions sum this many adjacent components per lane.
inline constexpr size_t kGroupSize = 4;
inline constexpr size_t kGroupCount = kDimensionCount / kGroupSize;
inline constexpr int32_t kCodeBias = 128;

// A code with kCodeBias added to each component: one operand of those instructions has to be unsigned.
struct alignas(64) BiasedCode {
  std::array<uint8_t, kDimensionCount> components;
};

BiasedCode add_bias(const Code& code);
Code remove_bias(const BiasedCode& code);
int32_t compute_squared_norm(const Code& code);

// Up to kLaneCount queries, one per vector lane. Components must lie in [-127, 127].
struct alignas(64) QueryPanel {
  QueryPanel() { max_distances.fill(-1); }
  void set_query(size_t lane, const Code& code);

  std::array<std::array<int8_t, kLaneCount * kGroupSize>, kGroupCount> groups{};
  // distance = offsets[lane] + squared norm of the row - 2 * (biased row . query)
  std::array<int32_t, kLaneCount> offsets{};
  std::array<int32_t, kLaneCount> squared_norms{};
  // Negative for an unused lane.
  std::array<int32_t, kLaneCount> max_distances;
};

struct RowRange {
  const BiasedCode* codes = nullptr;
  const int32_t* squared_norms = nullptr;
  size_t row_count = 0;
};

struct RowMatch {
  uint32_t row = 0;    // Index in the RowRange.
  uint32_t query = 0;  // Panel index * kLaneCount + lane.
  int32_t distance = 0;

  auto operator<=>(const RowMatch&) const = default;
};

struct Kernels {
  // Appends every pair of a row and a query that is within the query's max_distance, in any order.
  void (*scan_rows)(const RowRange& rows, std::span<const QueryPanel> panels, std::vector<RowMatch>& matches);
};

const Kernels& get_kernels(InstructionSet instruction_set);

extern const Kernels kPortableKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

}  // namespace driftless
