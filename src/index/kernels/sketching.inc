// The kernel that makes sketches. See vectors.inc and sketch.h.

[[DRIFTLESS_KERNEL]] inline Floats clamp_to_bytes(Floats values) {
  return select_minimum(select_maximum(values, Floats{} - 127), Floats{} + 127);
}

// Returns the nearest signed bytes, in the lowest bits. Adds the square of each error, clamping included.
[[DRIFTLESS_KERNEL]] inline Ints round_to_bytes(Floats values, Floats& squared_errors) {
  // Adding this leaves the nearest integer in the low bits of the mantissa.
  constexpr float kRoundingTerm = 0x1.8p23F;
  const Floats shifted = clamp_to_bytes(values) + kRoundingTerm;
  const Floats errors = values - (shifted - kRoundingTerm);
  squared_errors += errors * errors;
  return Ints(shifted) & 0xFF;
}

// Makes one part of the lanes of a SketchPanel, stage by stage.
class SketchRounder {
 public:
  [[DRIFTLESS_KERNEL]] SketchRounder(const ClusterAxes& axes, const QueryPanel& panel, const Lanes<int32_t>* products,
                                     size_t part, SketchPanel& sketches)
      : axes_(axes), products_(products), part_(part), sketches_(sketches) {
    // Covers the float32 error of a sketch, relative to its norm. Most arises in the residual norm, where
    // kMinResidualShare (cluster_axes.cpp) keeps it below 1.2e-4.
    constexpr float kArithmeticError = 2e-4F;
    const Ints center_distances =
        load(panel.squared_norms, part) - 2 * load(products[kAxisCount], part) + axes.center_products[kAxisCount];
    squared_residuals_ = __builtin_convertvector(center_distances, Floats) * (kSketchScale * kSketchScale);
    arithmetic_errors_ = compute_square_roots(squared_residuals_) * kArithmeticError + 1e-3F;
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] void round_first_stage() {
    Floats squares = {};
    Ints bytes = {};
#pragma GCC unroll 8
    for (size_t group = 0; group < kFineGroupCount; ++group) {
      bytes = Ints{};
#pragma GCC unroll 4
      for (size_t axis = group * kGroupSize; axis < std::min(kFineAxisCount, (group + 1) * kGroupSize); ++axis) {
        const Floats values = get_coordinates(axis);
        squares += values * values;
        bytes |= round_to_bytes(clamp_to_bytes(axis == 0 ? values + axes_.first_offset : values), squared_errors_) << (axis % kGroupSize * 8);
      }
      store(bytes, sketches_.fine_groups[group], part_);
      self_products_ = add_products(self_products_, bytes ^ kBiasBits, bytes);
      bias_products_ = add_products(bias_products_, Ints{} + kBiasBits, bytes);
    }
    squared_residuals_ -= squares;
    store(bytes, sketches_.masked_group, part_);
    store(bytes | finish_stage(0) << 24, sketches_.fine_groups.back(), part_);
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] void round_packed_stage(size_t stage, PrefetchStream& stream) {
    constexpr int32_t kNormWeights = (-kNormBase & 0xFF) << (kHighNormByte * 8) | -1 << (kLowNormByte * 8);
    Floats squares = {};
    Floats squared_errors = {};
    Ints byte_sums = {};
    for (size_t first = get_first_packed_axis(stage); first < get_first_packed_axis(stage + 1); first += kGroupSize) {
      Floats group_squares = {};
      Floats group_errors = {};
      Ints bytes = {};
#pragma GCC unroll 4
      for (size_t byte = 0; byte < kGroupSize; ++byte) {
        const Floats values = get_coordinates(kFineAxisCount + first + byte);
        group_squares += values * values;
        bytes |= round_to_bytes(values * axes_.multipliers[first + byte], group_errors) << (byte * 8);
      }
      stream.advance();
      squares += group_squares;
      squared_errors += group_errors;
      store(bytes, sketches_.packed_groups[first / kGroupSize], part_);
      byte_sums = add_products(byte_sums, Ints{} + 0x01010101, bytes);
    }
    squared_residuals_ -= squares;
    packed_squares_ += squares;
    level_biases_ += byte_sums * (kMaxPackedValue << axes_.level_shifts[stage]);
    store(compute_square_roots(squared_errors) + 1e-3F, sketches_.packed_errors[stage], part_);

    const Ints residual_bytes = finish_stage(stage);
    const Ints halves = __builtin_convertvector(compute_square_roots(packed_squares_) * 0.5F + 1.001F, Ints);
    store(residual_bytes << (kResidualByte * 8) | select_minimum(halves, Ints{} + 127) << (kPackingErrorByte * 8) | kNormWeights,
          sketches_.trailers[stage], part_);
    store(halves > 127 ? Floats{} + kUnboundedError : load(sketches_.errors[stage], part_), sketches_.errors[stage], part_);
  }

 private:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] Floats get_coordinates(size_t axis) const {
    return __builtin_convertvector(load(products_[axis], part_) - axes_.center_products[axis], Floats) * axes_.scales[axis];
  }

  // Stores a stage's norms and errors, and returns its residual norms as bytes.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] Ints finish_stage(size_t stage) {
    // Norms are never negative, so they are shifted to use all 8 bits.
    constexpr float kShift = 127;
    constexpr float kRoundingMargin = 0.99999F;
    Floats squared_errors = squared_errors_;
    const Floats residuals = compute_square_roots(select_maximum(squared_residuals_, Floats{}));
    const Ints bytes = round_to_bytes(clamp_to_bytes(residuals - kShift), squared_errors);
    const Ints products = add_products(self_products_, bytes ^ kBiasBits, bytes) +
                          __builtin_convertvector(packed_squares_ * kRoundingMargin, Ints);
    const Ints biases = add_products(bias_products_, Ints{} + kBiasBits, bytes);
    store(products - biases, sketches_.squared_norms[stage], part_);
    store(products + biases + level_biases_, sketches_.offsets[stage], part_);
    store(compute_square_roots(squared_errors) + arithmetic_errors_, sketches_.errors[stage], part_);
    return bytes;
  }

  Floats squared_residuals_;
  Floats arithmetic_errors_;
  Floats squared_errors_ = {};  // Of the fine coordinates.
  Floats packed_squares_ = {};
  Ints self_products_ = {};  // Of the biased and the signed fine coordinates.
  Ints bias_products_ = {};
  Ints level_biases_ = {};
  const ClusterAxes& axes_;
  const Lanes<int32_t>* products_;
  size_t part_;
  SketchPanel& sketches_;
};

[[DRIFTLESS_KERNEL]] void compute_sketches(const ClusterAxes& axes, std::span<const QueryPanel> panels, SketchPanel* sketches, PrefetchStream& stream) {
  // Panels share each load of an axis, where there are 32 registers.
  constexpr size_t kMaxPanelCount = kPartCount == 1 ? 2 : 1;
  constexpr size_t kProductCount = kAxisCount + 1;
  std::array<Lanes<int32_t>, kMaxPanelCount * kProductCount> products;
  for (size_t first = 0; first < panels.size(); first += kMaxPanelCount) {
    const size_t count = std::min(kMaxPanelCount, panels.size() - first);
    if (count == kMaxPanelCount) {
      multiply_panels<kMaxPanelCount>(axes.directions, &panels[first], products.data(), stream);
    } else {
      multiply_panels<1>(axes.directions, &panels[first], products.data(), stream);
    }
    for (size_t index = 0; index < count * kPartCount; ++index) {
      const size_t panel = index / kPartCount;
      SketchRounder rounder(axes, panels[first + panel], &products[panel * kProductCount], index % kPartCount, sketches[first + panel]);
      rounder.round_first_stage();
#pragma GCC unroll 8
      for (size_t stage = 1; stage < kStageCount; ++stage) {
        rounder.round_packed_stage(stage, stream);
      }
    }
  }
}
