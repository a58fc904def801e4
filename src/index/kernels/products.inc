// The kernels that multiply whole codes. See vectors.inc.

[[DRIFTLESS_KERNEL]] void compute_distances(std::span<const CodePair> pairs, int32_t* distances) {
  constexpr size_t kPrefetchCodeCount = 48;
  for (size_t index = 0; index < pairs.size() + kPrefetchCodeCount; ++index) {
    if (index < pairs.size()) {
      prefetch_code(*pairs[index].row);
    }
    if (index >= kPrefetchCodeCount) {
      const auto [row, query] = pairs[index - kPrefetchCodeCount];
      int32_t distance = 0;
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        const auto difference = static_cast<int16_t>(row->components[dimension] - query->components[dimension]);
        distance += difference * difference;
      }
      distances[index - kPrefetchCodeCount] = distance;
    }
  }
}

[[DRIFTLESS_KERNEL]] void multiply_rows(std::span<const BiasedCode> rows, const QueryPanel& panel, Lanes<int32_t>* products) {
  for (size_t first_row = 0; first_row < rows.size(); first_row += kProductRowCount) {
    const BiasedCode* codes = &rows[first_row];
    for (size_t part = 0; part < kPartCount; ++part) {
      Ints sums[kProductRowCount] = {};
#pragma GCC unroll 2
      for (size_t group = 0; group < kGroupCount; ++group) {
#pragma GCC unroll 16
        for (size_t row = 0; row < kProductRowCount; ++row) {
          sums[row] = add_products(sums[row], broadcast(&codes[row].components[group * kGroupSize]), load(panel.groups[group], part));
        }
      }
      const Ints bias = (load(panel.offsets, part) - load(panel.squared_norms, part)) >> 1;
#pragma GCC unroll 16
      for (size_t row = 0; row < kProductRowCount; ++row) {
        store(sums[row] - bias, products[first_row + row], part);
      }
    }
  }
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
