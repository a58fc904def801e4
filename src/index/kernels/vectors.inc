// Vectors of kWidth lanes. The file of each instruction set defines kWidth and the function attribute
// DRIFTLESS_KERNEL, and includes this. It then defines the operations below, and includes the other .inc
// files, which are written once in these terms.
//
//   add_products(sums, unsigned_bytes, signed_bytes)   adds the dot product of each lane's four bytes
//   add_small_products(...)                            the same, for unsigned bytes below 128
//   compare_at_most(left, right)                       returns one bit per lane
//   compute_square_roots(values)
//   load_unsigned_shorts(values)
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

template <typename Value>
[[DRIFTLESS_KERNEL]] auto load(const Lanes<Value>& lanes, size_t part) {
  std::conditional_t<std::is_same_v<Value, float>, Floats, Ints> vector;
  std::memcpy(&vector, &lanes[part * kWidth], sizeof(vector));
  return vector;
}

template <typename Vector, typename Value>
[[DRIFTLESS_KERNEL]] void store(Vector vector, Lanes<Value>& lanes, size_t part) {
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

[[DRIFTLESS_KERNEL, maybe_unused]] inline size_t store_selected_serially(Ints values, uint32_t lane_mask,
                                                                        uint32_t* output) {
  size_t count = 0;
#pragma GCC unroll 16
  for (size_t lane = 0; lane < kWidth; ++lane) {
    output[count] = values[lane];
    count += lane_mask >> lane & 1;
  }
  return count;
}

// Into the second-level cache.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch(const void* address) {
  __builtin_prefetch(address, 0, 2);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_code(const BiasedCode& code) {
  prefetch(&code.components.front());
  prefetch(&code.components.back());
}
