#include "embedding/text/normalized_text.h"

#include <emmintrin.h>
#include <utf8proc.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace driftless {
namespace {

constexpr size_t kBlockBytes = 16;
constexpr size_t kMaskBits = 64;
// Four bytes of UTF-8 between kUnspacedBegin and kUnspacedEnd.
constexpr size_t kMaxCharacterBytes = 6;
constexpr size_t kReservedBytes =
    1 + NormalizedText::kPaddingBytes + CharacterTable::kMaxReplacementLength * kMaxCharacterBytes;

__m128i load_block(const char* bytes) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes));
}

__m128i match_range(__m128i block, char first, char last) {
  return _mm_and_si128(_mm_cmpgt_epi8(block, _mm_set1_epi8(static_cast<char>(first - 1))),
                       _mm_cmplt_epi8(block, _mm_set1_epi8(static_cast<char>(last + 1))));
}

// Returns one bit per byte, set for ASCII letters, digits and all non-ASCII bytes.
uint64_t match_word_bytes(__m128i block) {
  const __m128i is_letter = match_range(_mm_or_si128(block, _mm_set1_epi8(0x20)), 'a', 'z');
  return _mm_movemask_epi8(_mm_or_si128(_mm_or_si128(is_letter, match_range(block, '0', '9')), block));
}

}  // namespace

void NormalizedText::assign(const CharacterTable& characters, bool folds_ascii_case, std::string_view text) {
  grow_buffer(bytes_, text.size() + kReservedBytes)[0] = ' ';
  byte_count_ = 1;
  while (!text.empty()) {
    text.remove_prefix(append_printable_prefix(text, folds_ascii_case));
    while (!text.empty() && static_cast<int8_t>(text.front()) < ' ') {
      text.remove_prefix(append_code_point(characters, text));
      grow_buffer(bytes_, byte_count_ + text.size() + kReservedBytes);
    }
  }
  std::memset(&bytes_[byte_count_], ' ', kPaddingBytes);
  find_run_boundaries();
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

void NormalizedText::find_run_boundaries() {
  uint32_t* output = grow_buffer(boundaries_, byte_count_ + kPaddingBoundaryCount);
  uint64_t carry = 0;
  for (size_t offset = 0; offset <= byte_count_; offset += kMaskBits) {
    uint64_t word_mask = 0;
    for (size_t shift = 0; shift < kMaskBits; shift += kBlockBytes) {
      word_mask |= match_word_bytes(load_block(&bytes_[offset + shift])) << shift;
    }
    for (uint64_t edges = word_mask ^ (word_mask << 1 | carry); edges != 0; edges &= edges - 1) {
      *output++ = offset + std::countr_zero(edges);
    }
    carry = word_mask >> (kMaskBits - 1);
  }
  boundary_count_ = output - boundaries_.data();
  std::fill_n(output, kPaddingBoundaryCount, byte_count_);
}

}  // namespace driftless
