// The weighted sum of a text's rows and its projection, in exact integer arithmetic.
#pragma once

#include <span>

#include "embedding/kernels/register_operations.h"
#include "embedding/model/model_parameters.h"

namespace driftless {

// A sum of this many rows fits in SplitSum.
inline constexpr size_t kMaxSummedRowCount =
    (INT32_MAX - (1 << 15)) / (128 * kMaxRowWeight * kMaxFrequencyWeight);
// The number of rows in a sum is a multiple of this.
inline constexpr size_t kRowGroupSize = 4;
static_assert(kMaxSummedRowCount % kRowGroupSize == 0);

// Component i is 65,536 * halves[1][i] + halves[0][i]. The processor multiplies 16-bit integers fastest.
struct SplitSum {
  std::array<AlignedRow<int16_t>, 2> halves;
};

// Within each 16 bytes, alternates the four elements of left and of right from index First on.
template <size_t First, typename Vector, size_t... Index>
Vector interleave_elements(const Vector& left, const Vector& right,
                           std::index_sequence<Index...> /*indexes*/) {
  return __builtin_shufflevector(left, right,
                                 (Index % 2 * sizeof...(Index) + Index / 8 * 8 + First + Index % 8 / 2)...);
}

// Each 16 bytes of even_sums and odd_sums hold eight components. These groups are 16 components apart.
template <size_t Bytes>
void store_split_sums(const Int32Register<Bytes>& even_sums, const Int32Register<Bytes>& odd_sums,
                      size_t first_component, SplitSum& sum) {
  const Int32Register<Bytes> halves[2] = {
      (even_sums & 0xFFFF) | odd_sums << 16,
      (((even_sums + 0x8000) >> 16) & 0xFFFF) | ((odd_sums + 0x8000) & ~0xFFFF)};
#pragma GCC unroll 8
  for (size_t offset = 0; offset < 2 * Bytes; offset += 16) {
    std::memcpy(&sum.halves[offset / Bytes][first_component + offset % Bytes],
                reinterpret_cast<const char*>(halves) + offset, 16);
  }
}

using RowPointer = const AlignedRow<int8_t>*;

// Sets sum to the sum of coefficients[i] * *rows[i]. rows.size() must be at most kMaxSummedRowCount. One
// multiplication covers a component of two rows.
template <size_t Bytes>
void sum_weighted_rows(std::span<const RowPointer> rows, const int16_t* coefficients, SplitSum& sum) {
  using Entries = Int16Register<Bytes>;
  constexpr size_t kRegisterCount = 2;
  constexpr std::make_index_sequence<Bytes / 2> kIndexes;
  // With its sign bit flipped, an even component and the next one read as 256 * odd + even + 128. Multiplying
  // that spares two shifts, and the even sums follow from it modulo 2^32.
  uint32_t offset_sum = 0;
  for (size_t first = 0; first < rows.size(); first += kRowGroupSize) {
    uint64_t group = 0;
    std::memcpy(&group, coefficients + first, sizeof(group));
    group = (group & 0x0000FFFF0000FFFF) + (group >> 16 & 0x0000FFFF0000FFFF);
    offset_sum += 128 * static_cast<uint32_t>(group + (group >> 32));
  }
#pragma GCC unroll 4
  for (size_t column = 0; column < kDimensionCount; column += kRegisterCount * Bytes) {
    Int32Register<Bytes> pair_sums[2 * kRegisterCount] = {};
    Int32Register<Bytes> odd_sums[2 * kRegisterCount] = {};
    for (size_t row_index = 0; row_index < rows.size(); row_index += 2) {
      const auto* first = reinterpret_cast<const Entries*>(rows[row_index]->data() + column);
      const auto* second = reinterpret_cast<const Entries*>(rows[row_index + 1]->data() + column);
      const int32_t factors = load_factor_pair(&coefficients[row_index]);
#pragma GCC unroll 4
      for (size_t index = 0; index < 2 * kRegisterCount; ++index) {
        const Entries left = first[index / 2] ^ 0x80;
        const Entries right = second[index / 2] ^ 0x80;
        const Entries entries = index % 2 == 0 ? interleave_elements<0>(left, right, kIndexes)
                                               : interleave_elements<4>(left, right, kIndexes);
        add_dot_products(entries, factors, pair_sums[index]);
        add_dot_products(entries >> 8, factors, odd_sums[index]);
      }
    }
#pragma GCC unroll 4
    for (size_t index = 0; index < 2 * kRegisterCount; ++index) {
      using Sums = Uint32Register<Bytes>;
      const Sums even_sums = reinterpret_cast<Sums>(pair_sums[index]) -
                             (reinterpret_cast<Sums>(odd_sums[index]) << 8) - offset_sum;
      store_split_sums<Bytes>(reinterpret_cast<Int32Register<Bytes>>(even_sums), odd_sums[index],
                              column + index / 2 * Bytes + index % 2 * 8, sum);
    }
  }
}

// With byte products, one multiplication covers a component of four rows and a byte of their coefficients.
template <>
[[gnu::target("avx512bw,avx512vnni,bmi2")]] inline void sum_weighted_rows<64>(
    std::span<const RowPointer> rows, const int16_t* coefficients, SplitSum& sum) {
  using Entries = Int32Register<64>;
  constexpr size_t kRegisterCount = kDimensionCount / 64 * kRowGroupSize;
  Entries low_sums[kRegisterCount] = {};
  Entries high_sums[kRegisterCount] = {};
  for (size_t first = 0; first < rows.size(); first += kRowGroupSize) {
    uint64_t factors = 0;
    std::memcpy(&factors, &coefficients[first], sizeof(factors));
    const auto low_factors = static_cast<int32_t>(_pext_u64(factors, 0x00FF00FF00FF00FF));
    const auto high_factors = static_cast<int32_t>(_pext_u64(factors, 0xFF00FF00FF00FF00));
#pragma GCC unroll 2
    for (size_t half = 0; half < kDimensionCount / 64; ++half) {
      Entries entries[kRowGroupSize];
#pragma GCC unroll 4
      for (size_t index = 0; index < kRowGroupSize; ++index) {
        entries[index] = reinterpret_cast<const Entries*>(rows[first + index]->data())[half];
      }
      interleave_rows(entries);
#pragma GCC unroll 4
      for (size_t index = 0; index < kRowGroupSize; ++index) {
        add_byte_products(entries[index], low_factors, low_sums[half * kRowGroupSize + index]);
        add_byte_products(entries[index], high_factors, high_sums[half * kRowGroupSize + index]);
      }
    }
  }
#pragma GCC unroll 4
  for (size_t index = 0; index < kRegisterCount; index += 2) {
    const Entries first = low_sums[index] + (high_sums[index] << 8);
    const Entries second = low_sums[index + 1] + (high_sums[index + 1] << 8);
    store_split_sums<64>(
        __builtin_shufflevector(first, second, 0, 2, 16, 18, 4, 6, 20, 22, 8, 10, 24, 26, 12, 14, 28, 30),
        __builtin_shufflevector(first, second, 1, 3, 17, 19, 5, 7, 21, 23, 9, 11, 25, 27, 13, 15, 29, 31),
        index / kRowGroupSize * 64 + index % kRowGroupSize * 4, sum);
  }
}

// Adds the product of sum and the projection matrix to output.
template <size_t Bytes>
void add_projected_sum(const Projection& projection, const SplitSum& sum, AlignedRow<double>& output) {
  constexpr size_t kRegisterCount = 8;
  constexpr size_t kColumnCount = kRegisterCount * Bytes / sizeof(int32_t);
  // Only AVX-512 has the registers for the sums of both halves.
  constexpr size_t kHalfCount = Bytes == 64 ? 2 : 1;
  for (size_t column = 0; column < kDimensionCount; column += kColumnCount) {
    alignas(Bytes) int32_t halves[2][kColumnCount];
    for (size_t first_half = 0; first_half < 2; first_half += kHalfCount) {
      Int32Register<Bytes> accumulators[kHalfCount * kRegisterCount] = {};
      const Projection::InputPair* input_pair = &projection.get_input_pair(0);
#pragma GCC unroll 2
      for (size_t input = 0; input < kDimensionCount; input += 2, ++input_pair) {
        const auto* entries = reinterpret_cast<const Int16Register<Bytes>*>(input_pair->data() + column);
#pragma GCC unroll 16
        for (size_t index = 0; index < kHalfCount * kRegisterCount; ++index) {
          add_dot_products(entries[index / kHalfCount],
                           load_factor_pair(&sum.halves[first_half + index % kHalfCount][input]),
                           accumulators[index]);
        }
      }
#pragma GCC unroll 16
      for (size_t index = 0; index < kHalfCount * kRegisterCount; ++index) {
        reinterpret_cast<Int32Register<Bytes>*>(halves[first_half + index % kHalfCount])[index / kHalfCount] =
            accumulators[index];
      }
    }
    for (size_t index = 0; index < kColumnCount; ++index) {
      output[column + index] += 65536.0 * halves[1][index] + halves[0][index];
    }
  }
}

}  // namespace driftless
