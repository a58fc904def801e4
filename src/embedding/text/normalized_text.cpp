#include "embedding/text/normalized_text.h"

#include <immintrin.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace driftless {
namespace {

constexpr size_t kBlockBytes = 16;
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

__m128i load_block(const char* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

__m128i match_range(__m128i block, char first, char last) {
  return _mm_and_si128(_mm_cmpgt_epi8(block, _mm_set1_epi8(static_cast<char>(first - 1))),
                       _mm_cmplt_epi8(block, _mm_set1_epi8(static_cast<char>(last + 1))));
}

// Returns one bit per byte, set for ASCII letters, digits and all non-ASCII bytes.
uint32_t match_word_bytes(__m128i block) {
  const __m128i is_letter = match_range(_mm_or_si128(block, _mm_set1_epi8(0x20)), 'a', 'z');
  return _mm_movemask_epi8(_mm_or_si128(_mm_or_si128(is_letter, match_range(block, '0', '9')), block));
}

// Both write the offsets at which a run begins or ends, and up to kBlockBytes unspecified values after them.
// They return the end of the offsets.
uint32_t* find_edges_with_sse2(const char* bytes, size_t byte_count, uint32_t* output) {
  __m128i base = _mm_setzero_si128();
  // Writes eight offsets, and keeps as many as edges has bits.
  const auto append_edges = [&](uint8_t edges) {
    const auto* indexes = reinterpret_cast<const __m128i*>(kSetBits.indexes[edges].data());
    _mm_storeu_si128(reinterpret_cast<__m128i*>(output), _mm_add_epi32(indexes[0], base));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(output) + 1, _mm_add_epi32(indexes[1], base));
    output += kSetBits.counts[edges];
    base = _mm_add_epi32(base, _mm_set1_epi32(8));
  };
  uint32_t carry = 0;
  for (size_t offset = 0; offset <= byte_count; offset += kBlockBytes) {
    const uint32_t word_mask = match_word_bytes(load_block(bytes + offset));
    const uint32_t edges = word_mask ^ (word_mask << 1 | carry);
    append_edges(edges);
    append_edges(edges >> 8);
    carry = word_mask >> (kBlockBytes - 1);
  }
  return output;
}

[[gnu::target("avx512bw")]] uint32_t* find_edges_with_avx512(const char* bytes, size_t byte_count,
                                                             uint32_t* output) {
  __m512i offsets = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  uint64_t carry = 0;
  for (size_t offset = 0; offset <= byte_count; offset += sizeof(__m512i)) {
    const __m512i block = _mm512_loadu_si512(bytes + offset);
    const __m512i letters = _mm512_sub_epi8(block | _mm512_set1_epi8(0x20), _mm512_set1_epi8('a'));
    const __m512i digits = _mm512_sub_epi8(block, _mm512_set1_epi8('0'));
    const uint64_t word_mask = _mm512_cmplt_epu8_mask(letters, _mm512_set1_epi8(26)) |
                               _mm512_cmplt_epu8_mask(digits, _mm512_set1_epi8(10)) |
                               _mm512_movepi8_mask(block);
    const uint64_t edges = word_mask ^ (word_mask << 1 | carry);
#pragma GCC unroll 4
    for (size_t shift = 0; shift < 64; shift += kBlockBytes) {
      const auto block_edges = static_cast<uint16_t>(edges >> shift);
      _mm512_storeu_si512(output, _mm512_mask_compress_epi32(offsets, block_edges, offsets));
      output += __builtin_popcount(block_edges);
      offsets = _mm512_add_epi32(offsets, _mm512_set1_epi32(kBlockBytes));
    }
    carry = word_mask >> 63;
  }
  return output;
}

}  // namespace

void NormalizedText::assign(const CharacterTable& characters, bool folds_ascii_case, std::string_view text,
                            EmbeddingKernel kernel) {
  std::memset(grow_buffer(bytes_, text.size() + kReservedBytes), ' ', kPaddingBytes);
  byte_count_ = kPaddingBytes;
  while (!text.empty()) {
    text.remove_prefix(append_printable_prefix(text, folds_ascii_case));
    while (!text.empty() && static_cast<int8_t>(text.front()) < ' ') {
      text.remove_prefix(append_code_point(characters, text));
      grow_buffer(bytes_, byte_count_ + text.size() + kReservedBytes);
    }
  }
  std::memset(&bytes_[byte_count_], ' ', kPaddingBytes);
  find_run_boundaries(kernel);
}

size_t NormalizedText::append_printable_prefix(std::string_view text, bool folds_case) {
  const __m128i case_bit = _mm_set1_epi8(folds_case ? 0x20 : 0);
  char* output = &bytes_[byte_count_];
  for (size_t offset = 0;; offset += kBlockBytes) {
    __m128i block;
    if (text.size() - offset >= kBlockBytes) {
      block = load_block(text.data() + offset);
    } else {
      block = _mm_setzero_si128();  // Bytes past the end stop the loop, like control characters.
      std::memcpy(&block, text.data() + offset, text.size() - offset);
    }
    _mm_storeu_si128(reinterpret_cast<__m128i*>(output + offset),
                     _mm_or_si128(block, _mm_and_si128(match_range(block, 'A', 'Z'), case_bit)));
    if (const unsigned stop_mask = _mm_movemask_epi8(_mm_cmplt_epi8(block, _mm_set1_epi8(' ')))) {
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

void NormalizedText::find_run_boundaries(EmbeddingKernel kernel) {
  const auto find_edges = kernel == EmbeddingKernel::kAvx512 ? find_edges_with_avx512 : find_edges_with_sse2;
  uint32_t* output = grow_buffer(boundaries_, byte_count_ + kBlockBytes);
  boundary_count_ = find_edges(bytes_.data(), byte_count_, output) - output;
}

}  // namespace driftless
