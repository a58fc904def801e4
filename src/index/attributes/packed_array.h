// Immutable arrays that use no more bits than their largest element needs.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "common/hash.h"
#include "index/prefetch.h"

namespace driftless {

class PackedArray {
 public:
  PackedArray() = default;
  explicit PackedArray(std::span<const uint32_t> values)
      : bit_count_(values.empty() ? 0 : std::bit_width(std::ranges::max(values))),
        bytes_(values.size() * bit_count_ / 8 + sizeof(uint64_t), '\0') {
    static_assert(std::endian::native == std::endian::little);
    uint64_t word = 0;
    for (size_t bit = 0; const uint32_t value : values) {
      word |= uint64_t{value} << (bit % 8);
      std::memcpy(&bytes_[bit / 8], &word, sizeof(word));
      word >>= (bit % 8 + bit_count_) / 8 * 8;
      bit += bit_count_;
    }
  }

  uint32_t operator[](size_t index) const {
    const size_t bit = index * bit_count_;
    uint64_t word = 0;
    std::memcpy(&word, &bytes_[bit / 8], sizeof(word));
    return word >> (bit % 8) & ((uint64_t{1} << bit_count_) - 1);
  }

  void prefetch_element(size_t index) const { prefetch_address(&bytes_[index * bit_count_ / 8]); }

  size_t get_size_bytes() const { return bytes_.size(); }
  uint64_t compute_checksum(uint64_t seed) const { return hash_bytes(bytes_, seed + bit_count_); }

 private:
  size_t bit_count_ = 0;  // Per element.
  std::string bytes_;
};

// The elements must have no padding.
template <typename Array>
std::string_view view_element_bytes(const Array& elements) {
  return {reinterpret_cast<const char*>(elements.data()), std::span(elements).size_bytes()};
}

template <typename Array>
uint64_t hash_elements(const Array& elements, uint64_t seed) {
  return hash_bytes(view_element_bytes(elements), seed);
}

}  // namespace driftless
