// Reads the keys that encode_passage_terms() has written. It is inline, so that callers can compile it for
// newer processors, and overlap it with other work: each key depends on the one before.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

namespace driftless {

// Keys are ranks by frequency, so the gap after a key is typically about a 32nd of that key.
inline constexpr int kKeyGapShift = 5;

[[gnu::always_inline]] inline unsigned compute_code_order(uint64_t min_key) {
  return std::bit_width(min_key >> kKeyGapShift);
}

// It stays within its input, also if that is malformed.
class TermKeyReader {
 public:
  // This many zero bytes must follow the keys.
  static constexpr size_t kPaddingBytes = 16;

  // min_key is 1 plus the key before bit_offset, or zero. Readers that share `bytes` need fewer registers.
  [[gnu::always_inline]] TermKeyReader(const char* bytes, size_t bit_offset, uint64_t min_key = 0)
      : bit_offset_(bit_offset), word_(load_bits(bytes, bit_offset_)), min_key_(min_key) {}

  [[gnu::always_inline]] bool has_key() const { return word_ != 0; }
  // Requires has_key(). A malformed key may exceed 32 bits.
  [[gnu::always_inline]] uint64_t read_key(const char* bytes) {
    const unsigned zero_count = std::countr_zero(word_);
    const unsigned order = compute_code_order(min_key_);
    uint64_t rest = word_ >> 1 >> zero_count;
    unsigned width = zero_count + order;
    // A second load would double the latency of each key.
    if (zero_count + width >= kMinLoadedBitCount || width > kMaxWidth) [[unlikely]] {
      width = std::min(width, kMaxWidth);
      rest = load_bits(bytes, bit_offset_ + zero_count + 1);
    }
    const uint64_t top_bit = uint64_t{1} << width;
    const uint64_t key = min_key_ - (uint64_t{1} << order) + top_bit + (rest & (top_bit - 1));
    bit_offset_ += zero_count + 1 + width;
    word_ = load_bits(bytes, bit_offset_);
    min_key_ = key + 1;
    return key;
  }
  size_t get_bit_offset() const { return bit_offset_; }

 private:
  static constexpr unsigned kMinLoadedBitCount = 57;
  static constexpr unsigned kMaxWidth = 33;  // A wider value gives no valid key either.

  [[gnu::always_inline]] static uint64_t load_bits(const char* bytes, size_t bit_offset) {
    uint64_t word = 0;
    std::memcpy(&word, bytes + bit_offset / 8, sizeof(word));
    return word >> bit_offset % 8;
  }

  size_t bit_offset_;
  uint64_t word_;  // At least kMinLoadedBitCount bits from bit_offset_ on.
  uint64_t min_key_;
};

}  // namespace driftless
