#include "index/cells/layout/tile_geometry.h"

#include <cmath>
#include <numeric>

#include "index/multiversioned.h"

namespace driftless {
namespace {

// A split is trained on a sample of at most this many vectors.
constexpr size_t kMaxSampleCount = 256;
constexpr size_t kSplitIterationCount = 5;
constexpr size_t kCenterIterationCount = 24;
// In each pass, a tile trades rows with this many others, which lie within that distance in the order of
// tiles.
constexpr size_t kRefinementPassCount = 3;
constexpr size_t kPartnerCount = 8;
constexpr size_t kMaxPartnerDistance = 256;
constexpr float kCenterNorm = 127;
constexpr float kDirectionNorm = 8192;

// Dot products of 16-bit integers vectorize on every processor.
struct alignas(64) WideVector : std::array<int16_t, kMaxAxisCount> {};
using Sums = std::array<int32_t, kMaxAxisCount>;
using Direction = std::array<float, kMaxAxisCount>;

[[gnu::always_inline]] inline int32_t multiply(const WideVector& left, const WideVector& right) {
  int32_t sum = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    sum += left[axis] * right[axis];
  }
  return sum;
}

template <typename Sum, typename Value>
[[gnu::always_inline]] inline void add_scaled(std::array<Sum, kMaxAxisCount>& sums, const Value& values,
                                              Sum factor) {
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    sums[axis] += factor * static_cast<Sum>(values[axis]);
  }
}

// Returns direction with about that norm. A zero vector gives the first axis.
[[gnu::always_inline]] inline WideVector scale_to_norm(const Direction& direction, float norm) {
  std::array<float, 8> squares{};
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    squares[axis % squares.size()] += direction[axis] * direction[axis];
  }
  const float length = std::sqrt(std::reduce(squares.begin(), squares.end()));
  WideVector scaled{};
  if (length < 1e-9F) {
    scaled[0] = static_cast<int16_t>(norm);
    return scaled;
  }
  const float factor = norm / length;
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    scaled[axis] = static_cast<int16_t>(direction[axis] * factor + std::copysign(0.5F, direction[axis]));
  }
  return scaled;
}

WideVector widen(const CellCoordinates& coordinates) {
  WideVector wide;
  std::ranges::copy(coordinates, wide.begin());
  return wide;
}

struct Member {
  int32_t position;  // Along the direction of the current split, or of the tile's center.
  uint32_t index;
};

// Runs two-means on a sample, sets the members' positions, and returns how many are on the low side.
[[DRIFTLESS_MULTIVERSIONED]] size_t project_members(const WideVector* vectors, std::span<Member> members) {
  const size_t stride = (members.size() + kMaxSampleCount - 1) / kMaxSampleCount;
  std::array<const WideVector*, kMaxSampleCount> sample;
  size_t sample_count = 0;
  Sums total{};
  for (size_t index = 0; index < members.size(); index += stride) {
    add_scaled(total, *(sample[sample_count++] = &vectors[members[index].index]), 1);
  }
  // The first direction joins two distant vectors.
  const auto find_farthest = [&](const WideVector& origin) {
    return *std::min_element(sample.begin(), sample.begin() + sample_count,
                             [&](const WideVector* left, const WideVector* right) {
                               return multiply(*left, origin) < multiply(*right, origin);
                             });
  };
  Direction high{};
  Direction low{};
  add_scaled(high, *sample[sample_count / 2], 1.0F);
  add_scaled(low, *find_farthest(*sample[sample_count / 2]), 1.0F);
  WideVector normal;
  int32_t boundary = 0;
  for (size_t iteration = 0;; ++iteration) {
    Direction difference = high;
    add_scaled(difference, low, -1.0F);
    normal = scale_to_norm(difference, kDirectionNorm);
    WideVector double_middle;
    for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
      double_middle[axis] = static_cast<int16_t>(high[axis] + low[axis]);
    }
    boundary = multiply(normal, double_middle) / 2;
    if (iteration == kSplitIterationCount) {
      break;
    }
    Sums high_sums{};
    int32_t high_count = 0;
    for (size_t index = 0; index < sample_count; ++index) {
      const int32_t is_high = multiply(normal, *sample[index]) >= boundary ? 1 : 0;
      for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
        high_sums[axis] += (*sample[index])[axis] & -is_high;
      }
      high_count += is_high;
    }
    const float high_factor = 1 / static_cast<float>(std::max(1, high_count));
    const float low_factor = 1 / static_cast<float>(std::max<size_t>(1, sample_count - high_count));
    for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
      high[axis] = high_factor * static_cast<float>(high_sums[axis]);
      low[axis] = low_factor * static_cast<float>(total[axis] - high_sums[axis]);
    }
  }
  size_t low_count = 0;
  for (Member& member : members) {
    member.position = multiply(normal, vectors[member.index]);
    low_count += member.position < boundary ? 1 : 0;
  }
  return low_count;
}

// Each split is rounded to whole tiles, and leaves a sixteenth on either side, which bounds the depth.
void order_members(const WideVector* vectors, std::span<Member> members) {
  if (members.size() <= kTileRowCount) {
    return;
  }
  const size_t tile_count = (members.size() + kTileRowCount - 1) / kTileRowCount;
  const size_t min_tile_count = 1 + tile_count / 16;
  const size_t low_count =
      kTileRowCount * std::clamp((project_members(vectors, members) + kTileRowCount / 2) / kTileRowCount,
                                 min_tile_count, tile_count - min_tile_count);
  std::ranges::nth_element(members, members.begin() + static_cast<ptrdiff_t>(low_count), {},
                           &Member::position);
  order_members(vectors, members.first(low_count));
  order_members(vectors, members.subspan(low_count));
}

// Trades rows between two full tiles while that brings both nearer to their tile's mean direction.
[[DRIFTLESS_MULTIVERSIONED]] void trade_members(const WideVector* vectors, Member* left, Member* right,
                                                const WideVector& left_center,
                                                const WideVector& right_center) {
  WideVector normal;
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    normal[axis] = static_cast<int16_t>(right_center[axis] - left_center[axis]);
  }
  // Each is a product with the normal, and in the low bits the lane.
  std::array<int32_t, kTileRowCount> left_gains;
  std::array<int32_t, kTileRowCount> right_gains;
  for (int32_t lane = 0; lane < int32_t{kTileRowCount}; ++lane) {
    left_gains[lane] = multiply(normal, vectors[left[lane].index]) * int32_t{kTileRowCount} + lane;
    right_gains[lane] = -multiply(normal, vectors[right[lane].index]) * int32_t{kTileRowCount} + lane;
  }
  for (;;) {
    int32_t left_gain = INT32_MIN;
    int32_t right_gain = INT32_MIN;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
    for (size_t lane = 0; lane < kTileRowCount; ++lane) {
      left_gain = std::max(left_gain, left_gains[lane]);
      right_gain = std::max(right_gain, right_gains[lane]);
    }
    if (int64_t{left_gain} + right_gain < int64_t{2 * kTileRowCount}) {
      return;
    }
    std::swap(left[left_gain & (kTileRowCount - 1)], right[right_gain & (kTileRowCount - 1)]);
    left_gains[left_gain & (kTileRowCount - 1)] = right_gains[right_gain & (kTileRowCount - 1)] = INT32_MIN;
  }
}

[[DRIFTLESS_MULTIVERSIONED]] WideVector compute_mean_direction(const WideVector* vectors,
                                                               const Member* tile) {
  Sums sums{};
  for (const Member member : std::span(tile, kTileRowCount)) {
    add_scaled(sums, vectors[member.index], 1);
  }
  Direction direction{};
  add_scaled(direction, sums, 1.0F);
  return scale_to_norm(direction, 2 * kCenterNorm);
}

// A split leaves similar rows on both of its sides, so each tile then trades rows with the most similar
// tiles.
[[DRIFTLESS_MULTIVERSIONED]] void refine_tiles(const WideVector* vectors, std::span<Member> members) {
  const size_t tile_count = members.size() / kTileRowCount;
  std::vector<WideVector> centers(tile_count);
  std::vector<int32_t> similarities;
  for (size_t pass = 0; pass < kRefinementPassCount; ++pass) {
    for (size_t tile = 0; tile < tile_count; ++tile) {
      centers[tile] = compute_mean_direction(vectors, &members[tile * kTileRowCount]);
    }
    for (size_t tile = 0; tile < tile_count; ++tile) {
      const size_t first = tile - std::min<size_t>(tile, kMaxPartnerDistance);
      const size_t end = std::min<size_t>(tile_count, tile + kMaxPartnerDistance);
      similarities.resize(end - first);
      for (size_t other = first; other < end; ++other) {
        similarities[other - first] = multiply(centers[tile], centers[other]);
      }
      similarities[tile - first] = INT32_MIN;
      for (size_t count = 0; count < kPartnerCount && count + 1 < similarities.size(); ++count) {
        const auto nearest = std::ranges::max_element(similarities);
        *nearest = INT32_MIN;
        const size_t other = first + (nearest - similarities.begin());
        trade_members(vectors, &members[tile * kTileRowCount], &members[other * kTileRowCount], centers[tile],
                      centers[other]);
      }
    }
  }
}

// Moves the mean towards the center of the smallest enclosing ball (Badoiu and Clarkson, 2003).
[[DRIFTLESS_MULTIVERSIONED]] WideVector find_center(std::span<const WideVector> vectors) {
  constexpr float kFirstStepShare = 0.125;
  Direction center{};
  for (const WideVector& vector : vectors) {
    add_scaled(center, vector, 1 / (kFirstStepShare * static_cast<float>(vectors.size())));
  }
  for (size_t iteration = 0; iteration < kCenterIterationCount; ++iteration) {
    const WideVector direction = scale_to_norm(center, kCenterNorm);
    int32_t farthest = INT32_MAX;  // The product, and in the low bits the index.
    for (size_t index = 0; index < vectors.size(); ++index) {
      farthest = std::min(farthest, multiply(direction, vectors[index]) * int32_t{kTileRowCount} +
                                        static_cast<int32_t>(index));
    }
    add_scaled(center, vectors[farthest & (kTileRowCount - 1)], 1.0F);
  }
  return scale_to_norm(center, kCenterNorm);
}

// Also orders the members by their angle to the center.
TileBound bound_tile(const WideVector* vectors, std::span<Member> members) {
  std::array<WideVector, kTileRowCount> tile_vectors;
  std::ranges::transform(members, tile_vectors.begin(), [&](Member member) { return vectors[member.index]; });
  const WideVector center = find_center({tile_vectors.data(), members.size()});
  const double center_norm = std::sqrt(multiply(center, center));
  TileBound bound{};
  for (size_t index = 0; index < members.size(); ++index) {
    const WideVector& vector = tile_vectors[index];
    const double norm = std::sqrt(multiply(vector, vector));
    // A zero vector scores zero, which no bound is below.
    const double cosine = norm > 0 ? multiply(center, vector) / (center_norm * norm) : 1;
    members[index].position = static_cast<int32_t>(
        std::max<double>(-TileCone::kCosineScale, std::floor(cosine * TileCone::kCosineScale) - 1));
    bound.max_norm = std::max(bound.max_norm, static_cast<float>(norm));
  }
  std::ranges::sort(members, std::greater(), &Member::position);
  for (size_t index = 0; index < members.size(); ++index) {
    bound.quad_cosines[index / kQuadRowCount] =
        static_cast<uint8_t>(static_cast<float>(std::max(0, members[index].position)) *
                             (kQuadCosineScale / TileCone::kCosineScale));
  }
  bound.cone = {static_cast<uint16_t>(std::lround(TileCone::kInverseNormScale / center_norm)),
                static_cast<int16_t>(members.back().position)};
  std::ranges::transform(center, bound.center.begin(),
                         [](int16_t value) { return static_cast<int8_t>(value); });
  return bound;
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
  std::vector<WideVector> wide_vectors(vectors.size());
  std::ranges::transform(vectors, wide_vectors.begin(), widen);
  std::vector<Member> members(vectors.size());
  for (uint32_t index = 0; index < members.size(); ++index) {
    members[index].index = index;
  }
  order_members(wide_vectors.data(), members);
  refine_tiles(wide_vectors.data(), members);
  TileArrangement arrangement{.order = std::vector<uint32_t>(members.size())};
  for (size_t first = 0; first < members.size(); first += kTileRowCount) {
    arrangement.bounds.push_back(
        bound_tile(wide_vectors.data(),
                   std::span(members).subspan(first, std::min(kTileRowCount, members.size() - first))));
  }
  std::ranges::transform(members, arrangement.order.begin(), &Member::index);
  return arrangement;
}

}  // namespace driftless
