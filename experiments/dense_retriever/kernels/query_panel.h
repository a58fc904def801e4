// The forms in which the kernels read codes.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "common/types.h"

namespace driftless {

inline constexpr size_t kLaneCount = 16;
// The integer dot product instructions sum this many adjacent components per lane.
inline constexpr size_t kGroupSize = 4;
inline constexpr size_t kGroupCount = kDimensionCount / kGroupSize;
inline constexpr int32_t kCodeBias = 128;
// kCodeBias in each byte. An exclusive or with it adds or removes the bias.
inline constexpr auto kBiasBits = static_cast<int32_t>(0x80808080);

template <typename Value>
struct alignas(64) Lanes : std::array<Value, kLaneCount> {};

// A code with kCodeBias added to each component: one operand of those instructions has to be unsigned.
struct alignas(64) BiasedCode {
  std::array<uint8_t, kDimensionCount> components;
};

BiasedCode add_bias(const Code& code);
Code remove_bias(const BiasedCode& code);
int32_t compute_squared_norm(const Code& code);

struct CodePair {
  const BiasedCode* row = nullptr;
  const BiasedCode* query = nullptr;
};

// Up to kLaneCount codes, one per vector lane.
struct QueryPanel {
  void set_query(size_t lane, const Code& code);

  std::array<Lanes<int32_t>, kGroupCount> groups{};  // Signed bytes.
  // distance = offsets[lane] + squared norm of the row - 2 * (biased row . query)
  Lanes<int32_t> offsets{};
  Lanes<int32_t> squared_norms{};
};

// Returns a panel of the first kLaneCount codes, or fewer.
QueryPanel make_panel(std::span<const Code> codes);

constexpr size_t get_panel_count(size_t query_count) {
  return (query_count + kLaneCount - 1) / kLaneCount;
}

// The max_distance of an unused lane, which no row matches.
inline constexpr int32_t kNoDistance = -1;

}  // namespace driftless
