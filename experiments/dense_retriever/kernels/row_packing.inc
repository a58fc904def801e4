// The kernel that makes the stored form of rows' sketches. See sketching.inc.

// Covers the float32 error of a norm of up to kAxisCount differences.
[[DRIFTLESS_KERNEL]] inline Floats compute_upper_norms(Floats squared_norms) {
  return compute_square_roots(squared_norms) * (1 + 1e-4F) + 1e-2F;
}

[[DRIFTLESS_KERNEL]] inline void raise_maximum(float& maximum, Floats values, size_t lane_count) {
  for (size_t lane = 0; lane < lane_count; ++lane) {
    maximum = values[lane] > maximum ? values[lane] : maximum;
  }
}

[[DRIFTLESS_KERNEL]] inline Ints compute_half_norms(const SketchSummary& sketches) {
  return select_minimum(sketches.squared_norms / 2, Ints{} + UINT8_MAX * kNormBase);
}

// Sets the stored groups of stage 1.
[[DRIFTLESS_KERNEL]] inline void store_fine_stage(ClusterAxes& axes, SketchBatch& batch, size_t part, size_t lane_count, Ints* groups) {
  Floats coordinates[kStageAxisCounts[1]];
  add_coordinates<1>(axes, batch.inputs, part, coordinates, batch.stream);
  round_fine_coordinates<1, 1>(coordinates, batch.inputs, part, groups);
  constexpr size_t kTrailerGroup = get_stored_group_count(1) - 1;
  for (size_t group = 0; group < kTrailerGroup; ++group) {
    groups[group] ^= kBiasBits;
  }
  const SketchSummary sketches = summarize_sketches(batch.inputs, part);
  const Ints norms = compute_half_norms(sketches);
  groups[kTrailerGroup] = make_trailers(sketches.residual_bytes + kCodeBias, Ints{}, norms / kNormBase, norms % kNormBase);
  raise_maximum(axes.max_errors[1], sketches.errors, lane_count);
}

// Sets the stored groups of kStage and the later stages. squared_errors is |e|^2 over the earlier ones.
template <size_t kStage>
[[DRIFTLESS_KERNEL]] void pack_stages(ClusterAxes& axes, SketchInputs& inputs, size_t part, size_t lane_count, Floats squared_errors, Ints* groups) {
  // Clamping the largest coordinate slightly loses less than a greater step would.
  constexpr float kMaxStepCount = 8.4F;
  constexpr float kMiddleValue = kMaxPackedValue / 2.F;
  constexpr size_t kCount = kStageAxisCounts[kStage];
  const float* multipliers = &axes.multipliers[get_first_axis(kStage) - kFineAxisCount];
  Floats coordinates[kCount];
  PrefetchStream empty_stream;
  add_coordinates<kStage>(axes, inputs, part, coordinates, empty_stream);
  Floats magnitudes = {};
  for (size_t axis = 0; axis < kCount; ++axis) {
    magnitudes = select_maximum(magnitudes, get_magnitudes(coordinates[axis]) * (1 / multipliers[axis]));
  }
  const Ints steps = select_minimum(truncate_floats(magnitudes / kMaxStepCount) + 1, Ints{} + kMaxPackedValue);
  const Floats inverse_steps = 1 / to_floats(steps);
  Floats squared_levels = {};
  for (size_t axis = 0; axis < kCount; ++axis) {
    const Ints rounded = truncate_floats(coordinates[axis] * inverse_steps * (1 / multipliers[axis]) + (kMiddleValue + 0.5F));
    const Ints values = select_minimum(select_maximum(rounded, Ints{}), Ints{} + kMaxPackedValue);
    const Floats levels = (to_floats(values) - kMiddleValue) * to_floats(steps);
    const Floats errors = coordinates[axis] - levels * multipliers[axis];
    squared_errors += errors * errors;
    squared_levels += levels * levels;
    groups[get_first_stored_group(kStage) + axis / (2 * kGroupSize)] |= values << static_cast<int>(axis % kGroupSize * 8 + axis / kGroupSize % 2 * 4);
  }

  const SketchSummary sketches = summarize_sketches(inputs, part);
  const Ints error_bytes = truncate_floats(kErrorScale * compute_upper_norms(squared_errors)) + 1;
  const Ints norms = ((compute_half_norms(sketches) + kNormExcess - steps) & ~kMaxPackedValue) + steps;
  groups[get_first_stored_group(kStage + 1) - 1] =
      make_trailers(sketches.residual_bytes + kCodeBias, select_minimum(error_bytes, Ints{} + UINT8_MAX), norms / kNormBase, norms % kNormBase);
  raise_maximum(axes.max_errors[kStage], error_bytes > UINT8_MAX ? Floats{} + kUnboundedError : sketches.errors, lane_count);
  raise_maximum(axes.max_level_norms[kStage], compute_upper_norms(squared_levels), lane_count);
  if constexpr (kStage + 1 < kStageCount) {
    pack_stages<kStage + 1>(axes, inputs, part, lane_count, squared_errors, groups);
  }
}

[[DRIFTLESS_KERNEL]] void sketch_rows(ClusterAxes& axes, SketchBatch& batch, RowSketch* rows) {
  for (size_t part = 0; part * kWidth < batch.size; ++part) {
    const size_t lane_count = std::min(kWidth, batch.size - part * kWidth);
    sketch_head_stage<1>(axes, batch, part);
    Ints groups[get_first_stored_group(kStageCount)] = {};
    for (size_t group = 0; group < kHeadGroupCount; ++group) {
      groups[group] = load(batch.divided_groups[group], part) ^ kBiasBits;
    }
    const SketchSummary sketches = summarize_sketches(batch.inputs, part);
    raise_maximum(axes.max_errors[0], sketches.errors, lane_count);
    store_fine_stage(axes, batch, part, lane_count, &groups[get_first_stored_group(1)]);
    pack_stages<kFirstPackedStage>(axes, batch.inputs, part, lane_count, Floats{}, groups);
    for (size_t lane = 0; lane < lane_count; ++lane, ++rows) {
      rows->squared_norm = sketches.squared_norms[lane] / kNormStep;
      for (size_t group = 0; group < rows->groups.size(); ++group) {
        rows->groups[group] = groups[group][lane];
      }
    }
  }
}
