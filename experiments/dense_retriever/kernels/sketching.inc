// The kernels that make sketches, with one code per lane. See vectors.inc and sketch.h.

// Norms are never negative, so they are shifted to use all 8 bits.
constexpr float kResidualShift = 127;

[[DRIFTLESS_KERNEL]] inline Floats to_floats(Ints values) {
  return __builtin_convertvector(values, Floats);
}

[[DRIFTLESS_KERNEL]] inline Ints truncate_floats(Floats values) {
  return __builtin_convertvector(values, Ints);
}

// In these functions, bytes are multiples of kStep.
template <int kStep = 1>
[[DRIFTLESS_KERNEL]] inline Floats clamp_to_bytes(Floats values) {
  constexpr float kLimit = 128 - kStep;
  return select_minimum(select_maximum(values, Floats{} - kLimit), Floats{} + kLimit);
}

// Returns the nearest signed bytes, in the lowest bits. Adds the square of each error, clamping included.
template <int kStep = 1>
[[DRIFTLESS_KERNEL]] inline Ints round_to_bytes(Floats values, Floats clamped_values, Floats& squared_errors) {
  // Adding this leaves the nearest multiple, divided by kStep, in the low bits of the mantissa.
  constexpr float kRoundingOffset = 0x1.8p23F * kStep;
  const Floats shifted = (kStep == 1 ? clamped_values : clamp_to_bytes<kStep>(clamped_values)) + kRoundingOffset;
  const Floats errors = values - (shifted - kRoundingOffset);
  squared_errors += errors * errors;
  return Ints(UnsignedInts(shifted) * kStep) & 0xFF;
}

template <int kStep>
[[DRIFTLESS_KERNEL]] inline Ints divide_bytes(Ints bytes) {
  return Ints(Bytes(bytes) >> (kStep / 2));
}

[[DRIFTLESS_KERNEL]] inline Ints make_trailers(Ints residuals, Ints packing_errors, Ints high_norms, Ints low_norms) {
  return (residuals & 0xFF) << (kResidualByte * 8) | packing_errors << (kPackingErrorByte * 8) |
         (high_norms & 0xFF) << (kHighNormByte * 8) | low_norms << (kLowNormByte * 8);
}

// Computes direction . code - center_product for kCount directions from first_direction on.
template <size_t kCount>
[[DRIFTLESS_KERNEL, gnu::noinline]] void project_codes(const ClusterAxes& axes, size_t first_direction,
                                                       const SketchInputs& inputs, size_t part, Ints* products,
                                                       PrefetchStream& shared_stream) {
  PrefetchStream stream = shared_stream;
  constexpr size_t kChainCount = 8;
  for (size_t first = first_direction; first < first_direction + kCount; first += kChainCount) {
    Ints sums[kChainCount] = {};
#pragma GCC unroll 4
    for (size_t group = 0; group < kGroupCount; ++group) {
      const Ints components = load(inputs.groups[group], part);
      if (group % 2 == 0) {
        stream.advance();
      }
#pragma GCC unroll 8
      for (size_t chain = 0; chain < kChainCount; ++chain) {
        sums[chain] = add_broadcast_products(sums[chain], components, &axes.directions[first + chain][group * kGroupSize]);
      }
    }
#pragma GCC unroll 8
    for (size_t chain = 0; chain < kChainCount; ++chain) {
      *products++ = sums[chain] - (kAreBroadcastProductsBiased ? axes.biased_center_products : axes.center_products)[first + chain];
    }
  }
  shared_stream = stream;
}

// Sketches up to the coordinates that have been added to their inputs.
struct SketchSummary {
  Ints residual_bytes;  // Sign-extended.
  Ints squared_norms;
  Floats errors;  // Upper bounds of the norm of the rounding error.
};

template <int kStep = 1>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline SketchSummary summarize_sketches(const SketchInputs& inputs, size_t part) {
  constexpr float kNormSafetyFactor = 0.99999F;
  const Floats residuals = clamp_to_bytes(compute_square_roots(select_maximum(load(inputs.squared_residuals, part), Floats{})) - kResidualShift);
  Floats squared_errors = load(inputs.fine_squared_errors, part);
  const Ints bytes = round_to_bytes<kStep>(residuals, residuals, squared_errors) << 24 >> 24;
  return {bytes, load(inputs.fine_squared_norms, part) + bytes * bytes + truncate_floats(load(inputs.packed_squared_norms, part) * kNormSafetyFactor),
          compute_square_roots(squared_errors) + load(inputs.arithmetic_errors, part)};
}

// Returns the greatest squared sketch distances of rows within the queries' radii.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints compute_limits(const SketchInputs& inputs, size_t part, Floats errors) {
  constexpr float kLimitSafetyFactor = 1.0001F;
  const Floats widened = load(inputs.radii, part) + errors;
  // Sketch distances are integers, so rounding down loses nothing.
  return truncate_floats((widened * widened + 2 * load(inputs.product_errors, part)) * kLimitSafetyFactor);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints compute_min_scores(const SketchInputs& inputs, size_t part, const SketchSummary& sketches, Ints limits) {
  return (sketches.squared_norms + 2 * kCodeBias * (load(inputs.fine_sums, part) + sketches.residual_bytes) - limits) >> 1;
}

// Computes the coordinates of kStage, and subtracts their squares from the inputs' residuals. Returns the sum of
// those squares. Requires the products of the stage's directions.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats compute_coordinates(const ClusterAxes& axes, const Ints* products, SketchInputs& inputs, size_t part,
                                                                           Floats* coordinates) {
  constexpr size_t kCount = kStageAxisCounts[kStage];
  Floats squares[2] = {};
#pragma GCC unroll 40
  for (size_t axis = 0; axis < kCount; ++axis) {
    coordinates[axis] = to_floats(products[axis]) * axes.scales[get_first_direction(kStage) + axis];
    squares[axis % 2] += coordinates[axis] * coordinates[axis];
  }
  const Floats sum = squares[0] + squares[1];
  store(load(inputs.squared_residuals, part) - sum, inputs.squared_residuals, part);
  return sum;
}

// Computes the coordinates of a stage after the first.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void add_coordinates(const ClusterAxes& axes, SketchInputs& inputs, size_t part,
                                                                     Floats* coordinates, PrefetchStream& stream) {
  Ints products[kStageAxisCounts[kStage]];
  project_codes<kStageAxisCounts[kStage]>(axes, get_first_direction(kStage), inputs, part, products, stream);
  const Floats squares = compute_coordinates<kStage>(axes, products, inputs, part, coordinates);
  if (kStage >= kFirstPackedStage) {
    store(load(inputs.packed_squared_norms, part) + squares, inputs.packed_squared_norms, part);
  }
}

// Sets groups to the signed bytes of the fine coordinates of kStage, and adds them to the inputs' sums.
template <size_t kStage, int kStep>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void round_fine_coordinates(const Floats* coordinates, SketchInputs& inputs, size_t part, Ints* groups) {
  constexpr size_t kCount = kStageAxisCounts[kStage];
  Floats squared_errors = load(inputs.fine_squared_errors, part);
  Ints biased_products = {};
  Ints sums = {};
#pragma GCC unroll 8
  for (size_t first_axis = 0; first_axis < kCount; first_axis += kGroupSize) {
    Ints bytes = {};
#pragma GCC unroll 4
    for (size_t byte = 0; byte < kGroupSize; ++byte) {
      const Floats clamped = first_axis + byte < kCount ? clamp_to_bytes(coordinates[first_axis + byte]) : Floats{};
      bytes |= round_to_bytes<kStep>(clamped, clamped, squared_errors) << (byte * 8);
    }
    *groups++ = bytes;
    biased_products = add_products(biased_products, bytes ^ kBiasBits, bytes);
    sums = add_products(sums, Ints{} + 0x01010101, bytes);
  }
  store(load(inputs.fine_squared_norms, part) + biased_products - kCodeBias * sums, inputs.fine_squared_norms, part);
  store(load(inputs.fine_sums, part) + sums, inputs.fine_sums, part);
  store(squared_errors, inputs.fine_squared_errors, part);
}

template <int kStep>
[[DRIFTLESS_KERNEL]] inline void sketch_head_stage(const ClusterAxes& axes, SketchBatch& batch, size_t part) {
  // Covers the float32 error of a sketch, relative to its norm. Most arises in the residual norm, where
  // kMinResidualShare (cluster_axes.cpp) keeps it below 1.2e-4.
  constexpr float kArithmeticError = 2e-4F;
  SketchInputs& inputs = batch.inputs;
  Ints products[kCenterDirection + 1];
  project_codes<kCenterDirection + 1>(axes, 0, inputs, part, products, batch.stream);
  const Ints center_distances = load(batch.squared_norms, part) - 2 * products[kCenterDirection] - axes.center_products[kCenterDirection];
  const Floats squared_distances = to_floats(center_distances) * (kSketchScale * kSketchScale);
  store(compute_square_roots(squared_distances) * kArithmeticError + 1e-3F, inputs.arithmetic_errors, part);
  store(compute_square_roots(to_floats(load(batch.max_distances, part))) * kSketchScale, inputs.radii, part);
  store(squared_distances, inputs.squared_residuals, part);
  store(Ints{}, inputs.fine_squared_norms, part);
  store(Ints{}, inputs.fine_sums, part);
  store(Floats{}, inputs.fine_squared_errors, part);
  store(Floats{}, inputs.packed_squared_norms, part);
  store(Floats{}, inputs.product_errors, part);

  Floats coordinates[kStageAxisCounts[0]];
  compute_coordinates<0>(axes, products, inputs, part, coordinates);
  coordinates[0] += axes.first_offset;
  Ints groups[kHeadGroupCount];
  round_fine_coordinates<0, kStep>(coordinates, inputs, part, groups);
  const SketchSummary sketches = summarize_sketches<kStep>(inputs, part);
  store((groups[0] & kBoxCoordinateBits) | sketches.residual_bytes << 24, batch.box_group, part);
  groups[kHeadGroupCount - 1] |= sketches.residual_bytes << 24;
  for (size_t group = 0; group < kHeadGroupCount; ++group) {
    store(divide_bytes<kStep>(groups[group]), batch.divided_groups[group], part);
  }
  store(load(batch.divided_groups.back(), part) & 0xFFFFFF, batch.masked_group, part);
  const Ints limits = compute_limits(inputs, part, sketches.errors + axes.max_errors[0]);
  store(compute_min_scores(inputs, part, sketches, limits), batch.min_scores, part);
  const Ints is_used = get_lane_numbers() + static_cast<int32_t>(part * kWidth) < static_cast<int32_t>(batch.size);
  store(is_used ? limits : Ints{} + kNoDistance, batch.max_box_distances, part);
}

// Sketches stage 1.
[[DRIFTLESS_KERNEL]] inline void sketch_fine_stage(const ClusterAxes& axes, SketchBatch& batch, size_t part) {
  SketchInputs& inputs = batch.inputs;
  StageQueries& queries = batch.stages[1];
  Floats coordinates[kStageAxisCounts[1]];
  add_coordinates<1>(axes, inputs, part, coordinates, batch.stream);
  Ints groups[kStageAxisCounts[1] / kGroupSize];
  round_fine_coordinates<1, kQueryDivisor>(coordinates, inputs, part, groups);
  for (size_t group = 0; group < std::size(groups); ++group) {
    store(divide_bytes<kQueryDivisor>(groups[group]), queries.groups[group], part);
  }
  const SketchSummary sketches = summarize_sketches(inputs, part);
  store(make_trailers(sketches.residual_bytes, Ints{}, Ints{} - kNormBase, Ints{} - 1), queries.trailers, part);
  store(compute_min_scores(inputs, part, sketches, compute_limits(inputs, part, sketches.errors + axes.max_errors[1])), queries.min_scores, part);
}

// Sketches kStage for one part of inputs, and stores it from first_slot on.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] void sketch_packed_stage(const ClusterAxes& axes, SketchInputs& inputs, size_t part,
                                                             StageQueries& queries, size_t first_slot, PrefetchStream& stream) {
  constexpr size_t kCount = kStageAxisCounts[kStage];
  constexpr int32_t kMaxShift = 12;
  constexpr int32_t kExponentBias = 127;
  constexpr int kMantissaBits = 23;
  Floats values[kCount];
  add_coordinates<kStage>(axes, inputs, part, values, stream);
  Floats magnitudes = {};
#pragma GCC unroll 8
  for (size_t axis = 0; axis < kCount; ++axis) {
    values[axis] *= axes.multipliers[get_first_axis(kStage) - kFineAxisCount + axis];
    magnitudes = select_maximum(magnitudes, get_magnitudes(values[axis]));
  }
  // Brings the largest magnitude between 2^6 and 2^7.
  const Ints shifts = select_minimum(select_maximum(kExponentBias + 6 - (Ints(magnitudes) >> kMantissaBits), Ints{}), Ints{} + kMaxShift);
  const auto factors = Floats((shifts + kExponentBias) << kMantissaBits);
  Floats squared_errors = {};
  Ints byte_sums = {};
  for (size_t group = 0; group < kCount / kGroupSize; ++group) {
    Ints bytes = {};
#pragma GCC unroll 4
    for (size_t byte = 0; byte < kGroupSize; ++byte) {
      const Floats scaled = values[group * kGroupSize + byte] * factors;
      bytes |= round_to_bytes(scaled, clamp_to_bytes(scaled), squared_errors) << (byte * 8);
    }
    store_list(bytes, &queries.groups[group][first_slot]);
    stream.advance();
    byte_sums = add_products(byte_sums, Ints{} + 0x01010101, bytes);
  }
  store_list(shifts, &queries.shifts[first_slot]);
  store_list(truncate_floats(factors) - 1 - (kMaxPackedValue * byte_sums >> 1), &queries.level_biases[first_slot]);
  store(load(inputs.product_errors, part) + (compute_square_roots(squared_errors) + 1e-3F) / factors * axes.max_level_norms[kStage],
        inputs.product_errors, part);

  const SketchSummary sketches = summarize_sketches(inputs, part);
  const Ints norm_bytes = truncate_floats(compute_square_roots(load(inputs.packed_squared_norms, part)) / kErrorScale + 1.001F);
  store_list(make_trailers(sketches.residual_bytes, select_minimum(norm_bytes, Ints{} + 127), Ints{} - kNormBase, Ints{} - 1),
             &queries.trailers[first_slot]);
  const Floats errors = (norm_bytes > 127 ? Floats{} + kUnboundedError : sketches.errors) + axes.max_errors[kStage];
  store_list(compute_min_scores(inputs, part, sketches, compute_limits(inputs, part, errors)) - kNormExcess, &queries.min_scores[first_slot]);
}

// Most queries need stage 1 in most clusters.
[[DRIFTLESS_KERNEL]] void sketch_first_stages(const ClusterAxes& axes, SketchBatch& batch) {
  for (StageQueries& queries : batch.stages) {
    queries.members = {};
    queries.slot_count = 0;
  }
  for (size_t part = 0; part * kWidth < batch.size; ++part) {
    sketch_head_stage<kQueryDivisor>(axes, batch, part);
    sketch_fine_stage(axes, batch, part);
  }
}

// Sketches kStage for those of the queries that lack it. They must have the stages before it.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] void sketch_later_stage(const ClusterAxes& axes, const QuerySet& needed_queries, SketchBatch& batch) {
  StageQueries& queries = batch.stages[kStage];
  SketchInputs& selected = batch.selected_inputs;
  BatchArray<int32_t> indexes;
  size_t count = 0;
  for (size_t part = 0; part * kWidth < batch.size; ++part) {
    const size_t word = part * kWidth / 32;
    const uint32_t lanes = (needed_queries[word] & ~queries.members[word]) >> (part * kWidth % 32) & make_lane_mask(kWidth);
    if (lanes == 0) {
      continue;
    }
    queries.members[word] |= lanes << (part * kWidth % 32);
#pragma GCC unroll 8
    for (size_t offset = 0; offset < sizeof(SketchInputs); offset += sizeof(BatchArray<int32_t>)) {
      store_selected(load_list(reinterpret_cast<const char*>(&batch.inputs) + offset + part * sizeof(Ints)), lanes,
                     reinterpret_cast<char*>(&selected) + offset + count * sizeof(int32_t));
    }
    count += store_selected(get_lane_numbers() + static_cast<int32_t>(part * kWidth), lanes, &indexes[count]);
  }
  // These sums would otherwise grow without limit in the unused lanes.
  store_list(Ints{}, &selected.packed_squared_norms[count]);
  store_list(Ints{}, &selected.product_errors[count]);
  for (size_t part = 0; part * kWidth < count; ++part) {
    sketch_packed_stage<kStage>(axes, selected, part, queries, queries.slot_count + part * kWidth, batch.stream);
  }
  for (size_t position = 0; position < count; ++position) {
    const size_t index = indexes[position];
    queries.slots[index] = queries.slot_count + position;
    if (kStage + 1 < kStageCount) {
      batch.inputs.squared_residuals[index] = selected.squared_residuals[position];
      batch.inputs.packed_squared_norms[index] = selected.packed_squared_norms[position];
      batch.inputs.product_errors[index] = selected.product_errors[position];
    }
  }
  queries.slot_count += count;
}
