#include "words/index/posting_codec.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

namespace driftless {
namespace {

// A bitmap is decoded a hundred times faster, so it is chosen unless the code has under this share of its
// size.
constexpr size_t kMaxCodePercent = 85;
// The same for the few lists that have most offsets, whose code takes longest for its size.
constexpr size_t kMaxDenseCodePercent = 10;

// From this length on, the first bit of a list is set if it has a Golomb code.
constexpr size_t kMinGolombCount = 8;

size_t get_bitmap_bytes(size_t offset_limit) {
  return (offset_limit + 7) / 8;
}

// A truncated binary code for a value below value_count. The first short_count values take short_bit_count
// bits, and the others one more.
struct TruncatedCode {
  explicit TruncatedCode(uint32_t value_count)
      : short_bit_count(std::bit_width(value_count) - 1),
        short_count((2U << short_bit_count) - value_count) {}

  uint32_t short_bit_count;
  uint32_t short_count;
};

// The best divisor for geometric gaps, about ln 2 times their mean.
uint32_t compute_golomb_divisor(size_t posting_count, size_t offset_limit) {
  return std::max<size_t>(1, (89 * offset_limit + 20 * posting_count) / (128 * posting_count));
}

class PostingEncoder {
 public:
  // The last 8 bytes of buffer are scratch space.
  explicit PostingEncoder(char* buffer) : begin_(buffer), output_(buffer) {}

  // offsets lie from begin to before end.
  void write_interpolated(std::span<const uint16_t> offsets, uint32_t begin, uint32_t end) {
    while (!offsets.empty() && offsets.size() < end - begin) {
      const size_t middle = offsets.size() / 2;
      write_value(offsets[middle] - begin - middle, TruncatedCode(end - begin - offsets.size() + 1));
      if (middle > 0) {
        write_interpolated(offsets.first(middle), begin, offsets[middle]);
      }
      begin = offsets[middle] + 1;
      offsets = offsets.subspan(middle + 1);
    }
  }

  // A gap's quotient is that many zeros and a one. Its remainder follows.
  void write_gaps(std::span<const uint16_t> offsets, uint32_t divisor) {
    constexpr uint32_t kMaxStepBits = 32;
    const TruncatedCode code(divisor);
    const uint64_t reciprocal = (uint64_t{1} << 32) / divisor + 1;  // Exact for values of 16 bits.
    for (uint32_t begin = 0; const uint32_t offset : offsets) {
      const uint32_t gap = offset - begin;
      const uint32_t quotient = gap * reciprocal >> 32;
      uint32_t zero_count = quotient;
      for (; zero_count > kMaxStepBits; zero_count -= kMaxStepBits) {
        write_bits(0, kMaxStepBits);
      }
      write_bits(uint64_t{1} << zero_count, zero_count + 1);
      write_value(gap - quotient * divisor, code);
      begin = offset + 1;
    }
  }

  void write_bits(uint64_t bits, uint32_t bit_count) {
    bits_ |= bits << bit_count_;
    bit_count_ += bit_count;
    std::memcpy(output_, &bits_, sizeof(bits_));
    output_ += bit_count_ / 8;
    bits_ >>= bit_count_ / 8 * 8;
    bit_count_ %= 8;
  }

  // The decoder reads zeros after the end.
  std::string_view get_bytes() const {
    const std::string_view bytes(begin_, output_ + (bit_count_ + 7) / 8);
    return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
  }

 private:
  void write_value(uint32_t value, TruncatedCode code) {
    const uint32_t is_long = value >= code.short_count ? 1 : 0;
    const uint32_t excess = (value - code.short_count) & -is_long;
    write_bits((value - (excess + 1) / 2) | (excess % 2) << code.short_bit_count,
               code.short_bit_count + is_long);
  }

  char* begin_;
  char* output_;
  uint64_t bits_ = 0;
  uint32_t bit_count_ = 0;
};

// Any bytes give offsets within the requested range.
class PostingDecoder {
 public:
  PostingDecoder(std::string_view bytes, RowBitmap& output) : bytes_(bytes), output_(output) {}

  void read_list(uint32_t count, uint32_t end) {
    const bool has_flag = count >= kMinGolombCount;
    const bool has_gaps = has_flag && peek_bits(0) % 2 == 1;
    bit_offset_ = has_flag ? 1 : 0;
    has_gaps ? read_gaps(count, end) : read_interpolated(count, 0, end);
  }

 private:
  void read_interpolated(uint32_t count, uint32_t begin, uint32_t end) {
    while (count > 0 && count < end - begin) {
      const uint32_t middle = count / 2;
      const uint32_t offset =
          begin + middle +
          read_value(peek_bits(bit_offset_), TruncatedCode(end - begin - count + 1), bit_offset_);
      output_.insert(offset);
      if (middle > 0) {
        read_interpolated(middle, begin, offset);
      }
      begin = offset + 1;
      count -= middle + 1;
    }
    if (count > 0) {
      output_.insert_range(begin, end);
    }
  }

  void read_gaps(uint32_t count, uint32_t end) {
    // One load holds so many zeros, the one and the remainder.
    constexpr uint32_t kMaxStepBits = 32;
    const uint32_t divisor = compute_golomb_divisor(count, end);
    const TruncatedCode code(divisor);
    size_t bit_offset = bit_offset_;  // A local, which the stores to output_ cannot alias.
    for (uint32_t offset = 0; count > 0 && offset < end;) {
      const uint64_t bits = peek_bits(bit_offset);
      const uint32_t zero_count = std::countr_zero(bits | uint64_t{1} << kMaxStepBits);
      offset += zero_count * divisor;
      bit_offset += zero_count;
      if (zero_count < kMaxStepBits) [[likely]] {
        offset += read_value(bits >> (zero_count + 1), code, ++bit_offset);
        output_.insert(std::min(offset++, end - 1));
        --count;
      }
    }
  }

  // Returns at least 57 bits.
  uint64_t peek_bits(size_t bit_offset) const {
    uint64_t bits = 0;
    if (const size_t index = bit_offset / 8; index + sizeof(bits) <= bytes_.size()) [[likely]] {
      std::memcpy(&bits, &bytes_[index], sizeof(bits));
    } else if (index < bytes_.size()) {
      std::memcpy(&bits, &bytes_[index], bytes_.size() - index);
    }
    return bits >> bit_offset % 8;
  }

  static uint32_t read_value(uint32_t bits, TruncatedCode code, size_t& bit_offset) {
    const uint32_t value = bits & ((1U << code.short_bit_count) - 1);
    const uint32_t is_long = value >= code.short_count ? 1 : 0;
    bit_offset += code.short_bit_count + is_long;
    return value + is_long * (value - code.short_count + (bits >> code.short_bit_count & 1));
  }

  const std::string_view bytes_;
  RowBitmap& output_;
  size_t bit_offset_ = 0;
};

// The result is valid until this thread's next call.
std::string_view encode_shortest_code(std::span<const uint16_t> offsets, size_t offset_limit) {
  // A posting takes at most 17 bits of either code, and the quotients add one for each offset at most.
  const size_t capacity = 3 * offsets.size() + get_bitmap_bytes(offset_limit) + 2 * sizeof(uint64_t);
  thread_local std::vector<char> buffer;
  buffer.resize(std::max(buffer.size(), 2 * capacity));
  const bool has_flag = offsets.size() >= kMinGolombCount;
  PostingEncoder interpolated(buffer.data());
  interpolated.write_bits(0, has_flag ? 1 : 0);
  interpolated.write_interpolated(offsets, 0, offset_limit);
  if (!has_flag) {
    return interpolated.get_bytes();
  }
  PostingEncoder gaps(buffer.data() + capacity);
  gaps.write_bits(1, 1);
  gaps.write_gaps(offsets, compute_golomb_divisor(offsets.size(), offset_limit));
  return std::ranges::min(gaps.get_bytes(), interpolated.get_bytes(), {}, &std::string_view::size);
}

}  // namespace

std::string encode_postings(std::span<const uint16_t> offsets, size_t offset_limit) {
  const std::string_view code = encode_shortest_code(offsets, offset_limit);
  const size_t max_percent = offsets.size() > offset_limit / 2 ? kMaxDenseCodePercent : kMaxCodePercent;
  if (code.size() * 100 < get_bitmap_bytes(offset_limit) * max_percent) {
    return std::string(code);
  }
  RowBitmap bitmap(offset_limit);
  bitmap.insert_rows(offsets);
  return {reinterpret_cast<const char*>(bitmap.get_words().data()), get_bitmap_bytes(offset_limit)};
}

void decode_postings(std::string_view bytes, size_t posting_count, size_t offset_limit, RowBitmap& output) {
  if (bytes.size() == get_bitmap_bytes(offset_limit)) {
    output.insert_bits(std::as_bytes(std::span(bytes)));
  } else {
    PostingDecoder(bytes, output).read_list(posting_count, offset_limit);
  }
}

}  // namespace driftless
