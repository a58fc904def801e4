// The kernels that make sketches. See vectors.inc and sketch.h.

// Adding this leaves the nearest integer in the low bits of a float's mantissa.
constexpr float kRoundingOffset = 0x1.8p23F;
// Norms are never negative, so they are shifted to use all 8 bits.
constexpr float kResidualShift = 127;
constexpr float kLimitMargin = 1.0001F;

[[DRIFTLESS_KERNEL]] inline Floats clamp_to_bytes(Floats values) {
  return select_minimum(select_maximum(values, Floats{} - 127), Floats{} + 127);
}

// Returns the nearest signed bytes, in the lowest bits. Adds the square of each error, clamping included.
[[DRIFTLESS_KERNEL]] inline Ints round_to_bytes(Floats values, Floats& squared_errors) {
  const Floats shifted = clamp_to_bytes(values) + kRoundingOffset;
  const Floats errors = values - (shifted - kRoundingOffset);
  squared_errors += errors * errors;
  return Ints(shifted) & 0xFF;
}

// Sketches stage 0 of the batch's codes from part * kWidth on, one per lane.
[[DRIFTLESS_KERNEL]] inline void sketch_fine_part(const ClusterAxes& axes, const Lanes<int32_t>* products, size_t part,
                                                  SketchBatch& batch) {
  // Covers the float32 error of a sketch, relative to its norm. Most arises in the residual norm, where
  // kMinResidualShare (cluster_axes.cpp) keeps it below 1.2e-4.
  constexpr float kArithmeticError = 2e-4F;
  const size_t panel_part = part % kPartCount;
  const Ints center_distances = load(batch.panels[part / kPartCount].squared_norms, panel_part) -
                                2 * load(products[kFineAxisCount], panel_part) + axes.fine_center_products.back();
  Floats squared_residuals = __builtin_convertvector(center_distances, Floats) * (kSketchScale * kSketchScale);
  const Floats arithmetic_errors = compute_square_roots(squared_residuals) * kArithmeticError + 1e-3F;

  Floats squares = {};
  Floats squared_errors = {};
  Ints biased_products = {};
  Ints sums = {};
  Ints bytes = {};
#pragma GCC unroll 8
  for (size_t group = 0; group < kFineGroupCount; ++group) {
    bytes = Ints{};
#pragma GCC unroll 4
    for (size_t axis = group * kGroupSize; axis < std::min(kFineAxisCount, (group + 1) * kGroupSize); ++axis) {
      const Floats values =
          __builtin_convertvector(load(products[axis], panel_part) - axes.fine_center_products[axis], Floats) * axes.fine_scales[axis];
      squares += values * values;
      bytes |= round_to_bytes(clamp_to_bytes(axis == 0 ? values + axes.first_offset : values), squared_errors) << (axis % kGroupSize * 8);
    }
    store(bytes, batch.fine_groups[group], part);
    biased_products = add_products(biased_products, bytes ^ kBiasBits, bytes);
    sums = add_products(sums, Ints{} + 0x01010101, bytes);
  }
  squared_residuals -= squares;
  const Ints squared_norms = biased_products - kCodeBias * sums;
  const Floats radii = compute_square_roots(__builtin_convertvector(load(batch.max_distances, part), Floats)) * kSketchScale;
  store(squared_norms, batch.fine_squared_norms, part);
  store(sums, batch.fine_sums, part);
  store(squared_errors, batch.fine_squared_errors, part);
  store(arithmetic_errors, batch.arithmetic_errors, part);
  store(radii, batch.radii, part);
  store(squared_residuals, batch.squared_residuals, part);
  store(Floats{}, batch.packed_squared_norms, part);
  store(Floats{}, batch.product_errors, part);

  const Floats residuals = compute_square_roots(select_maximum(squared_residuals, Floats{}));
  const Ints residual_bits = round_to_bytes(clamp_to_bytes(residuals - kResidualShift), squared_errors) << 24;
  const Ints residual_bytes = residual_bits >> 24;
  store(bytes | residual_bits, batch.fine_groups.back(), part);
  const Floats widened = radii + compute_square_roots(squared_errors) + arithmetic_errors + axes.max_errors[0];
  // Sketch distances are integers, so rounding down loses nothing.
  const Ints limits = __builtin_convertvector(widened * widened * kLimitMargin, Ints);
  const Ints offsets = squared_norms + residual_bytes * residual_bytes + 2 * kCodeBias * (sums + residual_bytes);
  store((offsets - limits) >> 1, batch.min_scores, part);
  const Ints is_used = get_lane_numbers() + static_cast<int32_t>(part * kWidth) < static_cast<int32_t>(batch.size);
  store(is_used ? limits : Ints{} + kNoDistance, batch.max_box_distances, part);
}

[[DRIFTLESS_KERNEL]] void sketch_first_stage(const ClusterAxes& axes, SketchBatch& batch) {
  batch.sketched_queries = {};
  for (size_t panel = 0; panel < get_panel_count(batch.size); ++panel) {
    std::array<Lanes<int32_t>, kFineAxisCount + 1> products;
    multiply_rows(axes.fine_directions, batch.panels[panel], products.data());
    for (size_t part = panel * kPartCount; part < (panel + 1) * kPartCount; ++part) {
      sketch_fine_part(axes, products.data(), part, batch);
    }
  }
}

// The coordinates that kStage adds to the sketch of one code, one per lane.
template <size_t kStage>
struct Coordinates {
  static constexpr size_t kVectorCount = kStageAxisCounts[kStage] / kWidth;

  static const ClusterAxes::Panel& get_panel(const ClusterAxes& axes, size_t vector) {
    return axes.panels[get_first_packed_axis(kStage) / kLaneCount + vector / kPartCount];
  }
  [[DRIFTLESS_KERNEL]] static Floats load_multipliers(const ClusterAxes& axes, size_t vector) {
    return load(get_panel(axes, vector).multipliers, vector % kPartCount);
  }

  Floats vectors[kVectorCount];
};

// This many codes share each load of the axes.
constexpr size_t kProjectedCodeCount = 8;

// Projects the codes of the batch at kProjectedCodeCount indexes.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] void project_codes(const ClusterAxes& axes, const SketchBatch& batch, const uint32_t* indexes,
                                                       Coordinates<kStage>* coordinates) {
  const uint8_t* codes[kProjectedCodeCount];
  for (size_t code = 0; code < kProjectedCodeCount; ++code) {
    codes[code] = batch.codes[indexes[code]].components.data();
  }
  for (size_t vector = 0; vector < Coordinates<kStage>::kVectorCount; ++vector) {
    const ClusterAxes::Panel& panel = Coordinates<kStage>::get_panel(axes, vector);
    const size_t part = vector % kPartCount;
    Ints sums[kProjectedCodeCount] = {};
#pragma GCC unroll 2
    for (size_t group = 0; group < kGroupCount; ++group) {
      const Ints directions = load(panel.directions[group], part);
      prefetch(reinterpret_cast<const char*>(&panel.directions[group]) + sizeof(panel));
#pragma GCC unroll 8
      for (size_t code = 0; code < kProjectedCodeCount; ++code) {
        sums[code] = add_products(sums[code], broadcast(codes[code] + group * kGroupSize), directions);
      }
    }
#pragma GCC unroll 8
    for (size_t code = 0; code < kProjectedCodeCount; ++code) {
      coordinates[code].vectors[vector] =
          __builtin_convertvector(sums[code] - load(panel.center_products, part), Floats) * load(panel.scales, part);
    }
  }
}

template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void add_coordinates(const Coordinates<kStage>& coordinates, SketchBatch& batch, size_t index) {
  Floats squares = {};
  for (const Floats values : coordinates.vectors) {
    squares += values * values;
  }
  const float squared_norm = sum_lanes(squares);
  batch.squared_residuals[index] -= squared_norm;
  batch.packed_squared_norms[index] += squared_norm;
}

// A sketch up to the coordinates that have been added.
struct SketchSummary {
  int32_t residual_byte;
  int32_t squared_norm;
  float error;  // An upper bound of the norm of the rounding error.
};

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline SketchSummary summarize_sketch(const SketchBatch& batch, size_t index) {
  constexpr float kNormMargin = 0.99999F;
  const float residual = std::min(std::sqrt(std::max(batch.squared_residuals[index], 0.F)) - kResidualShift, 127.F);
  const float rounded = residual + kRoundingOffset - kRoundingOffset;
  const auto byte = static_cast<int32_t>(rounded);
  return {byte, batch.fine_squared_norms[index] + byte * byte + static_cast<int32_t>(batch.packed_squared_norms[index] * kNormMargin),
          std::sqrt(batch.fine_squared_errors[index] + (residual - rounded) * (residual - rounded)) + batch.arithmetic_errors[index]};
}

constexpr int32_t make_trailer(int32_t residual, int32_t packing_error, int32_t high_norm, int32_t low_norm) {
  return (residual & 0xFF) << (kResidualByte * 8) | (packing_error & 0xFF) << (kPackingErrorByte * 8) |
         (high_norm & 0xFF) << (kHighNormByte * 8) | low_norm << (kLowNormByte * 8);
}

template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void round_query(const ClusterAxes& axes, Coordinates<kStage> coordinates,
                                                                 SketchBatch& batch, size_t index) {
  constexpr int32_t kMaxShift = 12;
  Floats magnitudes = {};
  for (size_t vector = 0; vector < Coordinates<kStage>::kVectorCount; ++vector) {
    coordinates.vectors[vector] *= Coordinates<kStage>::load_multipliers(axes, vector);
    magnitudes = select_maximum(magnitudes, get_magnitudes(coordinates.vectors[vector]));
  }
  // The exponent field is 133 for a magnitude from 64 to 128.
  const int32_t shift = std::clamp(133 - (std::bit_cast<int32_t>(find_max_lane(magnitudes)) >> 23), 0, kMaxShift);
  PackedQuery& query = batch.packed_queries[kStage][index];
  Floats squared_errors = {};
  Ints byte_sums = {};
  for (size_t vector = 0; vector < Coordinates<kStage>::kVectorCount; ++vector) {
    const Ints bytes = round_to_bytes(coordinates.vectors[vector] * static_cast<float>(1 << shift), squared_errors);
    store_low_bytes(bytes, &query.groups[vector * kWidth / kGroupSize]);
    byte_sums += bytes << 24 >> 24;
  }
  query.shift = shift;
  query.level_bias = (1 << shift) - 1 - (kMaxPackedValue * sum_lanes(byte_sums) >> 1);
  batch.product_errors[index] +=
      (std::sqrt(sum_lanes(squared_errors)) + 1e-3F) / static_cast<float>(1 << shift) * axes.max_level_norms[kStage];
}

template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void set_query_limit(const ClusterAxes& axes, SketchBatch& batch, size_t index) {
  PackedQuery& query = batch.packed_queries[kStage][index];
  const SketchSummary sketch = summarize_sketch(batch, index);
  const auto norm_byte = static_cast<int32_t>(std::sqrt(batch.packed_squared_norms[index]) / kErrorScale + 1.001F);
  query.trailer = make_trailer(sketch.residual_byte, std::min(norm_byte, 127), -kNormBase, -1);
  const float widened = batch.radii[index] + (norm_byte > 127 ? kUnboundedError : sketch.error) + axes.max_errors[kStage];
  const auto limit = static_cast<int32_t>((widened * widened + 2 * batch.product_errors[index]) * kLimitMargin);
  const int32_t offset = sketch.squared_norm + 2 * kCodeBias * (batch.fine_sums[index] + sketch.residual_byte);
  query.min_score = ((offset - limit) >> 1) - kNormExcess;
  if constexpr (kStage == 1) {
    int32_t* fine_groups = &query.groups[kStageAxisCounts[1] / kGroupSize];
    for (size_t group = 0; group < kFineGroupCount; ++group) {
      // The last group loses the residual norm of stage 0.
      fine_groups[group] = batch.fine_groups[group][index] & (group + 1 < kFineGroupCount ? -1 : 0xFFFFFF);
    }
  }
}

// Sketches kStage for those of the queries that lack it. They must have the stages before it.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] void sketch_queries(const ClusterAxes& axes, const SketchBatch::Set& queries, SketchBatch& batch) {
  uint32_t indexes[kMaxBatchSize + kLaneCount];
  size_t count = 0;
  for (size_t first = 0; first < batch.size; first += kWidth) {
    const uint32_t missing = (queries[first / 32] & ~batch.sketched_queries[kStage][first / 32]) >> (first % 32);
    count += store_selected(get_lane_numbers() + static_cast<int32_t>(first), missing & make_lane_mask(kWidth), indexes + count);
  }
  std::ranges::transform(queries, batch.sketched_queries[kStage], batch.sketched_queries[kStage].begin(), std::bit_or());
  std::fill_n(indexes + count, kProjectedCodeCount, 0);
  // Separate short loops let the processor overlap the long dependency chains of several queries.
  Coordinates<kStage> coordinates[kMaxBatchSize];
  for (size_t first = 0; first < count; first += kProjectedCodeCount) {
    project_codes(axes, batch, indexes + first, coordinates + first);
  }
  for (size_t code = 0; code < count; ++code) {
    add_coordinates(coordinates[code], batch, indexes[code]);
    round_query(axes, coordinates[code], batch, indexes[code]);
  }
  for (size_t code = 0; code < count; ++code) {
    set_query_limit<kStage>(axes, batch, indexes[code]);
  }
}

// Covers the float32 error of a norm of up to kPackedAxisCount differences.
inline float compute_upper_norm(float squared_norm) {
  return std::sqrt(squared_norm) * (1 + 1e-4F) + 1e-2F;
}

// squared_packing_error is the row's |e|^2 over the stages so far.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void pack_row(ClusterAxes& axes, const Coordinates<kStage>& coordinates,
                                                              const SketchSummary& sketch, float& squared_packing_error, RowSketch& row) {
  // Clamping the largest coordinate slightly loses less than a greater step would.
  constexpr float kMaxStepCount = 8.4F;
  constexpr float kMiddleValue = kMaxPackedValue / 2.F;
  constexpr size_t kVectorCount = Coordinates<kStage>::kVectorCount;
  Floats targets[kVectorCount];
  Floats magnitudes = {};
  for (size_t vector = 0; vector < kVectorCount; ++vector) {
    targets[vector] = coordinates.vectors[vector] / Coordinates<kStage>::load_multipliers(axes, vector);
    magnitudes = select_maximum(magnitudes, get_magnitudes(targets[vector]));
  }
  const int32_t step = std::min(static_cast<int32_t>(find_max_lane(magnitudes) / kMaxStepCount) + 1, kMaxPackedValue);
  int32_t groups[kStageAxisCounts[kStage] / kGroupSize];
  Floats squared_errors = {};
  Floats squared_levels = {};
  for (size_t vector = 0; vector < kVectorCount; ++vector) {
    const Ints rounded = __builtin_convertvector(targets[vector] / static_cast<float>(step) + (kMiddleValue + 0.5F), Ints);
    const Ints values = select_minimum(select_maximum(rounded, Ints{}), Ints{} + kMaxPackedValue);
    const Floats levels = (__builtin_convertvector(values, Floats) - kMiddleValue) * static_cast<float>(step);
    const Floats errors = coordinates.vectors[vector] - levels * Coordinates<kStage>::load_multipliers(axes, vector);
    squared_errors += errors * errors;
    squared_levels += levels * levels;
    store_low_bytes(values, &groups[vector * kWidth / kGroupSize]);
  }
  int32_t* stored_group = &row.groups[get_first_stored_group(kStage)];
  for (size_t group = 0; group < std::size(groups); group += 2) {
    *stored_group++ = groups[group] | groups[group + 1] << 4;
  }

  squared_packing_error += sum_lanes(squared_errors);
  const int32_t error_byte = static_cast<int32_t>(kErrorScale * compute_upper_norm(squared_packing_error)) + 1;
  const int32_t half_norm = std::min(sketch.squared_norm / 2, UINT8_MAX * kNormBase);
  const int32_t norm = ((half_norm + kNormExcess - step) & ~kMaxPackedValue) + step;
  *stored_group = make_trailer(sketch.residual_byte + kCodeBias, std::min(error_byte, UINT8_MAX), norm / kNormBase, norm % kNormBase);
  axes.max_errors[kStage] = std::max(axes.max_errors[kStage], error_byte > UINT8_MAX ? kUnboundedError : sketch.error);
  axes.max_level_norms[kStage] = std::max(axes.max_level_norms[kStage], compute_upper_norm(sum_lanes(squared_levels)));
}

// Packs kStage and the later ones for up to kProjectedCodeCount rows.
template <size_t kStage>
[[DRIFTLESS_KERNEL]] void pack_rows(ClusterAxes& axes, SketchBatch& batch, size_t first_row, float* squared_packing_errors, RowSketch* rows) {
  uint32_t indexes[kProjectedCodeCount];
  std::iota(std::begin(indexes), std::end(indexes), first_row);
  Coordinates<kStage> coordinates[kProjectedCodeCount];
  project_codes(axes, batch, indexes, coordinates);
  for (size_t code = 0; code < std::min(kProjectedCodeCount, batch.size - first_row); ++code) {
    const size_t index = first_row + code;
    add_coordinates(coordinates[code], batch, index);
    pack_row(axes, coordinates[code], summarize_sketch(batch, index), squared_packing_errors[code], rows[index]);
  }
  if constexpr (kStage + 1 < kStageCount) {
    pack_rows<kStage + 1>(axes, batch, first_row, squared_packing_errors, rows);
  }
}

[[DRIFTLESS_KERNEL]] void sketch_rows(ClusterAxes& axes, SketchBatch& batch, RowSketch* rows) {
  sketch_first_stage(axes, batch);
  for (size_t index = 0; index < batch.size; ++index) {
    for (size_t group = 0; group < kFineGroupCount; ++group) {
      rows[index].groups[group] = batch.fine_groups[group][index] ^ kBiasBits;
    }
    const SketchSummary sketch = summarize_sketch(batch, index);
    rows[index].squared_norm = sketch.squared_norm / kNormStep;
    axes.max_errors[0] = std::max(axes.max_errors[0], sketch.error);
  }
  for (size_t first_row = 0; first_row < batch.size; first_row += kProjectedCodeCount) {
    float squared_packing_errors[kProjectedCodeCount] = {};
    pack_rows<1>(axes, batch, first_row, squared_packing_errors, rows);
  }
}
