// The kernels, in terms of the operations that vectors.inc lists. cell_kernels.h describes the stages.
// The larger steps are not inlined, so that a profile tells them apart.
// Lists grow without branches: an element is always written, and the count decides whether it is kept.

using GroupCandidate = CellWorkspace::GroupCandidate;
using WordState = CellWorkspace::WordState;

// Returns the bits from begin up to end, where begin is below 64 and end is positive.
constexpr uint64_t make_bit_range(size_t begin, size_t end) {
  return ~uint64_t{0} << begin & ~uint64_t{0} >> (64 - std::min<size_t>(end, 64));
}

// Returns all ones in those lanes of a part of 16 lanes whose bit is set.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints expand_lanes(uint32_t lanes, size_t part) {
  static constexpr auto kLaneMasks = [] {
    std::array<int32_t, kGroupTileCount> masks{};
    for (size_t lane = 0; lane < masks.size(); ++lane) {
      masks[lane] = 1 << lane;
    }
    return masks;
  }();
  return (load<Ints>(&kLaneMasks, part) & static_cast<int32_t>(lanes)) != 0;
}

// Returns the weights, of 64, whose terms score at least min_term_score.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t select_weights(const uint8_t* weights,
                                                                        int32_t min_term_score) {
  const uint32_t min_weight =
      static_cast<uint32_t>(std::max(0, min_term_score) + kTermWeightUnit - 1) / kTermWeightUnit;
  uint64_t mask = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    mask |= compare_at_least(load<Bytes>(weights, part), Bytes{} + static_cast<uint8_t>(min_weight))
            << part * sizeof(Bytes);
  }
  return mask & -uint64_t{min_weight <= kMaxTermWeightSum};
}

[[DRIFTLESS_KERNEL]] void add_term_weight(const uint8_t* bits, uint8_t weight, std::span<uint8_t> weights) {
  for (size_t line = 0; line < weights.size() / sizeof(CacheLine); ++line) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const size_t index = line * kPartCount + part;
      store(load<Bytes>(weights.data(), index) + select_where(load_unaligned<uint64_t>(bits, line), part, Bytes{} + weight),
            weights.data(), index);
    }
  }
}

constexpr size_t kShortLineCount = kShortAxisCount / kLineAxisCount;

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_cones(const CacheLine* cones, size_t line_count) {
#pragma GCC unroll 4
  for (size_t line = 0; line <= kShortLineCount; ++line) {
    prefetch_line(cones + line);
  }
  for (size_t line = kShortLineCount; line < line_count; ++line) {
    prefetch_line(cones + line + 1);
  }
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void add_center_products(const CacheLine* cones,
    const CellCoordinates& query, size_t line, std::array<Ints, kPartCount>& products) {
  const Ints query_bytes = Ints{} + load<int32_t>(&query, line);
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    products[part] = add_products(products[part], load<Ints>(cones + 1 + line, part), query_bytes);
  }
}

// Bounds the coordinates' scores in a cone block of one cell, and returns the lanes in which those and the 16
// weights reach min_score. No branch depends on them, so that several blocks overlap.
//
// Rows are within the angle a of a center, and the query is at the angle b from it. Then they score at most
// cos(max(0, b - a)) times the product of the norms. The bound grows with the query's cosine, so kCosineSlack
// covers the rounding of the center's norm and of the arithmetic.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t bound_cones(const CacheLine* cones, const uint8_t* weights,
    float max_norm, const ProjectedQuery& query, size_t cell, int32_t min_score, ConeScores& scores) {
  constexpr float kCosineSlack = 1e-4F;
  std::array<Ints, kPartCount> products;
  products.fill(Ints{} - query.product_offsets[cell]);
#pragma GCC unroll 2
  for (size_t line = 0; line < kShortLineCount; ++line) {
    add_center_products(cones, query.coordinates[cell], line, products);
  }
  for (size_t line = kShortLineCount; line < query.line_counts[cell]; ++line) {
    add_center_products(cones, query.coordinates[cell], line, products);
  }
  const auto max_score = static_cast<float>(bound_cell_score(query, max_norm, cell));
  const float inverse_query_norm = query.inverse_norms[cell];
  uint32_t lanes = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints fields = load<Ints>(cones, part);
    const Floats row_cosines = __builtin_convertvector(fields >> 16, Floats) * (1 / TileCone::kCosineScale);
    // At the cone's surface, the bound has its maximum.
    const Floats inverse_norms = __builtin_convertvector(fields & 0xFFFF, Floats) * inverse_query_norm;
    const Floats query_cosines = select_minimum(
        row_cosines, multiply_add(__builtin_convertvector(products[part], Floats), inverse_norms, Floats{} + kCosineSlack));
    const Floats sine_products = compute_square_roots(
        select_maximum(Floats{}, multiply_add(-query_cosines, query_cosines, Floats{} + 1) *
                                     multiply_add(-row_cosines, row_cosines, Floats{} + 1)));
    const Floats cosines = select_maximum(Floats{}, multiply_add(query_cosines, row_cosines, sine_products));
    const Ints max_scores = __builtin_convertvector(cosines * max_score, Ints) + 2;
    lanes |= compare_at_least(max_scores + load_widened(weights + part * kWidth) * kTermWeightUnit,
                              Ints{} + min_score)
             << part * kWidth;
    store(products[part], &scores.center_scores, part);
    store(max_scores, &scores.max_scores, part);
  }
  return lanes;
}

#include "index/cells/kernels/masks.inc"
#include "index/cells/kernels/projection.inc"
#include "index/cells/kernels/row_stages.inc"
#include "index/cells/kernels/seed_selection.inc"
#include "index/cells/kernels/tile_stages.inc"
#include "index/cells/kernels/word_selection.inc"

constexpr CellKernels kKernels = {project_code,  add_term_weight, compute_cell_weights, select_ranges,
                                  estimate_ranges, select_words, retain_words, compute_word_levels,
                                  select_levels, weigh_rows, restrict_mask, select_tiles, retain_best_tiles, prepare_rows, select_rows,
                                  retain_best_rows, score_rows};
