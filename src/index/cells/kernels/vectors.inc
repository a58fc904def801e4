// Vectors of kWidth 32-bit lanes. The file of each instruction set defines kWidth and the function attribute
// DRIFTLESS_KERNEL, and includes this. It then defines the operations below, and includes stages.inc.
//
//   add_products(sums, stored, query)       adds the dot product of each lane's four signed bytes, with
//                                           kProductBias added to the stored ones; no query byte is -128
//   multiply_quad(stored, query, axis_count) returns the dot products of four rows, and may read 8 bytes more
//   add_pairs(left, right)                  returns the sums of adjacent lanes, first those of left
//   add_where(bytes, mask, addends)         adds to the bytes whose bit is set
//   compare_at_least(left, right)           returns one bit per lane, or per byte
//   load_widened(bytes)                     loads one unsigned byte per lane; load_widened_quad() loads four
//   select_by_bit(words, index)             returns that bit of each of 16 words
//   sum_selected(bytes, mask)               adds those of 16 bytes whose bit is set
//   compute_square_roots(values)

using Ints [[gnu::vector_size(kWidth * 4)]] = int32_t;
using UnsignedInts [[gnu::vector_size(kWidth * 4)]] = uint32_t;
using Floats [[gnu::vector_size(kWidth * 4)]] = float;
using Bytes [[gnu::vector_size(kWidth * 4)]] = uint8_t;
using QuadInts [[gnu::vector_size(kQuadRowCount * 4)]] = int32_t;
using TermWords = std::array<uint64_t, kMaxQueryTermCount>;
using TermBytes = std::array<uint8_t, kMaxQueryTermCount>;
static_assert(kMaxQueryTermCount == 16);

// A cache line consists of this many vectors.
constexpr size_t kPartCount = sizeof(CacheLine) / sizeof(Ints);

template <typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Vector load(const void* address, size_t index = 0) {
  Vector vector;
  std::memcpy(&vector, static_cast<const std::byte*>(address) + index * sizeof(vector), sizeof(vector));
  return vector;
}

template <typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void store(Vector vector, void* address, size_t index = 0) {
  std::memcpy(static_cast<std::byte*>(address) + index * sizeof(vector), &vector, sizeof(vector));
}

template <typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Vector select_maximum(Vector left, Vector right) {
  return left > right ? left : right;
}
