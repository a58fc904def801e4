// The offsets of consecutive blocks in a file, in about two bytes each. Private to this module.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace driftless {

// Holds fewer than 65,536 blocks.
class BlockOffsets {
 public:
  void reserve(size_t block_count) { low_ends_.reserve(block_count); }
  void append_block(size_t size_bytes) {
    const size_t end = get_offset(get_block_count()) + size_bytes;
    low_ends_.push_back(static_cast<uint16_t>(end));
    carry_indexes_.resize(end >> kLowBits, static_cast<uint16_t>(get_block_count()));
  }

  size_t get_block_count() const { return low_ends_.size(); }
  // The index get_block_count() gives the end of the last block.
  size_t get_offset(size_t index) const {
    const size_t carry_count = std::ranges::upper_bound(carry_indexes_, index) - carry_indexes_.begin();
    return index == 0 ? 0 : carry_count << kLowBits | low_ends_[index - 1];
  }
  size_t get_size_bytes(size_t index) const { return get_offset(index + 1) - get_offset(index); }
  void prefetch_offset(size_t index) const {
    __builtin_prefetch(low_ends_.data() + index);
    __builtin_prefetch(carry_indexes_.data());
    __builtin_prefetch(carry_indexes_.data() + carry_indexes_.size());
  }

 private:
  static constexpr int kLowBits = 16;

  std::vector<uint16_t> low_ends_;       // The low bits of each block's end.
  std::vector<uint16_t> carry_indexes_;  // Element n is the first index whose offset has high bits above n.
};

}  // namespace driftless
