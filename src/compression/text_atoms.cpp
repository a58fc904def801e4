#include "compression/text_atoms.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace driftless {
namespace {

constexpr size_t kChunkBytes = 64;

// One bit for each byte of a chunk.
struct ByteClasses {
  uint64_t spaces = 0;
  uint64_t continuations = 0;  // Of UTF-8.
  uint64_t words = 0;          // Includes the continuations.
};

ByteClasses classify_chunk(const char* chunk) {
  ByteClasses classes;
  for (size_t offset = 0; offset < kChunkBytes; offset += sizeof(__m128i)) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(chunk + offset));
    const auto find_range = [offset](__m128i values, int first, int last) {
      const __m128i shifted = _mm_add_epi8(values, _mm_set1_epi8(static_cast<char>(0x80 - first)));
      const __m128i limit = _mm_set1_epi8(static_cast<char>(0x80 + last - first + 1));
      return static_cast<uint64_t>(_mm_movemask_epi8(_mm_cmplt_epi8(shifted, limit))) << offset;
    };
    classes.spaces |= find_range(bytes, ' ', ' ');
    classes.continuations |= find_range(bytes, 0x80, 0xBF);
    classes.words |= find_range(bytes, '0', '9') | find_range(bytes, 0x80, 0xDF) |
                     find_range(_mm_or_si128(bytes, _mm_set1_epi8(0x20)), 'a', 'z');
  }
  return classes;
}

// std::popcount is a library call on the baseline instruction set.
size_t count_bits(uint64_t bits) {
  bits -= bits >> 1 & 0x5555555555555555;
  bits = (bits & 0x3333333333333333) + (bits >> 2 & 0x3333333333333333);
  return ((bits + (bits >> 4)) & 0x0F0F0F0F0F0F0F0F) * 0x0101010101010101 >> 56;
}

// Reads 16 bytes. It ignores the middle of a long atom, whose match is verified anyway.
uint64_t hash_atom(const char* atom, size_t size_bytes) {
  uint64_t head = 0;
  uint64_t tail = 0;
  // GCC would compile std::min to a branch, which is unpredictable.
  const auto excess_bytes = static_cast<int64_t>(size_bytes - sizeof(head));
  const size_t head_bytes = sizeof(head) + (excess_bytes & excess_bytes >> 63);
  std::memcpy(&head, atom, sizeof(head));
  std::memcpy(&tail, atom + size_bytes - head_bytes, sizeof(tail));
  const size_t shift = 64 - 8 * head_bytes;
  const auto product = static_cast<unsigned __int128>((head << shift) ^ 0xA0761D6478BD642F) *
                       (((tail << shift) ^ 0xE7037ED1A0B428DB) + size_bytes);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

}  // namespace

void TextAtoms::append_text(std::string_view text) {
  const size_t text_offset = count_ == 0 ? 0 : offsets_[count_];
  text_.resize(std::max(text_.size(), text_offset + text.size() + kChunkBytes));
  if (const size_t capacity = count_ + text.size() + kChunkBytes; offsets_.size() < capacity) {
    offsets_.resize(capacity);
    hashes_.resize(capacity);
  }
  char* const bytes = text_.data();
  std::ranges::copy(text, bytes + text_offset);
  uint32_t* const offsets = offsets_.data();
  size_t count = count_;
  ByteClasses previous;
  for (size_t offset = 0; offset < text.size(); offset += kChunkBytes) {
    const ByteClasses classes = classify_chunk(bytes + text_offset + offset);
    const uint64_t after_words = classes.words << 1 | previous.words >> 63;
    const uint64_t after_spaces = classes.spaces << 1 | previous.spaces >> 63;
    uint64_t starts =
        ~(classes.continuations | (classes.words & after_words) | (after_spaces & ~classes.spaces));
    starts |= offset == 0 ? 1 : 0;
    starts &= ~uint64_t{0} >> (kChunkBytes - std::min(kChunkBytes, text.size() - offset));
    // Most chunks have up to this many atoms. Writing that many anyway avoids a mispredicted branch.
    constexpr size_t kUsualAtomCount = 16;
    const size_t end = count + count_bits(starts);
    do {
#pragma GCC unroll 16
      for (size_t step = 0; step < kUsualAtomCount; ++step, starts &= starts - 1) {
        offsets[count++] = text_offset + offset + std::countr_zero(starts | uint64_t{1} << 63);
      }
    } while (starts != 0);
    count = end;
    previous = classes;
  }
  offsets[count] = text_offset + text.size();
  uint64_t* const hashes = hashes_.data();
  for (size_t index = std::exchange(count_, count); index < count; ++index) {
    hashes[index] = hash_atom(bytes + offsets[index], offsets[index + 1] - offsets[index]);
  }
}

}  // namespace driftless
