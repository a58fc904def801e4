// The product of a byte matrix and a code, in exact integer arithmetic on every kernel.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/types.h"
#include "embedding/kernels/register_operations.h"

namespace driftless {

// A code's components as the pairs of 16-bit factors that PackedMatrix multiplies by.
struct CodeFactors {
  explicit CodeFactors(const Code& code) {
    std::array<int16_t, kDimensionCount / 2> pairs;
    std::memcpy(pairs.data(), code.data(), sizeof(code));
    for (size_t index = 0; index < pairs.size(); ++index) {
      even[index] = static_cast<int16_t>(static_cast<int16_t>(pairs[index] << 8) >> 8);
      odd[index] = static_cast<int16_t>(pairs[index] >> 8);
    }
  }

  std::array<int16_t, kDimensionCount / 2> even;
  std::array<int16_t, kDimensionCount / 2> odd;
};

// Rows of kDimensionCount bytes, transposed in blocks so that each lane of a register computes one row.
class PackedMatrix {
 public:
  static constexpr size_t kBlockRowCount = 32;

  // Pads the last block with copies of the last row.
  explicit PackedMatrix(std::span<const Code> rows)
      : blocks_((rows.size() + kBlockRowCount - 1) / kBlockRowCount) {
    for (size_t row = 0; row < get_padded_row_count(); ++row) {
      for (size_t group = 0; group < kGroupCount; ++group) {
        std::copy_n(&rows[std::min(row, rows.size() - 1)][group * kGroupSize], kGroupSize,
                    blocks_[row / kBlockRowCount].entries[group][row % kBlockRowCount]);
      }
    }
  }

  size_t get_padded_row_count() const { return blocks_.size() * kBlockRowCount; }

  // Writes get_padded_row_count() dot products.
  template <size_t Bytes>
  void multiply(const CodeFactors& factors, int32_t* products) const {
    constexpr size_t kRegisterCount = std::min<size_t>(kBlockRowCount * kGroupSize / Bytes, 4);
    // Independent sums hide the latency of the multiplications.
    constexpr size_t kChainCount = 8 / kRegisterCount;
    for (size_t row = 0; row < get_padded_row_count(); row += kRegisterCount * Bytes / kGroupSize) {
      Int32Register<Bytes> sums[kChainCount][kRegisterCount] = {};
      const Block& block = blocks_[row / kBlockRowCount];
      for (size_t first_group = 0; first_group < kGroupCount; first_group += kChainCount / 2) {
#pragma GCC unroll 4
        for (size_t index = 0; index < kChainCount / 2 * kRegisterCount; ++index) {
          const size_t offset = index / kRegisterCount;
          const size_t group = first_group + offset;
          const Int16Register<Bytes> entries = reinterpret_cast<const Int16Register<Bytes>*>(
              block.entries[group][row % kBlockRowCount])[index % kRegisterCount];
          add_dot_products(entries << 8 >> 8, load_factor_pair(&factors.even[2 * group]),
                           sums[2 * offset][index % kRegisterCount]);
          add_dot_products(entries >> 8, load_factor_pair(&factors.odd[2 * group]),
                           sums[2 * offset + 1][index % kRegisterCount]);
        }
      }
#pragma GCC unroll 8
      for (size_t index = kRegisterCount; index < kChainCount * kRegisterCount; ++index) {
        sums[0][index % kRegisterCount] += sums[index / kRegisterCount][index % kRegisterCount];
      }
#pragma GCC unroll 4
      for (size_t index = 0; index < kRegisterCount; ++index) {
        const Int32Register<Bytes> sum = sums[0][index];
        std::memcpy(products + row + index * Bytes / kGroupSize, &sum, Bytes);
      }
    }
  }

 private:
  // The successive entries of a row that share a 32-bit lane.
  static constexpr size_t kGroupSize = 4;
  static constexpr size_t kGroupCount = kDimensionCount / kGroupSize;

  struct alignas(64) Block {
    int8_t entries[kGroupCount][kBlockRowCount][kGroupSize];
  };

  std::vector<Block> blocks_;
};

}  // namespace driftless
