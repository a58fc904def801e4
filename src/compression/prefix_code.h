// Canonical Huffman codes, and the bit streams that hold them. Bits run from the highest of each byte.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace driftless {

inline constexpr uint32_t kMaxPrefixCodeBits = 24;

// Returns the length of each symbol's code. Every symbol gets one, also if its count is zero. There must be
// from 2 to 2^20 symbols.
std::vector<uint8_t> compute_code_lengths(std::span<const uint32_t> counts);

struct PrefixCodeword {
  uint32_t bits : kMaxPrefixCodeBits;
  uint32_t bit_count : 8;
};

class PrefixCodeWriter {
 public:
  // output needs 8 bytes beyond the last code.
  explicit PrefixCodeWriter(char* output) : output_(output) {}

  void write_codeword(PrefixCodeword codeword) {
    bit_count_ += codeword.bit_count;
    bits_ |= uint64_t{codeword.bits} << (64 - bit_count_);
    const uint64_t bytes = __builtin_bswap64(bits_);
    std::memcpy(output_, &bytes, sizeof(bytes));
    output_ += bit_count_ / 8;
    bits_ <<= bit_count_ / 8 * 8;
    bit_count_ %= 8;
  }
  char* get_end() const { return output_ + (bit_count_ + 7) / 8; }

 private:
  char* output_;
  uint64_t bits_ = 0;
  uint32_t bit_count_ = 0;
};

// Reads zeros after the end of its bytes.
class PrefixCodeReader {
 public:
  explicit PrefixCodeReader(std::string_view bytes) : bytes_(bytes) {}

  uint32_t peek_bits() const {
    uint32_t bytes = 0;
    if (const size_t index = bit_offset_ / 8; index + sizeof(bytes) <= bytes_.size()) [[likely]] {
      std::memcpy(&bytes, &bytes_[index], sizeof(bytes));
    } else if (index < bytes_.size()) {
      std::memcpy(&bytes, &bytes_[index], bytes_.size() - index);
    }
    return __builtin_bswap32(bytes) << bit_offset_ % 8 >> (32 - kMaxPrefixCodeBits);
  }
  void skip_bits(uint32_t bit_count) { bit_offset_ += bit_count; }
  bool is_past_end() const { return bit_offset_ > bytes_.size() * 8; }

 private:
  std::string_view bytes_;
  size_t bit_offset_ = 0;
};

// A symbol's rank is its index in the order by code length, and then by symbol.
class PrefixCode {
 public:
  // Returns nothing unless the lengths form a complete code, so that any bits decode to a rank.
  static std::optional<PrefixCode> create(std::span<const uint8_t> code_lengths);
  static std::vector<uint32_t> list_symbols_by_rank(std::span<const uint8_t> code_lengths);

  // By rank.
  std::vector<PrefixCodeword> list_codewords() const;

  uint32_t read_rank(PrefixCodeReader& reader) const {
    const uint32_t bits = reader.peek_bits();
    uint32_t length = min_lengths_[bits >> (kMaxPrefixCodeBits - kLookupBits)];
    while (bits >= limits_[length])
      [[unlikely]] {
        ++length;
      }
    reader.skip_bits(length);
    return rank_offsets_[length] + (bits >> (kMaxPrefixCodeBits - length));
  }

 private:
  static constexpr uint32_t kLookupBits = 9;

  // By length: the first left-aligned code that is longer, and the rank minus the code.
  std::array<uint32_t, kMaxPrefixCodeBits + 1> limits_{};
  std::array<uint32_t, kMaxPrefixCodeBits + 1> rank_offsets_{};
  std::array<uint8_t, size_t{1} << kLookupBits> min_lengths_{};  // By the first bits of a code.
};

}  // namespace driftless
