// Pseudorandom numbers that are the same on every machine, and cheap to seed once per item.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <span>

#include "common/hash.h"

namespace driftless {

// Keeps the numbers of different uses of one seed independent.
enum class RandomPurpose : uint64_t {
  kPassageText,
  kPassageMetadata,
  kQuery,
  kPopularQuery,
  kSchedule,
  kQueryOptions,
  kContract,
  kBoilerplate,
  kWrittenPassage,
  kUnseenWord
};

// Maps a uniform fraction to a rank in [1, rank_count], with a probability of about 1 / rank.
inline uint64_t compute_zipf_rank(double fraction, uint64_t rank_count) {
  return static_cast<uint64_t>(std::pow(rank_count + 1, fraction));
}

class RandomStream {
 public:
  RandomStream(uint64_t seed, RandomPurpose purpose, uint64_t item_index)
      : state_{seed, to_underlying(purpose), item_index, 0} {}

  uint64_t draw_bits() {
    ++state_.back();
    return hash_bytes({reinterpret_cast<const char*>(state_.data()), sizeof(state_)});
  }
  // Uniform in [minimum, maximum].
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_bits() % (maximum - minimum + 1);
  }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  uint64_t draw_zipf_rank(uint64_t rank_count) { return compute_zipf_rank(draw_fraction(), rank_count); }

  template <typename Range>
  const auto& draw_element(const Range& elements) {
    return elements[draw_bits() % elements.size()];
  }

 private:
  std::array<uint64_t, 4> state_;
};

}  // namespace driftless
