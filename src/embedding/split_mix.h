// SplitMix64 (Steele, Lea and Flood, 2014). Unlike the distributions of <random>, its values are the same
// with every standard library, which seeded models and faults depend on.
#pragma once

#include <cstdint>

namespace driftless {

inline constexpr uint64_t kFirstMixMultiplier = 0xBF58476D1CE4E5B9;
inline constexpr uint64_t kSecondMixMultiplier = 0x94D049BB133111EB;

// Bits is uint64_t or a vector of it.
template <typename Bits>
[[gnu::always_inline]] constexpr Bits mix_bits(Bits value) {
  value = (value ^ (value >> 30)) * kFirstMixMultiplier;
  value = (value ^ (value >> 27)) * kSecondMixMultiplier;
  return value ^ (value >> 31);
}

class SplitMix {
 public:
  // Generators with equal seeds and different streams are independent.
  explicit SplitMix(uint64_t seed, uint64_t stream = 0) : state_(mix_bits(mix_bits(seed) + stream)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  // Uniform in [0, count).
  uint32_t draw_index(uint32_t count) { return (draw_bits() >> 32) * count >> 32; }
  bool draw_boolean(float probability) {
    return static_cast<float>(static_cast<int32_t>(draw_bits() >> 40)) < probability * 0x1p24F;
  }
  // Uniform in [-1, 1).
  double draw_signed_unit() { return static_cast<double>(static_cast<int64_t>(draw_bits()) >> 11) * 0x1p-52; }

 private:
  uint64_t state_;
};

}  // namespace driftless
