// Projects a query into every cell. stages.inc includes it.

using UnsignedCode = std::array<uint8_t, sizeof(Code)>;
using AxisProducts = std::array<int32_t, kMaxCellCount * kMaxAxisCount>;

// Adds the products of code, whose components are below 128, with the axes.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void add_axis_products(std::span<const InterleavedAxes> blocks,
                                                           const UnsignedCode& code, int32_t* products) {
  // Independent sums hide the latency of the instruction.
  constexpr size_t kSumCount = 4;
  for (const InterleavedAxes& block : blocks) {
    std::array<Ints, kSumCount> sums{};
#pragma GCC unroll 64
    for (size_t index = 0; index < sizeof(block.values) / sizeof(Ints); ++index) {
      sums[index % kSumCount] =
          add_unsigned_products(sums[index % kSumCount], load<Ints>(&block.values, index),
                                Ints{} + load<int32_t>(&code, index / kPartCount));
    }
#pragma GCC unroll 4
    for (size_t index = 0; index < kSumCount; ++index) {
      store(load<Ints>(products, index % kPartCount) + sums[index], products, index % kPartCount);
    }
    products += InterleavedAxes::kAxisCount;
  }
}

// Returns 64 plus the product of code with each axis of the nonzero groups. The instructions need one operand
// from 0 to 127, so the least component is subtracted from all, and a wide range is divided into two halves.
[[DRIFTLESS_KERNEL]] void multiply_axes(const CellAxes& axes, const Code& code, AxisProducts& products) {
  const auto [min_value, max_value] = std::ranges::minmax(code);
  for (size_t block = 0; block < axes.interleaved_groups.size(); ++block) {
    for (size_t part = 0; part < kPartCount; ++part) {
      store(load<Ints>(&axes.interleaved_groups[block].sums, part) * int32_t{min_value} + 64, &products,
            block * kPartCount + part);
    }
  }
  const int halving_count = max_value - min_value > INT8_MAX ? 1 : 0;
  for (int half = 0; half <= halving_count; ++half) {
    UnsignedCode summand;
    for (size_t index = 0; index < code.size(); ++index) {
      summand[index] = (code[index] - min_value + half) >> halving_count;
    }
    add_axis_products(axes.interleaved_groups, summand, products.data());
  }
}

[[DRIFTLESS_KERNEL]] void project_code(const CellAxes& axes, ProjectedQuery& projected) {
  constexpr size_t kGroupLineCount = kAxisGroupSize / kLineAxisCount;
  AxisProducts products;
  multiply_axes(axes, projected.query.code, products);
  // Whole vectors of the values are read.
  const size_t axis_count = axes.nonzero_groups.size() * kAxisGroupSize;
  std::array<int8_t, std::tuple_size_v<AxisProducts> + sizeof(Ints)> values;
  std::fill_n(&values[axis_count], sizeof(Ints), 0);
  for (size_t axis = 0; axis < axis_count; ++axis) {
    values[axis] = static_cast<int8_t>(std::clamp(products[axis] >> 7, -127, 127));
  }
  // For each four axes.
  std::array<int32_t, std::tuple_size_v<AxisProducts> / kLineAxisCount> offsets;
  std::array<int32_t, std::tuple_size_v<AxisProducts> / kLineAxisCount> squares;
  for (size_t index = 0; index * sizeof(Ints) < axis_count; ++index) {
    const Ints vector = load<Ints>(&values, index);
    const Ints offset = add_products(Ints{}, Ints{}, vector);
    store(offset, &offsets, index);
    store(add_products(-offset, vector, vector), &squares, index);
  }
  std::array<int32_t, kMaxCellCount> square_sums{};
  projected.coordinates = {};
  projected.product_offsets = {};
  projected.line_counts = {};
  for (size_t group = 0; const uint32_t first_axis : axes.nonzero_groups) {
    const uint32_t cell = first_axis / axes.axis_count;
    const uint32_t axis = first_axis % axes.axis_count;
    std::memcpy(&projected.coordinates[cell][axis], &values[group * kAxisGroupSize], kAxisGroupSize);
    projected.line_counts[cell] = axis / kLineAxisCount + kGroupLineCount;
    for (size_t line = group * kGroupLineCount; line < (group + 1) * kGroupLineCount; ++line) {
      projected.product_offsets[cell] += offsets[line];
      square_sums[cell] += squares[line];
    }
    ++group;
  }
  int32_t best_key = 0;
  for (int32_t cell = 0; cell < int32_t{kMaxCellCount}; ++cell) {
    projected.norms[cell] = std::sqrt(static_cast<float>(square_sums[cell]));
    projected.inverse_norms[cell] =
        1 / (std::sqrt(static_cast<float>(std::max(1, square_sums[cell]))) * TileCone::kInverseNormScale);
    best_key = std::max(best_key, square_sums[cell] * int32_t{kMaxCellCount} + cell);
  }
  projected.best_cell = best_key % kMaxCellCount;
}
