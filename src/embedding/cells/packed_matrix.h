// The product of a byte matrix and a code, in exact integer arithmetic on every kernel.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <vector>

#include "common/types.h"
#include "embedding/kernels/prefetch.h"
#include "embedding/kernels/register_operations.h"

namespace driftless {

// Rows of kDimensionCount bytes, transposed in blocks so that each lane of a register computes one row.
template <size_t BlockRowCount>
class PackedMatrix {
 public:
  static constexpr size_t kBlockRowCount = BlockRowCount;

  // Pads the last block with rows of zeros.
  explicit PackedMatrix(std::span<const Code> rows)
      : blocks_((rows.size() + kBlockRowCount - 1) / kBlockRowCount) {
    for (size_t row = 0; row < rows.size(); ++row) {
      Block& block = blocks_[row / kBlockRowCount];
      for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
        block.entries[dimension / kGroupSize][row % kBlockRowCount][dimension % kGroupSize] =
            rows[row][dimension];
        block.offsets[row % kBlockRowCount] -= 128 * rows[row][dimension];
        block.may_saturate |=
            std::abs(rows[row][dimension]) + std::abs(rows[row][dimension ^ 1]) > INT16_MAX / 255;
      }
      block.max_squared_norm = std::max<int64_t>(block.max_squared_norm, compute_squared_norm(rows[row]));
    }
  }

  void prefetch_blocks(size_t first_block, size_t block_count) const {
    prefetch_cache_lines(blocks_.data() + first_block, block_count * sizeof(Block));
  }

  // Writes kBlockRowCount dot products for each of block_count blocks.
  template <size_t Bytes>
  void multiply(const Code& code, size_t first_block, size_t block_count, int32_t* products) const {
    const std::span<const Block> blocks = std::span(blocks_).subspan(first_block, block_count);
    if constexpr (Bytes == 32) {
      const Factors<64> byte_factors(code);
      const int64_t squared_norm = compute_squared_norm(code);
      for (const Block& block : blocks) {
        // By the Cauchy-Schwarz inequality. It holds for the unit vectors of a model.
        if (!block.may_saturate && block.max_squared_norm * squared_norm <= INT16_MAX * INT16_MAX) {
          multiply_in_16_bits<Bytes>(block, byte_factors, products);
        } else {
          multiply_block<Bytes>(block, Factors<Bytes>(code), products);
        }
        products += kBlockRowCount;
      }
    } else {
      const Factors<Bytes> factors(code);
      for (const Block& block : blocks) {
        multiply_block<Bytes>(block, factors, products);
        products += kBlockRowCount;
      }
    }
  }

  size_t get_block_count() const { return blocks_.size(); }

 private:
  // The successive entries of a row that share a 32-bit lane.
  static constexpr size_t kGroupSize = 4;
  static constexpr size_t kGroupCount = kDimensionCount / kGroupSize;

  struct alignas(64) Block {
    int8_t entries[kGroupCount][kBlockRowCount][kGroupSize];
    int32_t offsets[kBlockRowCount];  // Cancel the 128 that makes each factor unsigned.
    int64_t max_squared_norm;         // Of any row.
    bool may_saturate;                // Whether add_byte_pair_products can, with some factors.
  };

  // A code's components plus 128, by group.
  template <size_t Bytes>
  struct Factors {
    explicit Factors(const Code& code) {
      std::memcpy(groups.data(), code.data(), sizeof(code));
      for (size_t group = 0; group < kGroupCount; ++group) {
        groups[group] ^= static_cast<int32_t>(0x80808080);
        if constexpr (Bytes != 64) {
          odd_components[group] = (groups[group] >> 8) & 0x00FF00FF;
          groups[group] &= 0x00FF00FF;
        }
      }
    }

    void add_products(const Int32Register<Bytes>& entries, size_t group, Int32Register<Bytes>& sums) const {
      if constexpr (Bytes == 64) {
        add_byte_products(entries, groups[group], sums);
      } else {
        const auto pairs = reinterpret_cast<Int16Register<Bytes>>(entries);
        add_dot_products(pairs << 8 >> 8, groups[group], sums);
        add_dot_products(pairs >> 8, odd_components[group], sums);
      }
    }

    std::array<int32_t, kGroupCount> groups;
    std::array<int32_t, kGroupCount> odd_components;  // Without byte products, groups has only the even ones.
  };

  template <size_t Bytes>
  static void multiply_block(const Block& block, const Factors<Bytes>& factors, int32_t* products) {
    using Sums = Int32Register<Bytes>;
    constexpr size_t kRegisterCount = kBlockRowCount * kGroupSize / Bytes;
    // Eight independent sums hide the latency of the multiplications.
    constexpr size_t kChainCount = 8 / kRegisterCount;
    Sums sums[kChainCount * kRegisterCount] = {};
    for (size_t first_group = 0; first_group < kGroupCount; first_group += kChainCount) {
      const auto* entries = reinterpret_cast<const Sums*>(block.entries[first_group]);
#pragma GCC unroll 8
      for (size_t index = 0; index < kChainCount * kRegisterCount; ++index) {
        factors.add_products(entries[index], first_group + index / kRegisterCount, sums[index]);
      }
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < kRegisterCount; ++index) {
      Sums total = reinterpret_cast<const Sums*>(block.offsets)[index];
#pragma GCC unroll 4
      for (size_t chain = 0; chain < kChainCount; ++chain) {
        total += sums[chain * kRegisterCount + index];
      }
      std::memcpy(products + index * Bytes / kGroupSize, &total, Bytes);
    }
  }

  // Each dot product must fit in 16 bits. Partial sums may wrap around.
  template <size_t Bytes>
  static void multiply_in_16_bits(const Block& block, const Factors<64>& factors, int32_t* products) {
    constexpr size_t kRegisterCount = kBlockRowCount * kGroupSize / Bytes;
    Int16Register<Bytes> sums[kRegisterCount] = {};
#pragma GCC unroll 32
    for (size_t group = 0; group < kGroupCount; ++group) {
      const auto* entries = reinterpret_cast<const Int32Register<Bytes>*>(block.entries[group]);
#pragma GCC unroll 4
      for (size_t index = 0; index < kRegisterCount; ++index) {
        add_byte_pair_products(entries[index], factors.groups[group], sums[index]);
      }
    }
#pragma GCC unroll 4
    for (size_t index = 0; index < kRegisterCount; ++index) {
      auto total = reinterpret_cast<const Int32Register<Bytes>*>(block.offsets)[index];
      add_dot_products(sums[index], 0x00010001, total);
      total = total << 16 >> 16;
      std::memcpy(products + index * Bytes / kGroupSize, &total, Bytes);
    }
  }

  static int32_t compute_squared_norm(const Code& code) {
    int32_t squared_norm = 0;
    for (const int8_t component : code) {
      squared_norm += component * component;
    }
    return squared_norm;
  }

  std::vector<Block> blocks_;
};

}  // namespace driftless
