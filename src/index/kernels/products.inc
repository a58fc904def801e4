// The kernels that multiply whole codes. See vectors.inc.

[[DRIFTLESS_KERNEL]] void compute_distances(std::span<const CodePair> pairs, int32_t* distances) {
  constexpr size_t kPrefetchPairCount = 48;
  for (size_t index = 0; index < pairs.size() + kPrefetchPairCount; ++index) {
    if (index < pairs.size()) {
      prefetch_code(*pairs[index].row);
    }
    if (index >= kPrefetchPairCount) {
      const auto [row, query] = pairs[index - kPrefetchPairCount];
      int32_t distance = 0;
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        const auto difference = static_cast<int16_t>(row->components[dimension] - query->components[dimension]);
        distance += difference * difference;
      }
      distances[index - kPrefetchPairCount] = distance;
    }
  }
}

// Stores the products of each panel after those of the one before.
template <size_t kPanelCount>
[[DRIFTLESS_KERNEL]] void multiply_panels(std::span<const BiasedCode> rows, const QueryPanel* panels, Lanes<int32_t>* products) {
  constexpr size_t kPrefetchRowCount = 3 * kProductRowCount;
  for (size_t first_row = 0; first_row < rows.size(); first_row += kProductRowCount) {
    const BiasedCode* codes = &rows[first_row];
    for (size_t part = 0; part < kPartCount; ++part) {
      Ints sums[kProductRowCount][kPanelCount] = {};
#pragma GCC unroll 2
      for (size_t group = 0; group < kGroupCount; ++group) {
        if (group % 2 == 0) {
          prefetch(reinterpret_cast<const char*>(codes + kPrefetchRowCount) + group * kProductRowCount * kGroupSize);
        }
#pragma GCC unroll 16
        for (size_t row = 0; row < kProductRowCount; ++row) {
          const Ints components = broadcast(&codes[row].components[group * kGroupSize]);
#pragma GCC unroll 4
          for (size_t panel = 0; panel < kPanelCount; ++panel) {
            sums[row][panel] = add_products(sums[row][panel], components, load(panels[panel].groups[group], part));
          }
        }
      }
#pragma GCC unroll 4
      for (size_t panel = 0; panel < kPanelCount; ++panel) {
        const Ints bias = (load(panels[panel].offsets, part) - load(panels[panel].squared_norms, part)) >> 1;
#pragma GCC unroll 16
        for (size_t row = 0; row < kProductRowCount; ++row) {
          store(sums[row][panel] - bias, products[panel * rows.size() + first_row + row], part);
        }
      }
    }
  }
}

[[DRIFTLESS_KERNEL]] void multiply_rows(std::span<const BiasedCode> rows, const QueryPanel& panel, Lanes<int32_t>* products) {
  multiply_panels<1>(rows, &panel, products);
}

[[DRIFTLESS_KERNEL]] Lanes<int32_t> find_nearest_rows(const RowRange& rows, const QueryPanel& panel) {
  constexpr size_t kChunkRowCount = 64;
  Lanes<int32_t> nearest_rows{};
  Lanes<int32_t> min_distances;
  min_distances.fill(std::numeric_limits<int32_t>::max());
  std::array<Lanes<int32_t>, kChunkRowCount> products;
  for (size_t first_row = 0; first_row < rows.row_count; first_row += kChunkRowCount) {
    const size_t row_count = std::min(kChunkRowCount, rows.row_count - first_row);
    multiply_rows({rows.codes + first_row, row_count}, panel, products.data());
    for (size_t part = 0; part < kPartCount; ++part) {
      Ints nearest = load(nearest_rows, part);
      Ints minimum = load(min_distances, part);
      for (size_t row = 0; row < row_count; ++row) {
        const Ints distances = rows.squared_norms[first_row + row] - 2 * load(products[row], part);
        nearest = distances < minimum ? Ints{} + static_cast<int32_t>(first_row + row) : nearest;
        minimum = select_minimum(minimum, distances);
      }
      store(nearest, nearest_rows, part);
      store(minimum, min_distances, part);
    }
  }
  return nearest_rows;
}

// Clamps values to the range of a byte and rounds them. Adds the square of each rounding error.
[[DRIFTLESS_KERNEL]] inline UnsignedInts round_to_bytes(Floats values, Floats& squared_errors) {
  // Adding this leaves the nearest integer in the low bits of the mantissa.
  constexpr float kRoundingTerm = 0x1.8p23F;
  const Floats clamped = select_minimum(select_maximum(values, Floats{} - 127), Floats{} + 127);
  const Floats shifted = clamped + kRoundingTerm;
  const Floats errors = clamped - (shifted - kRoundingTerm);
  squared_errors += errors * errors;
  return UnsignedInts(shifted) & 0xFF;
}

[[DRIFTLESS_KERNEL]] void round_sketches(const ClusterAxes& axes, const QueryPanel& panel, const Lanes<int32_t>* products, SketchPanel& sketches) {
  // The first coordinate and the residual norms are rarely negative, so they are shifted to use all 8 bits.
  constexpr float kShift = 127;
  // Covers the float32 error of a sketch, relative to the code's norm. Most arises in the residual norm,
  // where kMinResidualShare (cluster_axes.cpp) keeps it below 1e-4.
  constexpr float kArithmeticError = 2e-4F;

  for (size_t part = 0; part < kPartCount; ++part) {
    const Floats squared_norms =
        __builtin_convertvector(load(panel.squared_norms, part), Floats) * (kSketchScale * kSketchScale);
    const Floats arithmetic_errors = compute_square_roots(squared_norms) * kArithmeticError + 1e-3F;
    Floats squared_residuals = squared_norms;
    Floats squared_errors = {};
    Ints self_products = {};  // Of the biased and the signed bytes.
    Ints bias_products = {};
    Ints packed_squares = {};
#pragma GCC unroll 8
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      const size_t end_group = kStageGroupCounts[stage];
#pragma GCC unroll 32
      for (size_t group = get_first_group(stage); group < end_group; ++group) {
        UnsignedInts bytes = {};
        Floats group_squares = {};
        Floats group_errors = {};
#pragma GCC unroll 4
        for (size_t byte = group * kGroupSize; byte < (group + 1) * kGroupSize; ++byte) {
          if (byte != get_residual_byte(stage) && byte != kPackingErrorByte) {
const size_t axis = byte - stage;
            const Floats values = __builtin_convertvector(load(products[axis], part), Floats) * axes.scales[axis];
            group_squares += values * values;
            bytes |= round_to_bytes(byte == 0 ? values - kShift : values, group_errors) << (byte % kGroupSize * 8);
          }
        }
        squared_residuals -= group_squares;
        squared_errors += group_errors;
        if (group >= kFirstPackedGroup && group < kFirstPackedGroup + kPackedGroupCount) {
          const auto magnitudes = Ints(select_maximum(Bytes(bytes), -Bytes(bytes)));
          packed_squares = add_products(packed_squares, magnitudes, magnitudes);
        }
        store(bytes, sketches.groups[group], part);
        self_products = add_products(self_products, Ints(bytes) ^ kBiasBits, Ints(bytes));
        bias_products = add_products(bias_products, Ints{} + kBiasBits, Ints(bytes));
      }

      Lanes<int32_t>& last_group = sketches.groups[kStageGroupCounts[stage] - 1];
      Floats stage_errors = squared_errors;
      const Floats residuals = compute_square_roots(select_maximum(squared_residuals, Floats{}));
      const auto residual_bytes = Ints(round_to_bytes(residuals - kShift, stage_errors) << 24);
      store(load(last_group, part), sketches.masked_groups[stage], part);
      store(load(last_group, part) | residual_bytes, last_group, part);
      const Ints stage_products = add_products(self_products, residual_bytes ^ kBiasBits, residual_bytes);
      const Ints stage_bias = add_products(bias_products, Ints{} + kBiasBits, residual_bytes);
      store(stage_products - stage_bias, sketches.squared_norms[stage], part);
      store(stage_products + stage_bias, sketches.offsets[stage], part);
      store(compute_square_roots(stage_errors) + arithmetic_errors, sketches.errors[stage], part);
    }

    // If the norm does not fit a byte, as only for codes far beyond unit length, an error larger than any
    // sketch distance keeps the last stage from ruling anything out.
    const Floats packed_norms = compute_square_roots(__builtin_convertvector(packed_squares, Floats));
    const Ints halves = __builtin_convertvector(packed_norms * 0.5F + 1.001F, Ints);
    const Ints error_bytes = select_minimum(halves, Ints{} + 127) << (kPackingErrorByte % kGroupSize * 8);
    store(load(sketches.groups.back(), part) | error_bytes, sketches.groups.back(), part);
    store(halves > 127 ? Floats{} + 1e4F : load(sketches.errors.back(), part), sketches.errors.back(), part);
  }
}

[[DRIFTLESS_KERNEL]] void compute_sketches(const ClusterAxes& axes, std::span<const QueryPanel> panels, SketchPanel* sketches) {
  // Two panels share each load of an axis, where there are 32 registers.
  constexpr size_t kMaxPanelCount = kPartCount == 1 ? 2 : 1;
  std::array<Lanes<int32_t>, kMaxPanelCount * kAxisCount> products;
  for (size_t first = 0; first < panels.size(); first += kMaxPanelCount) {
    const size_t count = std::min(kMaxPanelCount, panels.size() - first);
    if (count == kMaxPanelCount) {
      multiply_panels<kMaxPanelCount>(axes.directions, &panels[first], products.data());
    } else {
      multiply_panels<1>(axes.directions, &panels[first], products.data());
    }
    for (size_t index = 0; index < count; ++index) {
      round_sketches(axes, panels[first + index], &products[index * kAxisCount], sketches[first + index]);
    }
  }
}
