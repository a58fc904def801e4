#include "embedding/cells/cell_model.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <cmath>
#include <limits>

#include "embedding/cells/packed_matrix.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

// Odd, so that no change of a single product is lost modulo 2^32.
constexpr std::array<uint32_t, kMaxCellCount> kRowMultipliers = [] {
  std::array<uint32_t, kMaxCellCount> multipliers{};
  for (size_t row = 0; row < multipliers.size(); ++row) {
    multipliers[row] = static_cast<uint32_t>(mix_bits(row + 1)) | 1;
  }
  return multipliers;
}();

CellChecksums::ColumnSums sum_columns(std::span<const Code> rows) {
  CellChecksums::ColumnSums sums{};
  for (size_t row = 0; row < rows.size(); ++row) {
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      sums[dimension] += kRowMultipliers[row] * static_cast<uint32_t>(rows[row][dimension]);
    }
  }
  return sums;
}

bool verify_products(std::span<const int32_t> products, const Code& code,
                     const CellChecksums::ColumnSums& column_sums) {
  uint32_t difference = 0;
  for (size_t row = 0; row < products.size(); ++row) {
    difference += kRowMultipliers[row] * static_cast<uint32_t>(products[row]);
  }
  for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
    difference -= column_sums[dimension] * static_cast<uint32_t>(code[dimension]);
  }
  return difference == 0;
}

// Returns the index of the first maximum. A product has at most 22 bits and a sign, which leaves 8 for it.
uint8_t find_maximum(std::span<const int32_t> products) {
  int32_t maximum = INT32_MIN;
  for (int32_t index = 0; index < static_cast<int32_t>(products.size()); ++index) {
    maximum = std::max(maximum, products[index] * 256 + (255 - index));
  }
  return 255 - (maximum & 255);
}

CellCoordinates normalize_coordinates(const std::array<int32_t, kMaxAxisCount>& products, double scale) {
  // Adding this constant rounds half to even.
  constexpr double kRoundingConstant = 1.5 / std::numeric_limits<double>::epsilon();
  constexpr double kLimit = INT8_MAX;
  int64_t squared_norm = 0;
  for (const int64_t product : products) {
    squared_norm += product * product;
  }
  const double factor = kLimit * scale / std::sqrt(static_cast<double>(std::max<int64_t>(squared_norm, 1)));
  CellCoordinates coordinates;
  for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
    const double scaled = std::min(std::max(products[axis] * factor, -kLimit), kLimit);
    coordinates[axis] =
        static_cast<int8_t>(static_cast<int32_t>((scaled + kRoundingConstant) - kRoundingConstant));
  }
  return coordinates;
}

// As project_query does.
int16_t round_projection(int32_t product) {
  return static_cast<int16_t>(std::min(std::max((product + 64) >> 7, -127), 127));
}

std::span<const Code> view_cell_axes(const CellAxes& axes, size_t cell) {
  return std::span(axes.axes).subspan(cell * axes.axis_count, axes.axis_count);
}

}  // namespace

CellModel::CellModel(std::vector<Code> centers, CellAxes axes)
    : centers_(std::move(centers)),
      axes_(std::move(axes)),
      blocks_per_cell_((axes_.axis_count + kAxisBlockRowCount - 1) / kAxisBlockRowCount),
      packed_centers_(std::make_unique<PackedMatrix<kCenterBlockRowCount>>(centers_)) {
  static_assert(kMaxAxisCount % kAxisBlockRowCount == 0 && kMaxCellCount % kCenterBlockRowCount == 0);
  DRIFTLESS_CHECK(centers_.size() == axes_.cell_count && axes_.cell_count <= kMaxCellCount &&
                  axes_.axis_count <= kMaxAxisCount);
  std::vector<Code> rows(axes_.cell_count * blocks_per_cell_ * kAxisBlockRowCount);
  for (size_t cell = 0; cell < axes_.cell_count; ++cell) {
    std::ranges::copy(view_cell_axes(axes_, cell),
                      rows.data() + cell * blocks_per_cell_ * kAxisBlockRowCount);
    for (size_t axis = 0; axis < axes_.axis_count; ++axis) {
      if (view_cell_axes(axes_, cell)[axis] != Code{}) {
        block_counts_[cell] = axis / kAxisBlockRowCount + 1;
      }
    }
  }
  packed_axes_ = std::make_unique<PackedMatrix<kAxisBlockRowCount>>(rows);
}

CellModel::~CellModel() = default;

CellChecksums CellModel::compute_checksums() const {
  CellChecksums checksums = {.centers = sum_columns(centers_)};
  for (size_t cell = 0; cell < axes_.cell_count; ++cell) {
    checksums.axes.push_back(sum_columns(view_cell_axes(axes_, cell)));
  }
  return checksums;
}

template <size_t Bytes>
std::array<int32_t, kMaxAxisCount> CellModel::multiply_axes(const Code& code, size_t cell) const {
  std::array<int32_t, kMaxAxisCount> products{};
  packed_axes_->multiply<Bytes>(code, cell * blocks_per_cell_,
                                std::min<size_t>(block_counts_[cell], blocks_per_cell_), products.data());
  return products;
}

bool CellModel::locate_codes(std::span<const Code> codes, std::span<CellPosition> positions,
                             EmbeddingKernel kernel, double scale, const CellChecksums* checksums) const {
  DRIFTLESS_CHECK(codes.size() == positions.size());
  return run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    bool is_verified = checksums == nullptr || checksums->axes.size() == axes_.cell_count;
    // Two passes, so that the centers stay in the L1 cache.
    for (size_t index = 0; index < codes.size(); ++index) {
      std::array<int32_t, kMaxCellCount> buffer;
      packed_centers_->multiply<Bytes>(codes[index], 0, packed_centers_->get_block_count(), buffer.data());
      const std::span<const int32_t> products(buffer.data(), axes_.cell_count);
      const uint8_t cell = positions[index].cell = find_maximum(products);
      packed_axes_->prefetch_blocks(cell * blocks_per_cell_, block_counts_[cell]);
      is_verified = is_verified &&
                    (checksums == nullptr || verify_products(products, codes[index], checksums->centers));
    }
    for (size_t index = 0; index < codes.size(); ++index) {
      CellPosition& position = positions[index];
      const auto products = multiply_axes<Bytes>(codes[index], position.cell);
      position.coordinates = normalize_coordinates(products, scale);
      is_verified = is_verified && (checksums == nullptr ||
                                    verify_products(products, codes[index], checksums->axes[position.cell]));
    }
    return is_verified;
  });
}

std::vector<int32_t> CellModel::score_codes(std::span<const Code> codes, const Code& query,
                                            EmbeddingKernel kernel, double scale) const {
  std::vector<CellPosition> positions(codes.size());
  locate_codes(codes, positions, kernel, scale);
  std::vector<int32_t> scores(codes.size());
  run_with_kernel(kernel, [&]<size_t Bytes>(RegisterSize<Bytes>) {
    // The hits of a search lie in few cells.
    std::array<std::array<int16_t, kMaxAxisCount>, kMaxCellCount> projections;
    std::bitset<kMaxCellCount> is_projected;
    for (size_t index = 0; index < positions.size(); ++index) {
      const auto& [cell, coordinates] = positions[index];
      if (!is_projected[cell]) {
        is_projected[cell] = true;
        std::ranges::transform(multiply_axes<Bytes>(query, cell), projections[cell].begin(),
                               [](int32_t product) { return round_projection(product); });
      }
      int32_t score = 0;
      for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
        score += projections[cell][axis] * coordinates[axis];
      }
      scores[index] = score;
    }
  });
  return scores;
}

std::shared_ptr<const CellModel> create_seeded_cells(uint64_t seed, uint32_t axis_count) {
  constexpr int8_t kComponent = 11;  // 128 / sqrt(kDimensionCount)
  CellAxes axes = {.cell_count = kMaxCellCount, .axis_count = axis_count};
  std::vector<Code> centers;
  SplitMix generator(~seed);
  // Rows of a Hadamard matrix, whose columns get other signs in each cell. The first is the center.
  for (size_t cell = 0; cell < axes.cell_count; ++cell) {
    Code& center = centers.emplace_back();
    for (int8_t& component : center) {
      component = static_cast<int8_t>(generator.draw_boolean(0.5F) ? kComponent : -kComponent);
    }
    for (size_t axis = 0; axis < axis_count; ++axis) {
      Code& row = axes.axes.emplace_back();
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        row[dimension] =
            static_cast<int8_t>(center[dimension] * (1 - 2 * (std::popcount(axis & dimension) % 2)));
      }
    }
  }
  return std::make_shared<CellModel>(std::move(centers), std::move(axes));
}

}  // namespace driftless
