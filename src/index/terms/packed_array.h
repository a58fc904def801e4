// Immutable arrays that use no more bits than their largest element needs.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "common/hash.h"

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

  size_t get_size_bytes() const { return bytes_.size(); }
  uint64_t compute_checksum(uint64_t seed) const { return hash_bytes(bytes_, seed + bit_count_); }

 private:
  size_t bit_count_ = 0;  // Per element.
  std::string bytes_;
};

class PackedStrings {
 public:
  PackedStrings() = default;
  explicit PackedStrings(std::span<const std::string_view> strings) {
    std::vector<uint32_t> offsets = {0};
    for (const std::string_view string : strings) {
      offsets.push_back(offsets.back() + string.size());
    }
    bytes_.reserve(offsets.back());
    for (const std::string_view string : strings) {
      bytes_ += string;
    }
    offsets_ = PackedArray(offsets);
  }

  std::string_view operator[](size_t index) const {
    const uint32_t begin = offsets_[index];
    return {&bytes_[begin], offsets_[index + 1] - begin};
  }

  // Returns the first index of the sorted range [begin, end) whose string is not less than key.
  uint32_t find_lower_bound(uint32_t begin, uint32_t end, std::string_view key) const {
    while (begin < end) {
      const uint32_t middle = begin + (end - begin) / 2;
      // Overlaps the cache misses of consecutive iterations.
      __builtin_prefetch(&bytes_[offsets_[begin + (middle - begin) / 2]]);
      __builtin_prefetch(&bytes_[offsets_[middle + 1 + (end - middle - 1) / 2]]);
      if ((*this)[middle] < key) {
        begin = middle + 1;
      } else {
        end = middle;
      }
    }
    return begin;
  }

  // The same by exponential search, for a result near begin.
  uint32_t find_near_lower_bound(uint32_t begin, uint32_t end, std::string_view key) const {
    uint32_t stride = 1;
    for (; stride <= end - begin && (*this)[begin + stride - 1] < key; stride *= 4) {
      begin += stride;
    }
    return find_lower_bound(begin, std::min(end, begin + stride - 1), key);
  }

  size_t get_size_bytes() const { return bytes_.size() + offsets_.get_size_bytes(); }
  uint64_t compute_checksum(uint64_t seed) const {
    return hash_bytes(bytes_, offsets_.compute_checksum(seed));
  }

 private:
  std::string bytes_;
  PackedArray offsets_;
};

}  // namespace driftless
