// Vectors of kWidth 32-bit lanes. The file of each instruction set defines kWidth and the function attribute
// DRIFTLESS_KERNEL, and includes this. It then defines the operations below, and includes stages.inc.
//
//   add_products(sums, stored, query)        adds the dot product of each lane's four signed bytes, with
//                                            a constant added to the stored ones; no query byte is -128
//   add_unsigned_products(sums, stored, query) the same without a constant, for query bytes from 0 to 127
//   multiply_quad(stored, query, axis_count) returns the dot products of four rows, and may read 8 bytes more
//   select_where(mask, part, values)         clears the bytes whose bit is not set, in that part of 64 bytes
//   compare_at_least(left, right)            returns one bit per lane, or per byte
//   multiply_add(left, right, addends)       may round once or twice
//   spread_low_bytes(values)                 copies the lowest byte of each lane to its other three
//   load_widened(bytes)                      loads one unsigned byte per lane; load_widened_quad() loads four
//   find_nonzero_masks(masks)                returns one bit per 64-bit lane
//   TileLookup(tiles).test_slots(slots)      returns a bit for each of 64 slots, which is set if its tile is
//   compute_square_roots(values), subtract_saturating(left, right), is_zero(bytes)

// GCC 12 can take a loop's stores for accesses through a null pointer, conclude that the function has no
// effect, and delete its calls.
#ifdef __clang__
#define DRIFTLESS_NOINLINE gnu::noinline
#else
#define DRIFTLESS_NOINLINE gnu::noipa
#endif

using Ints [[gnu::vector_size(kWidth * 4)]] = int32_t;
using UnsignedInts [[gnu::vector_size(kWidth * 4)]] = uint32_t;
using Floats [[gnu::vector_size(kWidth * 4)]] = float;
using Bytes [[gnu::vector_size(kWidth * 4)]] = uint8_t;
using LaneMasks [[gnu::vector_size(kWidth * 4)]] = LaneMask;
using QuadInts [[gnu::vector_size(kQuadRowCount * 4)]] = int32_t;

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

template <typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Vector select_minimum(Vector left, Vector right) {
  return left < right ? left : right;
}

template <typename Element, typename Vector>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Element find_maximum(Vector values) {
  std::array<Element, sizeof(Vector) / sizeof(Element)> elements;
  store(values, &elements);
  Element maximum = std::numeric_limits<Element>::min();
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
  for (const Element element : elements) {
    maximum = std::max(maximum, element);
  }
  return maximum;
}

// Unlike an addition to zeros, it needs no arithmetic.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Floats broadcast(float value) {
  return value - Floats{};
}
