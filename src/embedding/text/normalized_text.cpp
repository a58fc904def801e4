#include "embedding/text/normalized_text.h"

#include <immintrin.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "embedding/kernels/padded_loop.h"
#include "embedding/kernels/register_operations.h"

namespace driftless {
namespace {

// Four bytes of UTF-8 between kUnspacedBegin and kUnspacedEnd.
constexpr size_t kMaxCharacterBytes = 6;
constexpr size_t kReservedBytes =
    2 * NormalizedText::kPaddingBytes + CharacterTable::kMaxReplacementLength * kMaxCharacterBytes;

// For each byte value, the indexes of its set bits and their number.
struct SetBitTable {
  alignas(32) std::array<std::array<uint32_t, 8>, 256> indexes;
  std::array<uint8_t, 256> counts;
};

constexpr SetBitTable kSetBits = [] {
  SetBitTable table{};
  for (unsigned value = 0; value < table.counts.size(); ++value) {
    for (unsigned bits = value; bits != 0; bits &= bits - 1) {
      table.indexes[value][table.counts[value]++] = std::countr_zero(bits);
    }
  }
  return table;
}();

// Sets the highest bit of the ASCII bytes from first to last, and clears it in other ASCII bytes.
template <typename Block>
Block match_range(const Block& block, uint8_t first, uint8_t last) {
  return (static_cast<uint8_t>(first - 1) - block) & (block - static_cast<uint8_t>(last + 1));
}

// All lanes of offsets are equal. Both write that value plus the index of each set bit of edges, and up to 16
// unspecified values after them. They advance offsets by Bytes, and return the end of the output.
template <size_t Bytes>
uint32_t* append_offsets(RegisterSize<Bytes> /*bit_count*/, uint64_t edges, Uint32Register<Bytes>& offsets,
                         uint32_t* output) {
#pragma GCC unroll 4
  for (uint32_t shift = 0; shift < Bytes; shift += 8) {
    const size_t bits = edges >> shift & UINT8_MAX;
    for (size_t index = 0; index < 8; index += Bytes / sizeof(uint32_t)) {
      const Uint32Register<Bytes> values =
          *reinterpret_cast<const Uint32Register<Bytes>*>(&kSetBits.indexes[bits][index]) + offsets;
      std::memcpy(output + index, &values, Bytes);
    }
    output += kSetBits.counts[bits];
    offsets += 8;
  }
  return output;
}

[[gnu::target("avx512f")]] uint32_t* append_offsets(RegisterSize<64> /*bit_count*/, uint64_t edges,
                                                    Uint32Register<64>& offsets, uint32_t* output) {
  const Uint32Register<64> indexes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
#pragma GCC unroll 4
  for (uint32_t shift = 0; shift < 64; shift += 16) {
    const auto bits = static_cast<uint16_t>(edges >> shift);
    const auto values = reinterpret_cast<__m512i>(indexes + offsets);
    _mm512_storeu_si512(output, _mm512_mask_compress_epi32(values, bits, values));
    output += __builtin_popcount(bits);
    offsets += 16;
  }
  return output;
}

}  // namespace

void NormalizedText::assign(const CharacterTable& characters, bool folds_ascii_case, std::string_view text,
                            EmbeddingKernel kernel) {
  std::memset(grow_buffer(bytes_, text.size() + kReservedBytes), ' ', kPaddingBytes);
  byte_count_ = kPaddingBytes;
  run_with_kernel(kernel, [&](auto register_size) {
    append_text<register_size()>(characters, folds_ascii_case, text);
    std::memset(&bytes_[byte_count_], ' ', kPaddingBytes);
    find_run_boundaries<register_size()>();
  });
}

template <size_t Bytes>
void NormalizedText::append_text(const CharacterTable& characters, bool folds_ascii_case,
                                 std::string_view text) {
  while (!text.empty()) {
    text.remove_prefix(append_printable_prefix<Bytes>(text, folds_ascii_case));
    while (!text.empty() && static_cast<int8_t>(text.front()) < ' ') {
      text.remove_prefix(append_code_point(characters, text));
      grow_buffer(bytes_, byte_count_ + text.size() + kReservedBytes);
    }
  }
}

template <size_t Bytes>
size_t NormalizedText::append_printable_prefix(std::string_view text, bool folds_case) {
  using Block = Uint8Register<Bytes>;
  const uint8_t case_bit = folds_case ? 0x20 : 0;
  char* output = &bytes_[byte_count_];
  std::array<char, Bytes> last_block{};  // Bytes past the end stop the loop, like control characters.
  for (size_t offset = 0;; offset += Bytes) {
    const char* input = text.data() + offset;
    if (text.size() - offset < Bytes) {
      input = static_cast<const char*>(std::memcpy(last_block.data(), input, text.size() - offset));
    }
    Block block;
    std::memcpy(&block, input, Bytes);
    const auto is_uppercase = reinterpret_cast<Int16Register<Bytes>>(match_range(block, 'A', 'Z'));
    const Block folded = block | (reinterpret_cast<Block>(is_uppercase >> 2) & case_bit);
    std::memcpy(output + offset, &folded, Bytes);
    if (const uint64_t stop_mask = extract_sign_bits(block | (block - ' '))) {
      offset += std::countr_zero(stop_mask);
      byte_count_ += offset;
      return offset;
    }
  }
}

size_t NormalizedText::append_code_point(const CharacterTable& characters, std::string_view text) {
  utf8proc_int32_t code_point = 0;
  const utf8proc_ssize_t length =
      utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text), &code_point);
  size_t consumed_count = std::max<utf8proc_ssize_t>(length, 1);
  const CharacterClass character_class =
      length > 0 ? characters.get_class(code_point) : CharacterClass::kSeparator;
  if (character_class != CharacterClass::kReplaced) {
    append_character(code_point, character_class);
    return consumed_count;
  }
  for (const uint32_t replacement : characters.get_replacement(code_point)) {
    const uint32_t replacement_code_point = CharacterTable::decode_code_point(replacement);
    if (replacement_code_point == CharacterTable::kOptionalHyphen) {
      consumed_count = std::min(text.find_first_not_of(" \t\n\v\f\r", consumed_count), text.size());
    } else {
      append_character(replacement_code_point, CharacterTable::decode_class(replacement));
    }
  }
  return consumed_count;
}

void NormalizedText::append_character(uint32_t code_point, CharacterClass character_class) {
  if (character_class == CharacterClass::kSeparator || code_point < 0x80) {
    bytes_[byte_count_++] = code_point > ' ' && code_point < 0x80 ? static_cast<char>(code_point) : ' ';
    return;
  }
  const bool is_unspaced = character_class == CharacterClass::kUnspaced;
  char* output = &bytes_[byte_count_];
  *output = kUnspacedBegin;
  output += is_unspaced;
  output += utf8proc_encode_char(static_cast<utf8proc_int32_t>(code_point),
                                 reinterpret_cast<utf8proc_uint8_t*>(output));
  *output = kUnspacedEnd;
  byte_count_ = output + is_unspaced - bytes_.data();
}

template <size_t Bytes>
void NormalizedText::find_run_boundaries() {
  const std::span<const char> bytes(bytes_.data(), byte_count_);
  uint32_t* output = grow_buffer(boundaries_, bytes.size() + Bytes + 2 * kLoopPaddingCount);
  uint64_t carry = 0;
  Uint32Register<Bytes> offsets = {};
  for (uint32_t offset = 0; offset <= bytes.size(); offset += Bytes) {
    Uint8Register<Bytes> block;
    std::memcpy(&block, bytes.data() + offset, Bytes);
    // Non-ASCII bytes belong to word characters.
    const uint64_t word_mask =
        extract_sign_bits(block | match_range(block | 0x20, 'a', 'z') | match_range(block, '0', '9'));
    output = append_offsets(RegisterSize<Bytes>(), word_mask ^ (word_mask << 1 | carry), offsets, output);
    carry = word_mask >> (Bytes - 1);
  }
  std::fill_n(output, 2 * kLoopPaddingCount, kPaddingBytes);
  boundary_count_ = output - boundaries_.data();
}

}  // namespace driftless
