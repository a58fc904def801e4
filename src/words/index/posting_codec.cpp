#include "words/index/posting_codec.h"

#include <bit>
#include <cstring>

namespace driftless {
namespace {

// A bitmap is decoded a hundred times faster, so it is chosen unless the code has under this share of its
// size.
constexpr size_t kMaxCodePercent = 75;
// The same for the few lists that have most offsets, whose code takes longest for its size.
constexpr size_t kMaxDenseCodePercent = 10;

size_t get_bitmap_bytes(size_t offset_limit) {
  return (offset_limit + 7) / 8;
}

// A truncated binary code for a value below value_count, which is at least 2. The first short_count values
// take short_bit_count bits, and the others one more.
struct TruncatedCode {
  explicit TruncatedCode(uint32_t value_count)
      : short_bit_count(std::bit_width(value_count) - 1),
        short_count((2U << short_bit_count) - value_count) {}

  uint32_t short_bit_count;
  uint32_t short_count;
};

class Encoder {
 public:
  // offsets lie from begin to before end.
  void write_offsets(std::span<const uint16_t> offsets, uint32_t begin, uint32_t end) {
    while (!offsets.empty() && offsets.size() < end - begin) {
      const size_t middle = offsets.size() / 2;
      write_value(offsets[middle] - begin - middle, end - begin - offsets.size() + 1);
      write_offsets(offsets.first(middle), begin, offsets[middle]);
      begin = offsets[middle] + 1;
      offsets = offsets.subspan(middle + 1);
    }
  }

  // The decoder reads zeros after the end.
  std::string take_bytes() {
    bytes_.append(reinterpret_cast<const char*>(&bits_), sizeof(bits_));
    bytes_.resize(bytes_.find_last_not_of('\0') + 1);
    return std::move(bytes_);
  }

 private:
  void write_value(uint32_t value, uint32_t value_count) {
    const TruncatedCode code(value_count);
    const bool is_long = value >= code.short_count;
    const uint32_t excess = value - code.short_count;
    const uint64_t long_bits = (code.short_count + excess / 2) | (excess % 2) << code.short_bit_count;
    bits_ |= (is_long ? long_bits : value) << bit_count_;
    bit_count_ += code.short_bit_count + (is_long ? 1 : 0);
    if (bit_count_ >= 32) {
      bytes_.append(reinterpret_cast<const char*>(&bits_), 4);
      bits_ >>= 32;
      bit_count_ -= 32;
    }
  }

  std::string bytes_;
  uint64_t bits_ = 0;
  uint32_t bit_count_ = 0;
};

// Any bytes give offsets within the requested range.
class Decoder {
 public:
  Decoder(std::string_view bytes, RowBitmap& output) : bytes_(bytes), output_(output) {}

  void read_offsets(uint32_t count, uint32_t begin, uint32_t end) {
    while (count > 0 && count < end - begin) {
      const uint32_t middle = count / 2;
      const uint32_t offset = begin + middle + read_value(end - begin - count + 1);
      output_.insert(offset);
      if (middle > 0) {
        read_offsets(middle, begin, offset);
      }
      begin = offset + 1;
      count -= middle + 1;
    }
    if (count > 0) {
      output_.insert_range(begin, end);
    }
  }

 private:
  uint32_t read_value(uint32_t value_count) {
    uint32_t bits = 0;
    if (const size_t index = bit_offset_ / 8; index + sizeof(bits) <= bytes_.size()) {
      std::memcpy(&bits, &bytes_[index], sizeof(bits));
    } else if (index < bytes_.size()) {
      std::memcpy(&bits, &bytes_[index], bytes_.size() - index);
    }
    bits >>= bit_offset_ % 8;
    const TruncatedCode code(value_count);
    const uint32_t value = bits & ((1U << code.short_bit_count) - 1);
    const uint32_t is_long = value >= code.short_count ? 1 : 0;
    bit_offset_ += code.short_bit_count + is_long;
    return value + is_long * (value - code.short_count + (bits >> code.short_bit_count & 1));
  }

  std::string_view bytes_;
  RowBitmap& output_;
  size_t bit_offset_ = 0;
};

}  // namespace

std::string encode_postings(std::span<const uint16_t> offsets, size_t offset_limit) {
  Encoder encoder;
  encoder.write_offsets(offsets, 0, offset_limit);
  std::string code = encoder.take_bytes();
  const size_t max_percent = offsets.size() > offset_limit / 2 ? kMaxDenseCodePercent : kMaxCodePercent;
  if (code.size() * 100 < get_bitmap_bytes(offset_limit) * max_percent) {
    return code;
  }
  RowBitmap bitmap(offset_limit);
  bitmap.insert_rows(offsets);
  return {reinterpret_cast<const char*>(bitmap.get_words().data()), get_bitmap_bytes(offset_limit)};
}

void decode_postings(std::string_view bytes, size_t posting_count, size_t offset_limit, RowBitmap& output) {
  if (bytes.size() == get_bitmap_bytes(offset_limit)) {
    output.insert_bits(std::as_bytes(std::span(bytes)));
  } else {
    Decoder(bytes, output).read_offsets(posting_count, 0, offset_limit);
  }
}

}  // namespace driftless
