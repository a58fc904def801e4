// Vectors of kWidth lanes. The file of each instruction set defines kWidth and the function attribute
// DRIFTLESS_KERNEL, and includes this. It then defines the operations below, and includes the other .inc
// files, which are written once in these terms.
//
//   add_products(sums, unsigned_bytes, signed_bytes)   adds the dot product of each lane's four bytes
//   add_fine_products(...)                             the same for signed bytes divided by kQueryDivisor
//   add_saturated_products(...)                        the same for bytes that are not negative, or less
//   add_nibble_products(partial_sums, nibbles, signed_bytes)   the same for up to kMaxNibbleGroupCount groups
//   finish_nibble_products(partial_sums)               returns the sums, unchanged if kAreNibbleSumsFinal
//   add_broadcast_products(sums, biased_bytes, &four_signed_bytes)   with or without the bias, as
//                                                      kAreBroadcastProductsBiased says; no signed byte is -128
//   add_squares(sums, shorts)                          adds the squares of each lane's two values, up to 255
//   compare_at_most(left, right)                       returns one bit per lane
//   compute_square_roots(values)
//   load_unsigned_shorts(values)
//   shift_right(values, &bit_count)
//   store_selected(values, lane_mask, output)          returns the count; may overwrite kWidth elements

using Ints [[gnu::vector_size(kWidth * 4)]] = int32_t;
using UnsignedInts [[gnu::vector_size(kWidth * 4)]] = uint32_t;
using Floats [[gnu::vector_size(kWidth * 4)]] = float;
using Shorts [[gnu::vector_size(kWidth * 4)]] = int16_t;
using UnsignedShorts [[gnu::vector_size(kWidth * 4)]] = uint16_t;
using Bytes [[gnu::vector_size(kWidth * 4)]] = int8_t;
using UnsignedBytes [[gnu::vector_size(kWidth * 4)]] = uint8_t;

// Lanes<> consists of this many vectors.
constexpr size_t kPartCount = kLaneCount / kWidth;

constexpr size_t kMaxNibbleGroupCount = 8;

template <typename Value, size_t kCount>
[[DRIFTLESS_KERNEL]] auto load(const std::array<Value, kCount>& lanes, size_t part) {
  std::conditional_t<std::is_same_v<Value, float>, Floats, Ints> vector;
  std::memcpy(&vector, &lanes[part * kWidth], sizeof(vector));
  return vector;
}

template <typename Vector, typename Value, size_t kCount>
[[DRIFTLESS_KERNEL]] void store(Vector vector, std::array<Value, kCount>& lanes, size_t part) {
  std::memcpy(&lanes[part * kWidth], &vector, sizeof(vector));
}

[[DRIFTLESS_KERNEL]] inline Ints broadcast(const void* four_bytes) {
  int32_t bits = 0;
  std::memcpy(&bits, four_bytes, sizeof(bits));
  return Ints{} + bits;
}

template <typename Vector>
[[DRIFTLESS_KERNEL]] Vector select_minimum(Vector left, Vector right) {
  return left < right ? left : right;
}

template <typename Vector>
[[DRIFTLESS_KERNEL]] Vector select_maximum(Vector left, Vector right) {
  return left > right ? left : right;
}

[[DRIFTLESS_KERNEL]] inline Floats get_magnitudes(Floats values) {
  return Floats(Ints(values) & INT32_MAX);
}

[[DRIFTLESS_KERNEL]] inline Ints get_lane_numbers() {
  Ints numbers = {};
#pragma GCC unroll 16
  for (size_t lane = 0; lane < kWidth; ++lane) {
    numbers[lane] = static_cast<int32_t>(lane);
  }
  return numbers;
}

constexpr uint32_t make_lane_mask(size_t count, size_t max_count = kWidth) {
  return (uint32_t{1} << std::min(count, max_count)) - 1;
}

[[DRIFTLESS_KERNEL]] inline Ints load_list(const void* elements) {
  Ints vector;
  std::memcpy(&vector, elements, sizeof(vector));
  return vector;
}

[[DRIFTLESS_KERNEL]] inline void store_list(Ints vector, void* elements) {
  std::memcpy(elements, &vector, sizeof(vector));
}

// Into the first-level cache.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch(const void* address) {
  __builtin_prefetch(address);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_code(const BiasedCode& code) {
  prefetch(&code.components.front());
  prefetch(&code.components.back());
}
