// Projects a query into every cell. stages.inc includes it.

// Returns the products of code with kCount consecutive axes, each spread over kWidth / kCount lanes.
template <size_t kCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints multiply_axes(const Code* axes, const Code& code) {
  if constexpr (kCount > 1) {
    return add_pairs(multiply_axes<kCount / 2>(axes, code),
                     multiply_axes<kCount / 2>(axes + kCount / 2, code));
  } else {
    Ints sums{};
#pragma GCC unroll 8
    for (size_t part = 0; part < sizeof(Code) / sizeof(Ints); ++part) {
      sums = add_products(sums, load<Ints>(axes, part), load<Ints>(&code, part));
    }
    return sums;
  }
}

// Returns the products of code with kWidth axes: those from first_axis on, in the concatenation of the nonzero
// groups. The last group fills up the last vector.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints multiply_nonzero_axes(const CellAxes& axes, size_t first_axis,
                                                                           const Code& code) {
  const size_t group = first_axis / kAxisGroupSize;
  const Code* const first = &axes.axes[axes.nonzero_groups[group] + first_axis % kAxisGroupSize];
  if constexpr (kWidth > kAxisGroupSize) {
    const Code* const second = &axes.axes[axes.nonzero_groups[std::min(group + 1, axes.nonzero_groups.size() - 1)]];
    return add_pairs(multiply_axes<kAxisGroupSize>(first, code), multiply_axes<kAxisGroupSize>(second, code));
  } else {
    return multiply_axes<kWidth>(first, code);
  }
}

[[DRIFTLESS_KERNEL]] void project_code(const CellAxes& axes, ProjectedQuery& projected) {
  using NarrowBytes [[gnu::vector_size(kWidth)]] = int8_t;
  const Code code = projected.query.code;
  const int32_t offset = 64 - kProductBias * std::accumulate(code.begin(), code.end(), 0);
  std::array<int8_t, kMaxCellCount * kMaxAxisCount + kWidth> products;
  for (size_t first_axis = 0; first_axis < axes.nonzero_groups.size() * kAxisGroupSize; first_axis += kWidth) {
    const Ints rounded = (multiply_nonzero_axes(axes, first_axis, code) + offset) >> 7;
    const Ints clamped = -select_maximum(-select_maximum(rounded, Ints{} - 127), Ints{} - 127);
    store(__builtin_convertvector(clamped, NarrowBytes), &products[first_axis]);
  }
  std::array<int8_t, (kMaxCellCount + 1) * kMaxAxisCount> values{};
  for (size_t group = 0; group < axes.nonzero_groups.size(); ++group) {
    std::memcpy(&values[axes.nonzero_groups[group]], &products[group * kAxisGroupSize], kAxisGroupSize);
  }
  CellCoordinates axis_mask{};
  std::fill_n(axis_mask.begin(), axes.axis_count, -1);
  for (size_t cell = 0; cell < axes.cell_count; ++cell) {
    CellCoordinates coordinates;
    int32_t sum = 0;
    int32_t square_sum = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
    for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
      const int16_t value = coordinates[axis] = values[cell * axes.axis_count + axis] & axis_mask[axis];
      sum += value;
      square_sum += value * value;
    }
    uint8_t line_count = 0;
    for (uint8_t line = 0; line < axes.axis_count / kLineAxisCount; ++line) {
      line_count = load<int32_t>(&coordinates, line) != 0 ? line + 1 : line_count;
    }
    projected.line_counts[cell] = line_count;
    projected.coordinates[cell] = coordinates;
    projected.coordinate_sums[cell] = sum;
    projected.norms[cell] = std::sqrt(static_cast<float>(square_sum));
  }
  projected.best_cell = std::max_element(projected.norms.data(), projected.norms.data() + axes.cell_count) -
                        projected.norms.data();
  std::fill(projected.norms.begin() + axes.cell_count, projected.norms.end(), 0);
}
