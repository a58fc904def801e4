#include "index/cells/layout/tile_geometry.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "index/multiversioned.h"

namespace driftless {
namespace {

// A split is trained on a sample of at most this many vectors.
constexpr size_t kMaxSampleCount = 256;
constexpr size_t kSplitIterationCount = 5;
constexpr size_t kCenterIterationCount = 24;
// In each pass, a tile exchanges rows with this many others, which lie within that distance in the order of
// tiles.
constexpr size_t kRefinementPassCount = 3;
constexpr size_t kPartnerCount = 8;
constexpr size_t kMaxPartnerDistance = 256;
constexpr float kCenterNorm = 127;
constexpr float kDirectionNorm = 8192;
constexpr auto kLaneCount = static_cast<int32_t>(kTileRowCount);

// One value for each row of a tile.
struct alignas(64) Lanes : std::array<int32_t, kTileRowCount> {};
using Vector = std::array<int32_t, kMaxAxisCount>;
using Direction = std::array<float, kMaxAxisCount>;

// Vectors with an index each. A tile holds them axis by axis, so that all loops run over its lanes, and
// vectorize on every processor. The lanes beyond the last row are zero.
class TileMatrix {
 public:
  TileMatrix(size_t row_count, size_t axis_count)
      : axis_count_(axis_count), lanes_(count_tiles(row_count) * (axis_count + 1)) {}

  size_t get_axis_count() const { return axis_count_; }
  // Returns the tile's axes, which its indexes follow.
  Lanes* get_tile(size_t tile) { return &lanes_[tile * (axis_count_ + 1)]; }
  int32_t& get_value(size_t row, size_t axis) {
    return get_tile(row / kTileRowCount)[axis][row % kTileRowCount];
  }
  int32_t& get_index(size_t row) { return get_value(row, axis_count_); }

  [[gnu::always_inline]] Vector get_vector(size_t row) {
    Vector vector{};
    for (size_t axis = 0; axis < axis_count_; ++axis) {
      vector[axis] = get_value(row, axis);
    }
    return vector;
  }
  template <typename Values>
  [[gnu::always_inline]] void set_vector(size_t row, const Values& values) {
    for (size_t axis = 0; axis < axis_count_; ++axis) {
      get_value(row, axis) = int32_t{values[axis]};
    }
  }
  [[gnu::always_inline]] void swap_rows(size_t left, size_t right) {
    int32_t* left_value = &get_value(left, 0);
    int32_t* right_value = &get_value(right, 0);
    for (size_t axis = 0, end = axis_count_ + 1; axis < end; ++axis) {
      std::swap(left_value[axis * kTileRowCount], right_value[axis * kTileRowCount]);
    }
  }

  // Writes the dot product of each of the tile's rows with factors.
  [[gnu::always_inline]] void multiply_tile(size_t tile, const Vector& factors, int32_t* products) {
    // Its width is that of the registers that all but the oldest processors have.
    using Group = int32_t __attribute__((vector_size(32), may_alias));
    constexpr size_t kGroupCount = sizeof(Lanes) / sizeof(Group);
    const auto* groups = reinterpret_cast<const Group*>(get_tile(tile));
    Group sums[kGroupCount] = {};  // NOLINT(modernize-avoid-c-arrays): a template would drop the attributes.
    for (size_t axis = 0; axis < axis_count_; ++axis, groups += kGroupCount) {
#pragma GCC unroll 8
      for (size_t group = 0; group < kGroupCount; ++group) {
        sums[group] += groups[group] * factors[axis];
      }
    }
#pragma GCC unroll 8
    for (size_t group = 0; group < kGroupCount; ++group) {
      std::memcpy(products + group * (kTileRowCount / kGroupCount), &sums[group], sizeof(Group));
    }
  }
  // Adds the rows of the tile whose masks are -1 to sums. The other masks are zero.
  [[gnu::always_inline]] void add_rows(size_t tile, const int32_t* masks, Vector& sums) {
    const Lanes* axes = get_tile(tile);
    for (size_t axis = 0; axis < axis_count_; ++axis) {
      int32_t sum = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
      for (size_t lane = 0; lane < kTileRowCount; ++lane) {
        sum += axes[axis][lane] & masks[lane];
      }
      sums[axis] += sum;
    }
  }

 private:
  const size_t axis_count_;
  std::vector<Lanes> lanes_;
};

constexpr Lanes kAllLanes = [] {
  Lanes masks{};
  masks.fill(-1);
  return masks;
}();

[[gnu::always_inline]] inline int32_t compute_dot_product(const Vector& left, const Vector& right) {
  int32_t sum = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    sum += left[axis] * right[axis];
  }
  return sum;
}

template <typename Values>
[[gnu::always_inline]] inline void add_scaled(Direction& sums, const Values& values, float factor) {
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    sums[axis] += factor * static_cast<float>(values[axis]);
  }
}

// Returns direction with about that norm. A zero vector gives the first axis.
[[gnu::always_inline]] inline Vector scale_to_norm(const Direction& direction, float norm) {
  std::array<float, 8> squares{};
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    squares[axis % squares.size()] += direction[axis] * direction[axis];
  }
  const float length = std::sqrt(std::reduce(squares.begin(), squares.end()));
  Vector scaled{};
  if (length < 1e-9F) {
    scaled[0] = static_cast<int32_t>(norm);
    return scaled;
  }
  const float factor = norm / length;
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    scaled[axis] = static_cast<int32_t>(direction[axis] * factor + std::copysign(0.5F, direction[axis]));
  }
  return scaled;
}

// Replaces each value with a key that has the same order times sign, and its index in the low bits.
// index_limit is a power of two.
[[gnu::always_inline]] inline void attach_indexes(std::span<int32_t> values, int32_t sign,
                                                  int32_t index_limit) {
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (int32_t index = 0; index < static_cast<int32_t>(values.size()); ++index) {
    values[index] = values[index] * sign * index_limit + index;
  }
}

[[gnu::always_inline]] inline int32_t find_max(std::span<const int32_t> values) {
  int32_t max_value = INT32_MIN;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (const int32_t value : values) {
    max_value = std::max(max_value, value);
  }
  return max_value;
}

[[gnu::always_inline]] inline size_t count_below(std::span<const int32_t> values, int32_t limit) {
  uint32_t count = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (const int32_t value : values) {
    count += value < limit ? 1 : 0;
  }
  return count;
}

// Returns a limit that at most rank values are below, and at least rank do not exceed.
[[gnu::always_inline]] inline int32_t find_rank_limit(std::span<const int32_t> values, size_t rank) {
  int32_t low = INT32_MAX;
  for (const int32_t value : values) {
    low = std::min(low, value);
  }
  for (int32_t high = find_max(values); low < high;) {
    const int32_t middle = low + (high - low + 1) / 2;
    const size_t count = count_below(values, middle);
    if (count == rank) {
      return middle;
    }
    low = count < rank ? middle : low;
    high = count < rank ? high : middle - 1;
  }
  return low;
}

// Orders the rows of a matrix by recursive two-means.
class RowSplitter {
 public:
  RowSplitter(TileMatrix& rows, size_t row_count)
      : rows_(rows),
        sample_(std::min(row_count, kMaxSampleCount), rows.get_axis_count()),
        positions_(count_tiles(row_count) * kTileRowCount),
        moved_rows_(row_count + 2) {}

  // Each split is rounded to whole tiles, and leaves a sixteenth on either side, which bounds the depth.
  void split_rows(size_t first_row, size_t row_count) {
    if (row_count <= kTileRowCount) {
      return;
    }
    const size_t tile_count = count_tiles(row_count);
    const size_t min_tile_count = 1 + tile_count / 16;
    const size_t low_count =
        kTileRowCount * std::clamp((project_rows(first_row, row_count) + kTileRowCount / 2) / kTileRowCount,
                                   min_tile_count, tile_count - min_tile_count);
    partition_rows(first_row, row_count, low_count);
    split_rows(first_row, low_count);
    split_rows(first_row + low_count, row_count - low_count);
  }

 private:
  // Returns the sample's row count.
  [[gnu::always_inline]] size_t draw_sample(size_t first_row, size_t row_count) {
    const size_t stride = (row_count + kMaxSampleCount - 1) / kMaxSampleCount;
    const size_t sample_count = (row_count + stride - 1) / stride;
    const size_t axis_count = rows_.get_axis_count();
    if (stride == 1) {
      std::copy_n(rows_.get_tile(first_row / kTileRowCount), count_tiles(row_count) * (axis_count + 1),
                  sample_.get_tile(0));
      return sample_count;
    }
    std::fill_n(sample_.get_tile(count_tiles(sample_count) - 1), axis_count, Lanes{});
    for (size_t index = 0; index < sample_count; ++index) {
      const int32_t* source = &rows_.get_value(first_row + index * stride, 0);
      int32_t* target = &sample_.get_value(index, 0);
      for (size_t axis = 0; axis < axis_count; ++axis) {
        target[axis * kTileRowCount] = source[axis * kTileRowCount];
      }
    }
    return sample_count;
  }

  // Sets positions_ from its start.
  [[gnu::always_inline]] std::span<int32_t> multiply_rows(TileMatrix& matrix, size_t first_row,
                                                          size_t row_count, const Vector& factors) {
    for (size_t row = 0; row < row_count; row += kTileRowCount) {
      matrix.multiply_tile((first_row + row) / kTileRowCount, factors, &positions_[row]);
    }
    return std::span(positions_).first(row_count);
  }

  // Runs two-means on a sample, sets the rows' positions, and returns how many are on the low side.
  [[DRIFTLESS_MULTIVERSIONED]] size_t project_rows(size_t first_row, size_t row_count) {
    const size_t sample_count = draw_sample(first_row, row_count);
    Vector total{};
    for (size_t tile = 0; tile < count_tiles(sample_count); ++tile) {
      sample_.add_rows(tile, kAllLanes.data(), total);
    }
    // The first direction joins two distant vectors.
    const Vector origin = sample_.get_vector(sample_count / 2);
    const std::span<int32_t> distances = multiply_rows(sample_, 0, sample_count, origin);
    attach_indexes(distances, -1, kMaxSampleCount);
    Direction high{};
    Direction low{};
    add_scaled(high, origin, 1);
    add_scaled(low, sample_.get_vector(find_max(distances) & (kMaxSampleCount - 1)), 1);
    for (size_t iteration = 0;; ++iteration) {
      Direction difference = high;
      add_scaled(difference, low, -1);
      const Vector normal = scale_to_norm(difference, kDirectionNorm);
      Vector double_middle;
      for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
        double_middle[axis] = static_cast<int32_t>(high[axis] + low[axis]);
      }
      const int32_t boundary = compute_dot_product(normal, double_middle) / 2;
      if (iteration == kSplitIterationCount) {
        return count_below(multiply_rows(rows_, first_row, row_count, normal), boundary);
      }
      const std::span<int32_t> masks = multiply_rows(sample_, 0, sample_count, normal);
      const size_t low_count = count_below(masks, boundary);
      for (int32_t& mask : masks) {
        mask = mask < boundary ? 0 : -1;
      }
      Vector high_sums{};
      for (size_t tile = 0; tile < count_tiles(sample_count); ++tile) {
        sample_.add_rows(tile, &positions_[tile * kTileRowCount], high_sums);
      }
      const float high_factor = 1 / static_cast<float>(std::max<size_t>(1, sample_count - low_count));
      const float low_factor = 1 / static_cast<float>(std::max<size_t>(1, low_count));
      for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
        high[axis] = high_factor * static_cast<float>(high_sums[axis]);
        low[axis] = low_factor * static_cast<float>(total[axis] - high_sums[axis]);
      }
    }
  }

  // Writes the indexes in [begin, end) of the positions that satisfy predicate. Returns the output's end.
  template <typename Predicate>
  [[gnu::always_inline]] uint32_t* select_rows(uint32_t begin, uint32_t end, const Predicate& predicate,
                                               uint32_t* output) const {
    const int32_t* positions = positions_.data();
    for (uint32_t row = begin; row < end; ++row) {
      *output = row;
      output += predicate(positions[row]) ? 1 : 0;
    }
    return output;
  }

  // Moves the low_count rows with the lowest positions to the front.
  [[DRIFTLESS_MULTIVERSIONED]] void partition_rows(size_t first_row, size_t row_count, size_t low_count) {
    const int32_t limit = find_rank_limit(std::span(positions_).first(row_count), low_count);
    uint32_t* const rising = moved_rows_.data();
    uint32_t* const falling = rising + low_count + 1;
    const ptrdiff_t rising_count =
        select_rows(
            0, low_count, [=](int32_t position) { return position > limit; }, rising) -
        rising;
    const ptrdiff_t falling_count =
        select_rows(
            low_count, row_count, [=](int32_t position) { return position < limit; }, falling) -
        falling;
    const auto is_tied = [=](int32_t position) { return position == limit; };
    if (rising_count < falling_count) {
      select_rows(0, low_count, is_tied, rising + rising_count);
    } else if (falling_count < rising_count) {
      select_rows(low_count, row_count, is_tied, falling + falling_count);
    }
    for (ptrdiff_t index = 0; index < std::max(rising_count, falling_count); ++index) {
      rows_.swap_rows(first_row + rising[index], first_row + falling[index]);
    }
  }

  TileMatrix& rows_;
  TileMatrix sample_;
  std::vector<int32_t> positions_;  // Along the direction of the current split.
  std::vector<uint32_t> moved_rows_;
};

// Exchanges rows between two full tiles while that brings both nearer to their tile's mean direction.
[[gnu::always_inline]] inline void exchange_rows(TileMatrix& rows, size_t left, size_t right,
                                                 const Vector& left_center, const Vector& right_center) {
  Vector normal;
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    normal[axis] = right_center[axis] - left_center[axis];
  }
  Lanes left_gains;
  Lanes right_gains;
  rows.multiply_tile(left, normal, left_gains.data());
  rows.multiply_tile(right, normal, right_gains.data());
  attach_indexes(left_gains, 1, kLaneCount);
  attach_indexes(right_gains, -1, kLaneCount);
  for (;;) {
    const int32_t left_gain = find_max(left_gains);
    const int32_t right_gain = find_max(right_gains);
    if (int64_t{left_gain} + right_gain < int64_t{2} * kLaneCount) {
      return;
    }
    const size_t left_lane = left_gain & (kLaneCount - 1);
    const size_t right_lane = right_gain & (kLaneCount - 1);
    rows.swap_rows(left * kTileRowCount + left_lane, right * kTileRowCount + right_lane);
    left_gains[left_lane] = right_gains[right_lane] = INT32_MIN;
  }
}

[[gnu::always_inline]] inline Direction sum_rows(TileMatrix& rows, size_t tile, float factor) {
  Vector sums{};
  rows.add_rows(tile, kAllLanes.data(), sums);
  Direction direction{};
  add_scaled(direction, sums, factor);
  return direction;
}

// A split leaves similar rows on both of its sides, so each full tile then exchanges rows with the most
// similar tiles.
[[DRIFTLESS_MULTIVERSIONED]] void refine_tiles(TileMatrix& rows, size_t tile_count) {
  constexpr int32_t kPartnerIndexLimit = std::bit_ceil(2 * kMaxPartnerDistance + kTileRowCount);
  std::vector<Vector> centers(tile_count);
  TileMatrix center_matrix(tile_count, rows.get_axis_count());
  std::array<int32_t, kPartnerIndexLimit> products;
  for (size_t pass = 0; pass < kRefinementPassCount; ++pass) {
    for (size_t tile = 0; tile < tile_count; ++tile) {
      centers[tile] = scale_to_norm(sum_rows(rows, tile, 1), 2 * kCenterNorm);
      center_matrix.set_vector(tile, centers[tile]);
    }
    for (size_t tile = 0; tile < tile_count; ++tile) {
      const size_t first = (tile - std::min(tile, kMaxPartnerDistance)) / kTileRowCount * kTileRowCount;
      const size_t end = std::min(tile_count, tile + kMaxPartnerDistance);
      for (size_t other = first; other < end; other += kTileRowCount) {
        center_matrix.multiply_tile(other / kTileRowCount, centers[tile], &products[other - first]);
      }
      const std::span<int32_t> similarities = std::span(products).first(end - first);
      attach_indexes(similarities, 1, kPartnerIndexLimit);
      similarities[tile - first] = INT32_MIN;
      for (size_t count = 0; count < kPartnerCount && count + 1 < similarities.size(); ++count) {
        const size_t nearest = find_max(similarities) & (kPartnerIndexLimit - 1);
        similarities[nearest] = INT32_MIN;
        exchange_rows(rows, tile, first + nearest, centers[tile], centers[first + nearest]);
      }
    }
  }
}

// Moves the mean of some rows towards the center of their smallest enclosing ball (Badoiu and Clarkson,
// 2003). products has room for their tiles.
[[gnu::always_inline]] inline Vector find_center(TileMatrix& rows, size_t first_tile, size_t row_count,
                                                 std::span<int32_t> products) {
  constexpr float kFirstStepShare = 0.125;
  const size_t tile_count = products.size() / kTileRowCount;
  const auto index_limit = static_cast<int32_t>(std::bit_ceil(products.size()));
  Direction center{};
  for (size_t tile = first_tile; tile < first_tile + tile_count; ++tile) {
    add_scaled(center, sum_rows(rows, tile, 1 / (kFirstStepShare * static_cast<float>(row_count))), 1);
  }
  for (size_t iteration = 0; iteration < kCenterIterationCount; ++iteration) {
    const Vector factors = scale_to_norm(center, kCenterNorm);
    for (size_t index = 0; index < tile_count; ++index) {
      rows.multiply_tile(first_tile + index, factors, &products[index * kTileRowCount]);
    }
    attach_indexes(products, -1, index_limit);
    const size_t farthest_row = find_max(products.first(row_count)) & (index_limit - 1);
    add_scaled(center, rows.get_vector(first_tile * kTileRowCount + farthest_row), 1);
  }
  return scale_to_norm(center, kCenterNorm);
}

struct TileAngles {
  Lanes cosines;  // Of each row's angle to the center, as in TileCone.
  int32_t max_square_norm;
};

[[gnu::always_inline]] inline TileAngles measure_angles(TileMatrix& rows, size_t tile, const Vector& center) {
  const double center_norm = std::sqrt(compute_dot_product(center, center));
  Lanes squares{};
  for (const Lanes& values : std::span(rows.get_tile(tile), rows.get_axis_count())) {
    for (size_t lane = 0; lane < kTileRowCount; ++lane) {
      squares[lane] += values[lane] * values[lane];
    }
  }
  Lanes cosines;
  rows.multiply_tile(tile, center, cosines.data());
  for (size_t lane = 0; lane < kTileRowCount; ++lane) {
    // A zero vector scores zero, which no bound is below.
    const double cosine = squares[lane] > 0 ? cosines[lane] / (center_norm * std::sqrt(squares[lane])) : 1;
    cosines[lane] = static_cast<int32_t>(
        std::max<double>(-TileCone::kCosineScale, std::floor(cosine * TileCone::kCosineScale) - 1));
  }
  return {cosines, find_max(squares)};
}

CenteredCone make_cone(const Vector& center, int32_t min_cosine) {
  const double center_norm = std::sqrt(compute_dot_product(center, center));
  CenteredCone cone{.cone = {static_cast<uint16_t>(std::lround(TileCone::kInverseNormScale / center_norm)),
                             static_cast<int16_t>(min_cosine)}};
  std::ranges::transform(center, cone.center.begin(),
                         [](int32_t value) { return static_cast<int8_t>(value); });
  return cone;
}

// Writes the indexes of the tile's rows to order, by ascending angle to the center.
[[DRIFTLESS_MULTIVERSIONED]] TileBound bound_tile(TileMatrix& rows, size_t tile, std::span<uint32_t> order) {
  Lanes keys;
  const Vector center = find_center(rows, tile, order.size(), keys);
  const auto [cosines, max_square_norm] = measure_angles(rows, tile, center);
  keys = cosines;
  attach_indexes(keys, -1, kLaneCount);
  std::fill(keys.begin() + std::ssize(order), keys.end(), INT32_MAX);
  Lanes sorted_cosines;
  for (size_t lane = 0; lane < order.size(); ++lane) {
    const size_t rank = count_below(keys, keys[lane]);
    order[rank] = rows.get_index(tile * kTileRowCount + lane);
    sorted_cosines[rank] = cosines[lane];
  }
  TileBound bound{.cone = make_cone(center, sorted_cosines[order.size() - 1]),
                  .max_norm = static_cast<float>(std::sqrt(max_square_norm))};
  const auto compute_angle = [&](size_t end_rank) {
    return std::acos(sorted_cosines[std::min(end_rank, order.size()) - 1] / double{TileCone::kCosineScale});
  };
  const double cone_angle = compute_angle(kTileRowCount);
  for (size_t quad = 0; (quad + 1) * kQuadRowCount < order.size(); ++quad) {
    bound.quad_angles[quad] = static_cast<uint8_t>(std::min<double>(
        UINT8_MAX, kQuadAngleScale * (cone_angle - compute_angle((quad + 1) * kQuadRowCount))));
  }
  return bound;
}

[[DRIFTLESS_MULTIVERSIONED]] CenteredCone enclose_rows(TileMatrix& rows, size_t row_count) {
  std::vector<int32_t> products(count_tiles(row_count) * kTileRowCount);
  const Vector center = find_center(rows, 0, row_count, products);
  int32_t min_cosine = INT32_MAX;
  for (size_t tile = 0; tile < count_tiles(row_count); ++tile) {
    for (const int32_t cosine : measure_angles(rows, tile, center).cosines) {
      min_cosine = std::min(min_cosine, cosine);
    }
  }
  return make_cone(center, min_cosine);
}

// A model may leave its last axes zero.
size_t count_used_axes(std::span<const CellCoordinates> vectors) {
  using Words = std::array<uint64_t, sizeof(CellCoordinates) / sizeof(uint64_t)>;
  auto used_words = std::bit_cast<Words>(CellCoordinates{1});
  for (const CellCoordinates& vector : vectors) {
    const auto words = std::bit_cast<Words>(vector);
    for (size_t index = 0; index < words.size(); ++index) {
      used_words[index] |= words[index];
    }
  }
  const auto used_bits = std::bit_cast<CellCoordinates>(used_words);
  return used_bits.rend() - std::find_if(used_bits.rbegin(), used_bits.rend(), std::identity());
}

TileMatrix create_matrix(std::span<const CellCoordinates> vectors) {
  TileMatrix rows(vectors.size(), count_used_axes(vectors));
  for (int32_t index = 0; const CellCoordinates& vector : vectors) {
    rows.set_vector(index, vector);
    rows.get_index(index) = index;
    ++index;
  }
  return rows;
}

}  // namespace

// A cell's first axis is near its center, up to the sign. Each cell is followed by the one nearest to the
// last few.
std::vector<uint32_t> order_cells(const CellAxes& axes) {
  constexpr double kAffinityDecay = 0.6;
  std::vector<uint32_t> order(axes.cell_count);
  std::iota(order.begin(), order.end(), 0);
  std::vector<double> affinities(axes.cell_count);
  for (auto next = order.begin() + 1; next != order.end(); ++next) {
    const Code& previous = axes.axes[size_t{*(next - 1)} * axes.axis_count];
    for (const uint32_t cell : std::span(next, order.end())) {
      const Code& axis = axes.axes[size_t{cell} * axes.axis_count];
      affinities[cell] = kAffinityDecay * affinities[cell] +
                         std::abs(std::inner_product(axis.begin(), axis.end(), previous.begin(), 0));
    }
    std::iter_swap(next, std::ranges::max_element(next, order.end(), {},
                                                  [&](uint32_t cell) { return affinities[cell]; }));
  }
  return order;
}

TileArrangement arrange_tiles(std::span<const CellCoordinates> vectors) {
  TileMatrix rows = create_matrix(vectors);
  if (vectors.size() > kTileRowCount) {
    RowSplitter(rows, vectors.size()).split_rows(0, vectors.size());
    refine_tiles(rows, vectors.size() / kTileRowCount);
  }
  TileArrangement arrangement{.order = std::vector<uint32_t>(vectors.size())};
  for (size_t first = 0; first < vectors.size(); first += kTileRowCount) {
    arrangement.bounds.push_back(bound_tile(
        rows, first / kTileRowCount,
        std::span(arrangement.order).subspan(first, std::min(kTileRowCount, vectors.size() - first))));
  }
  return arrangement;
}

CenteredCone enclose_vectors(std::span<const CellCoordinates> vectors) {
  // find_center() keeps a row's index below its product, in 32 bits.
  static_assert(double{kCenterNorm + 3} * 128 * 5.7 * kWordSlotCount < INT32_MAX &&
                kMaxAxisCount < 5.7 * 5.7);
  DRIFTLESS_CHECK(vectors.size() <= kWordSlotCount);
  TileMatrix rows = create_matrix(vectors);
  return enclose_rows(rows, vectors.size());
}

}  // namespace driftless
