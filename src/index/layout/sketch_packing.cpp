#include "index/layout/sketch_packing.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>

namespace driftless {
namespace {

constexpr size_t kFirstPackedByte = kFirstPackedGroup * kGroupSize;
constexpr size_t kPackedByteCount = kPackedGroupCount * kGroupSize;
constexpr int kMaxLevel = 15;
// At this step the levels span all byte values, so that every row's error fits its byte.
constexpr int kMaxStep = 255 / kMaxLevel;
constexpr double kStepInDeviations = 0.39;

using Steps = std::array<int, kPackedGroupCount>;

// Returns the biased byte of level 0, which centers the levels on zero.
int get_offset(int step) {
  return kCodeBias - (kMaxLevel * step + 1) / 2;
}

Steps choose_steps(std::span<const SketchBytes> sketches) {
  std::array<int64_t, kPackedByteCount> squares{};
  for (const SketchBytes& sketch : sketches) {
    for (size_t byte = 0; byte < kPackedByteCount; ++byte) {
      squares[byte] += sketch[kFirstPackedByte + byte] * sketch[kFirstPackedByte + byte];
    }
  }
  Steps steps;
  for (size_t group = 0; group < kPackedGroupCount; ++group) {
    const double variance =
        static_cast<double>(squares[group * kGroupSize + 1]) / static_cast<double>(sketches.size());
    steps[group] =
        std::clamp(static_cast<int>(std::lround(kStepInDeviations * std::sqrt(variance))), 1, kMaxStep);
  }
  return steps;
}

// Returns nothing if the error of a row is too large for its byte.
std::optional<std::vector<StoredGroups>> pack_rows(std::span<const SketchBytes> sketches,
                                                   const Steps& steps) {
  // The nearest level of each biased byte.
  std::array<std::array<uint8_t, 256>, kPackedGroupCount> levels;
  for (size_t group = 0; group < kPackedGroupCount; ++group) {
    for (int value = 0; value < 256; ++value) {
      levels[group][value] =
          std::clamp((value - get_offset(steps[group]) + steps[group] / 2) / steps[group], 0, kMaxLevel);
    }
  }
  std::vector<StoredGroups> rows;
  rows.reserve(sketches.size());
  for (const SketchBytes& sketch : sketches) {
    std::array<uint8_t, sizeof(StoredGroups)> stored{};
    const auto add_bias_to_byte = [](int8_t byte) { return static_cast<uint8_t>(byte + kCodeBias); };
    std::transform(sketch.begin(), sketch.begin() + kFirstPackedByte, stored.begin(), add_bias_to_byte);
    std::transform(sketch.end() - kGroupSize, sketch.end(), stored.end() - kGroupSize, add_bias_to_byte);
    int squared_error = 0;
    for (size_t byte = 0; byte < kPackedByteCount; ++byte) {
      const size_t group = byte / kGroupSize;
      const int value = add_bias_to_byte(sketch[kFirstPackedByte + byte]);
      const int level = levels[group][value];
      const int error = level * steps[group] + get_offset(steps[group]) - value;
      squared_error += error * error;
      stored[kFirstPackedByte + group / 2 * kGroupSize + byte % kGroupSize] |= level << (group % 2 * 4);
    }
    const double error_byte = std::ceil(2 * std::sqrt(squared_error));
    if (error_byte > UINT8_MAX) {
      return std::nullopt;
    }
    stored[stored.size() - (kSketchBytes - kPackingErrorByte)] = static_cast<uint8_t>(error_byte);
    rows.push_back(std::bit_cast<StoredGroups>(stored));
  }
  return rows;
}

}  // namespace

PackedSketches pack_sketches(std::span<const SketchBytes> sketches) {
  Steps steps = choose_steps(sketches);
  std::optional<std::vector<StoredGroups>> rows;
  while (!(rows = pack_rows(sketches, steps))) {
    std::ranges::transform(steps, steps.begin(), [](int step) { return std::min(step + 1, kMaxStep); });
  }
  PackedSketches packed{.rows = std::move(*rows)};
  std::ranges::transform(steps, packed.packings.begin(), [](int step) {
    return GroupPacking{step * 0x00010001U, get_offset(step) * 0x01010101U};
  });
  return packed;
}

}  // namespace driftless
