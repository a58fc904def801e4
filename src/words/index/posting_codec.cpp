#include "words/index/posting_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <vector>

#include "index/multiversioned.h"

namespace driftless {
namespace {

// A bitmap is decoded a hundred times faster, so it is chosen unless the code has under this share of its
// size.
constexpr size_t kMaxCodePercent = 85;
// The same for the few lists that have most offsets, whose code takes longest for its size.
constexpr size_t kMaxDenseCodePercent = 10;

// From this length on, the first bit of a list is set if it has a Golomb code.
constexpr size_t kMinGolombCount = 8;

// A list of at least one stride is first sampled, with one window of successive postings from each stride.
constexpr size_t kSampleWindowCount = 32;
constexpr size_t kSampleStrideCount = 256;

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
    struct Range {
      uint32_t count;
      uint32_t end;
    };
    // The upper halves that remain. Each starts after the posting that follows the previous range.
    std::array<Range, 17> stack;  // NOLINT(*-member-init): only written ones are read.
    size_t depth = 0;
    const uint16_t* first = offsets.data();
    for (Range range{static_cast<uint32_t>(offsets.size()), end};; range = stack[--depth]) {
      while (range.count > 3) {
        const uint32_t middle = range.count / 2;
        write_middle(first, range.count, begin, range.end);
        stack[depth++] = {range.count - middle - 1, range.end};
        range = {middle, first[middle]};
      }
      if (range.count > 0) {
        write_middle(first, range.count, begin, range.end);
      }
      if (range.count > 1) {
        write_middle(first, 1, begin, first[1]);
      }
      if (range.count > 2) {
        write_middle(first + 2, 1, first[1] + 1, range.end);
      }
      if (depth == 0) {
        return;
      }
      first += range.count + 1;
      begin = range.end + 1;
    }
  }

  // A gap's quotient is that many zeros and a one. Its remainder follows.
  void write_gaps(std::span<const uint16_t> offsets, uint32_t begin, uint32_t divisor) {
    constexpr uint32_t kMaxStepBits = 32;
    const TruncatedCode code(divisor);
    const uint64_t reciprocal = (uint64_t{1} << 32) / divisor + 1;  // Exact for values of 16 bits.
    for (const uint32_t offset : offsets) {
      const uint32_t gap = offset - begin;
      const uint32_t quotient = gap * reciprocal >> 32;
      uint32_t zero_count = quotient;
      for (; zero_count > kMaxStepBits; zero_count -= kMaxStepBits)
        [[unlikely]] {
          write_bits(0, kMaxStepBits);
        }
      const Codeword remainder = encode_value(gap - quotient * divisor, code);
      write_bits((2 * uint64_t{remainder.bits} + 1) << zero_count, zero_count + 1 + remainder.bit_count);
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

  size_t get_bit_count() const { return (output_ - begin_) * 8 + bit_count_; }

 private:
  struct Codeword {
    uint32_t bits;
    uint32_t bit_count;
  };

  static Codeword encode_value(uint32_t value, TruncatedCode code) {
    const uint32_t is_long = value >= code.short_count ? 1 : 0;
    const uint32_t excess = (value - code.short_count) & -is_long;
    return {(value - (excess + 1) / 2) | (excess % 2) << code.short_bit_count,
            code.short_bit_count + is_long};
  }

  // Writes no bit if the count offsets fill their range.
  void write_middle(const uint16_t* offsets, uint32_t count, uint32_t begin, uint32_t end) {
    const Codeword codeword =
        encode_value(offsets[count / 2] - begin - count / 2, TruncatedCode(end - begin - count + 1));
    write_bits(codeword.bits, codeword.bit_count);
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

struct CodeSizes {
  size_t interpolated_bits = 0;
  size_t golomb_bits = 0;
};

// offsets has at least kSampleStrideCount elements.
CodeSizes estimate_code_sizes(std::span<const uint16_t> offsets, uint32_t divisor, char* buffer) {
  const size_t window_count = offsets.size() / kSampleStrideCount;
  CodeSizes sizes;
  for (size_t index = 0; index < window_count; ++index) {
    const size_t first = (2 * index + 1) * offsets.size() / (2 * window_count) - kSampleWindowCount / 2;
    const std::span<const uint16_t> window = offsets.subspan(first, kSampleWindowCount);
    const uint32_t begin = offsets[first - 1] + 1;
    PostingEncoder interpolated(buffer);
    interpolated.write_interpolated(window.first(kSampleWindowCount - 1), begin, window.back());
    // The window's last posting belongs to an upper level, whose range is about four times as large.
    sizes.interpolated_bits +=
        interpolated.get_bit_count() + std::bit_width(2 * (window.back() + 1 - begin - kSampleWindowCount));
    PostingEncoder gaps(buffer);
    gaps.write_gaps(window, begin, divisor);
    sizes.golomb_bits += gaps.get_bit_count();
  }
  const size_t sample_count = window_count * kSampleWindowCount;
  return {sizes.interpolated_bits * offsets.size() / sample_count,
          sizes.golomb_bits * offsets.size() / sample_count};
}

// Omits a code that a sample shows to be clearly longer than the other, or than max_bytes. Returns nothing if
// no code is shorter than max_bytes. The result is valid until this thread's next call.
[[DRIFTLESS_MULTIVERSIONED, gnu::flatten]] std::optional<std::string_view> encode_shortest_code(
    std::span<const uint16_t> offsets, size_t offset_limit, size_t max_bytes) {
  // A posting takes at most 17 bits of either code, and the quotients add one for each offset at most.
  const size_t capacity = 3 * offsets.size() + get_bitmap_bytes(offset_limit) + 2 * sizeof(uint64_t);
  thread_local std::vector<char> buffer;
  buffer.resize(std::max(buffer.size(), 2 * capacity));
  const bool has_flag = offsets.size() >= kMinGolombCount;
  const uint32_t divisor = has_flag ? compute_golomb_divisor(offsets.size(), offset_limit) : 1;
  bool tries_interpolated = true;
  bool tries_gaps = has_flag;
  if (offsets.size() >= kSampleStrideCount) {
    const auto [interpolated_bits, golomb_bits] = estimate_code_sizes(offsets, divisor, buffer.data());
    const size_t max_bits = max_bytes * 9;  // An eighth more, for the error of the sample.
    tries_interpolated = interpolated_bits < std::min(golomb_bits + offsets.size() / 8, max_bits);
    tries_gaps = golomb_bits < std::min(interpolated_bits + offsets.size() / 2, max_bits);
  }
  std::optional<std::string_view> shortest;
  if (PostingEncoder gaps(buffer.data()); tries_gaps) {
    gaps.write_bits(1, 1);
    gaps.write_gaps(offsets, 0, divisor);
    shortest = gaps.get_bytes();
  }
  if (PostingEncoder interpolated(buffer.data() + capacity); tries_interpolated) {
    interpolated.write_bits(0, has_flag ? 1 : 0);
    interpolated.write_interpolated(offsets, 0, offset_limit);
    const std::string_view bytes = interpolated.get_bytes();
    shortest = shortest && shortest->size() <= bytes.size() ? shortest : bytes;
  }
  return shortest && shortest->size() < max_bytes ? shortest : std::nullopt;
}

}  // namespace

std::string encode_postings(std::span<const uint16_t> offsets, size_t offset_limit) {
  const size_t max_percent = offsets.size() > offset_limit / 2 ? kMaxDenseCodePercent : kMaxCodePercent;
  if (const std::optional<std::string_view> code = encode_shortest_code(
          offsets, offset_limit, (get_bitmap_bytes(offset_limit) * max_percent + 99) / 100)) {
    return std::string(*code);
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
