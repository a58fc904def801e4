#include "index/layout/row_sketch.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace driftless {
namespace {

using Products = std::array<Lanes<int32_t>, kAxisCount + 1>;

// Covers the float32 error of a norm of up to kPackedAxisCount differences.
constexpr float kRelativeError = 1e-4F;
constexpr float kAbsoluteError = 1e-2F;

// The packed coordinates of kLaneCount rows.
struct PackedLanes {
  void pack_stage(const ClusterAxes& axes, const Products& products, size_t stage);

  std::array<Lanes<uint32_t>, kPackedAxisCount / (2 * kGroupSize)> groups{};
  Lanes<float> squared_errors{};  // Of all stages so far.
  Lanes<float> squared_levels{};  // Of the latest stage, without its shift.
};

void PackedLanes::pack_stage(const ClusterAxes& axes, const Products& products, size_t stage) {
  constexpr float kMiddleValue = kMaxPackedValue / 2.0F;
  squared_levels = {};
  for (size_t index = get_first_packed_axis(stage); index < get_first_packed_axis(stage + 1); ++index) {
    const size_t axis = kFineAxisCount + index;
    const Lanes<int32_t> axis_products = products[axis];
    const int32_t center_product = axes.center_products[axis];
    const float scale = axes.scales[axis];
    const float step = std::ldexp(axes.multipliers[index], axes.level_shifts[stage]);
    const float inverse_step = 1 / step;
    const auto shift = static_cast<uint32_t>(index % kGroupSize * 8 + index / kGroupSize % 2 * 4);
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const float coordinate = static_cast<float>(axis_products[lane] - center_product) * scale;
      const int32_t value = std::clamp(
          static_cast<int32_t>(coordinate * inverse_step + (kMiddleValue + 0.5F)), 0, kMaxPackedValue);
      const float level = static_cast<float>(value) - kMiddleValue;
      const float error = coordinate - level * step;
      groups[index / (2 * kGroupSize)][lane] |= static_cast<uint32_t>(value) << shift;
      squared_errors[lane] += error * error;
      squared_levels[lane] += level * level;
    }
  }
}

float compute_upper_norm(float squared_norm) {
  return std::sqrt(squared_norm) * (1 + kRelativeError) + kAbsoluteError;
}

// Returns a row's trailer, from the one that it would have as a query. The norm saturates.
int32_t make_trailer(int32_t query_trailer, int32_t squared_norm, int32_t error_byte) {
  auto bytes = std::bit_cast<std::array<uint8_t, kGroupSize>>(query_trailer ^ kBiasBits);
  const int32_t half_norm = std::min(squared_norm / 2, UINT8_MAX * kNormBase);
  bytes[kPackingErrorByte] = std::min(error_byte, UINT8_MAX);
  bytes[kHighNormByte] = half_norm / kNormBase;
  bytes[kLowNormByte] = half_norm % kNormBase;
  return std::bit_cast<int32_t>(bytes);
}

}  // namespace

std::array<RowSketch, kLaneCount> make_row_sketches(std::span<const Code> codes, const ClusterAxes& axes,
                                                    const Kernels& kernels, ClusterSketches& cluster) {
  const QueryPanel panel = make_panel(codes);
  SketchPanel sketches;
  PrefetchStream stream;
  kernels.compute_sketches(axes, {&panel, 1}, &sketches, stream);
  std::array<RowSketch, kLaneCount> rows{};
  for (size_t lane = 0; lane < codes.size(); ++lane) {
    for (size_t group = 0; group < kFineGroupCount; ++group) {
      std::memcpy(&rows[lane].fine_bytes[group * kGroupSize], &sketches.fine_groups[group][lane], kGroupSize);
      rows[lane].stored_groups[group] = sketches.fine_groups[group][lane] ^ kBiasBits;
    }
    rows[lane].squared_norm = sketches.squared_norms[0][lane] / kNormStep;
    cluster.max_errors[0] = std::max(cluster.max_errors[0], sketches.errors[0][lane]);
  }

  Products products;
  kernels.multiply_rows(axes.directions, panel, products.data());
  PackedLanes packed;
  for (size_t stage = 1; stage < kStageCount; ++stage) {
    packed.pack_stage(axes, products, stage);
    const size_t trailer_index = get_stored_group_count(stage) - 1;
    for (size_t lane = 0; lane < codes.size(); ++lane) {
      int32_t* groups = &rows[lane].stored_groups[get_first_stored_group(stage)];
      for (size_t group = 0; group < trailer_index; ++group) {
        groups[group] = static_cast<int32_t>(
            packed.groups[get_first_packed_axis(stage) / (2 * kGroupSize) + group][lane]);
      }
      const int32_t error_byte =
          static_cast<int32_t>(2 * compute_upper_norm(packed.squared_errors[lane])) + 1;
      groups[trailer_index] =
          make_trailer(sketches.trailers[stage][lane], sketches.squared_norms[stage][lane], error_byte);
      cluster.max_errors[stage] = std::max(
          cluster.max_errors[stage], error_byte > UINT8_MAX ? kUnboundedError : sketches.errors[stage][lane]);
      cluster.max_level_norms[stage] =
          std::max(cluster.max_level_norms[stage], compute_upper_norm(packed.squared_levels[lane]) *
                                                       static_cast<float>(1 << axes.level_shifts[stage]));
    }
  }
  return rows;
}

}  // namespace driftless
