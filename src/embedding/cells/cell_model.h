// The cell stage of format 3: it reduces a passage's code to a cell, and to coordinates along that cell's
// axes.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "embedding/kernels/embedding_kernel.h"
#include "scoring/cell_vector.h"

namespace driftless {

template <size_t BlockRowCount>
class PackedMatrix;

struct CellPosition {
  uint8_t cell = 0;
  CellCoordinates coordinates{};
};

// The checksums of a pristine CellModel. As for the weight table, the checksum of a matrix's products must
// equal the dot product of the code with these sums of its columns.
struct CellChecksums {
  using ColumnSums = std::array<uint32_t, kDimensionCount>;

  ColumnSums centers;
  std::vector<ColumnSums> axes;  // By cell.
};

// Immutable, and so thread-safe.
class CellModel {
 public:
  // centers holds a unit vector times 128 for each of axes.cell_count cells.
  CellModel(std::vector<Code> centers, CellAxes axes);
  ~CellModel();

  const std::vector<Code>& get_centers() const { return centers_; }
  const CellAxes& get_axes() const { return axes_; }
  CellChecksums compute_checksums() const;

  // Sets the position of each code. The coordinates have the length 127 * scale. With checksums, returns
  // false if a center, an axis that was read, or the arithmetic differs.
  bool locate_codes(std::span<const Code> codes, std::span<CellPosition> positions, EmbeddingKernel kernel,
                    double scale = 1, const CellChecksums* checksums = nullptr) const;

  // Returns for each code the dot product of its coordinates with the projection of query into its cell.
  std::vector<int32_t> score_codes(std::span<const Code> codes, const Code& query, EmbeddingKernel kernel,
                                   double scale) const;

 private:
  // A cell of few axes needs only one small block.
  static constexpr size_t kCenterBlockRowCount = 32;
  static constexpr size_t kAxisBlockRowCount = 16;

  template <size_t Bytes>
  std::array<int32_t, kMaxAxisCount> multiply_axes(const Code& code, size_t cell) const;

  std::vector<Code> centers_;
  CellAxes axes_;
  size_t blocks_per_cell_;
  std::array<uint8_t, kMaxCellCount> block_counts_{};  // By cell. The other blocks are all zero.
  std::unique_ptr<const PackedMatrix<kCenterBlockRowCount>> packed_centers_;
  std::unique_ptr<const PackedMatrix<kAxisBlockRowCount>> packed_axes_;
};

// The cells of an unfitted model, whose codes have no preferred direction: orthogonal pseudorandom axes.
std::shared_ptr<const CellModel> create_seeded_cells(uint64_t seed, uint32_t axis_count);

}  // namespace driftless
