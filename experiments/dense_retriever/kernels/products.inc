// The kernels that multiply whole codes. See vectors.inc.

constexpr size_t kPrefetchCodeCount = 64;

// Returns the sums of adjacent lanes of left, and then those of right.
template <size_t... kLanes>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints add_adjacent_lanes(Ints left, Ints right, std::index_sequence<kLanes...> /*lanes*/) {
  return __builtin_shufflevector(left, right, (2 * kLanes)...) + __builtin_shufflevector(left, right, (2 * kLanes + 1)...);
}

// Returns the distances of the kCount pairs from first on, each spread over kWidth / kCount lanes. The last
// pair stands in for missing ones.
template <size_t kCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints compute_partial_distances(std::span<const CodePair> pairs, size_t first) {
  if constexpr (kCount > 1) {
    return add_adjacent_lanes(compute_partial_distances<kCount / 2>(pairs, first),
                              compute_partial_distances<kCount / 2>(pairs, first + kCount / 2), std::make_index_sequence<kWidth>());
  } else {
    prefetch_code(*pairs[std::min(first + kPrefetchCodeCount, pairs.size() - 1)].row);
    const auto [row, query] = pairs[std::min(first, pairs.size() - 1)];
    Ints sums = {};
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kDimensionCount; offset += sizeof(Ints)) {
      const auto left = UnsignedBytes(load_list(&row->components[offset]));
      const auto right = UnsignedBytes(load_list(&query->components[offset]));
      const auto differences = UnsignedShorts(select_maximum(left, right) - select_minimum(left, right));
      sums = add_squares(add_squares(sums, differences & 0xFF), differences >> 8);
    }
    return sums;
  }
}

[[DRIFTLESS_KERNEL]] void compute_distances(std::span<const CodePair> pairs, int32_t* distances) {
  for (const CodePair& pair : pairs.first(std::min(kPrefetchCodeCount, pairs.size()))) {
    prefetch_code(*pair.row);
  }
  for (size_t first = 0; first < pairs.size(); first += kWidth) {
    const Ints values = compute_partial_distances<kWidth>(pairs, first);
    if (first + kWidth <= pairs.size()) {
      store_list(values, distances + first);
    } else {
      std::memcpy(distances + first, &values, (pairs.size() - first) * sizeof(int32_t));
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
