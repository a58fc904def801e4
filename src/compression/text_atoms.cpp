#include "compression/text_atoms.h"

// GCC 12 warns about the deliberately undefined vectors inside its own intrinsics.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#pragma GCC diagnostic pop

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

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

// Replaces head by the hash. Word is uint64_t or a vector of them.
template <typename Word>
[[gnu::always_inline]] inline void mix_atom(Word& head, const Word& tail, const Word& size_bytes) {
  head = (head ^ head >> 32) * 0xA0761D6478BD642F;
  head = (head ^ head >> 32) + (tail ^ tail >> 29) + size_bytes;
  head *= 0xE7037ED1A0B428DB;
  head ^= head >> 32;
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
  head <<= shift;
  mix_atom<uint64_t>(head, tail << shift, size_bytes);
  return head;
}

// Returns a bit for each byte of the chunk at offset that starts an atom.
uint64_t find_starts(const ByteClasses& classes, const ByteClasses& previous, size_t offset,
                     size_t size_bytes) {
  const uint64_t after_words = classes.words << 1 | previous.words >> 63;
  const uint64_t after_spaces = classes.spaces << 1 | previous.spaces >> 63;
  const uint64_t starts =
      ~(classes.continuations | (classes.words & after_words) | (after_spaces & ~classes.spaces));
  return (starts | (offset == 0 ? 1 : 0)) &
         ~uint64_t{0} >> (kChunkBytes - std::min(kChunkBytes, size_bytes - offset));
}

// Splits the bytes from begin to before end, and returns the number of atoms. It writes one more offset, and
// may overwrite kChunkBytes more elements of both arrays.
size_t split_atoms(const char* bytes, size_t begin, size_t end, uint32_t* offsets, uint64_t* hashes) {
  size_t count = 0;
  ByteClasses previous;
  for (size_t offset = begin; offset < end; offset += kChunkBytes) {
    const ByteClasses classes = classify_chunk(bytes + offset);
    for (uint64_t starts = find_starts(classes, previous, offset - begin, end - begin); starts != 0;
         starts &= starts - 1) {
      offsets[count++] = offset + std::countr_zero(starts);
    }
    previous = classes;
  }
  offsets[count] = end;
  for (size_t index = 0; index < count; ++index) {
    hashes[index] = hash_atom(bytes + offsets[index], offsets[index + 1] - offsets[index]);
  }
  return count;
}

[[gnu::target("avx512bw")]] uint64_t find_range(__m512i bytes, int first, int last) {
  return _mm512_cmple_epu8_mask(_mm512_sub_epi8(bytes, _mm512_set1_epi8(static_cast<char>(first))),
                                _mm512_set1_epi8(static_cast<char>(last - first)));
}

// The same as split_atoms.
[[gnu::target("avx512bw,avx512dq,avx512vbmi2,bmi2,popcnt")]] size_t split_atoms_with_avx512(
    const char* bytes, size_t begin, size_t end, uint32_t* offsets, uint64_t* hashes) {
  using Words [[gnu::vector_size(64)]] = uint64_t;
  constexpr size_t kOffsetLaneCount = 16;
  static constexpr auto kIndexes = [] {
    std::array<uint8_t, kChunkBytes> indexes{};
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }();
  size_t count = 0;
  ByteClasses previous;
  for (size_t offset = begin; offset < end; offset += kChunkBytes) {
    const __m512i chunk = _mm512_loadu_si512(bytes + offset);
    const ByteClasses classes{find_range(chunk, ' ', ' '), find_range(chunk, 0x80, 0xBF),
                              find_range(chunk, '0', '9') | find_range(chunk, 0x80, 0xDF) |
                                  find_range(chunk | _mm512_set1_epi8(0x20), 'a', 'z')};
    const uint64_t starts = find_starts(classes, previous, offset - begin, end - begin);
    __m512i indexes = _mm512_maskz_compress_epi8(starts, _mm512_loadu_si512(kIndexes.data()));
    const size_t start_count = std::popcount(starts);
    for (size_t first = 0; first < std::max(start_count, 2 * kOffsetLaneCount); first += kOffsetLaneCount) {
      _mm512_storeu_si512(offsets + count + first,
                          _mm512_add_epi32(_mm512_cvtepu8_epi32(_mm512_castsi512_si128(indexes)),
                                           _mm512_set1_epi32(static_cast<int>(offset))));
      indexes = _mm512_alignr_epi32(indexes, indexes, 4);
    }
    count += start_count;
    previous = classes;
  }
  // The surplus lanes read empty atoms at the end.
  _mm512_storeu_si512(offsets + count, _mm512_set1_epi32(static_cast<int>(end)));
  for (size_t index = 0; index < count; index += sizeof(Words) / sizeof(uint64_t)) {
    const auto* const first = reinterpret_cast<const __m256i*>(offsets + index);
    const auto* const next = reinterpret_cast<const __m256i*>(offsets + index + 1);
    const __m512i begins = _mm512_cvtepu32_epi64(_mm256_loadu_si256(first));
    const __m512i sizes = _mm512_cvtepu32_epi64(_mm256_loadu_si256(next)) - begins;
    const __m512i head_sizes = _mm512_min_epu64(sizes, _mm512_set1_epi64(sizeof(uint64_t)));
    const __m512i shifts = 64 - 8 * head_sizes;
    const __m512i heads = _mm512_sllv_epi64(_mm512_i64gather_epi64(begins, bytes, 1), shifts);
    const __m512i tails =
        _mm512_sllv_epi64(_mm512_i64gather_epi64(begins + sizes - head_sizes, bytes, 1), shifts);
    auto lanes = reinterpret_cast<Words>(heads);
    mix_atom(lanes, reinterpret_cast<Words>(tails), reinterpret_cast<Words>(sizes));
    std::memcpy(hashes + index, &lanes, sizeof(lanes));
  }
  return count;
}

}  // namespace

bool TextAtoms::has_avx512() {
  return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vbmi2");
}

void TextAtoms::append_text(std::string_view text) {
  const size_t begin = count_ == 0 ? 0 : offsets_[count_];
  text_.resize(std::max(text_.size(), begin + text.size() + kChunkBytes));
  if (const size_t capacity = count_ + text.size() + kChunkBytes; offsets_.size() < capacity) {
    offsets_.resize(capacity);
    hashes_.resize(capacity);
  }
  text.copy(&text_[begin], text.size());  // The std::ranges::copy of GCC 12 would loop over the bytes.
  count_ += (uses_avx512_ ? split_atoms_with_avx512 : split_atoms)(text_.data(), begin, begin + text.size(),
                                                                   &offsets_[count_], &hashes_[count_]);
}

}  // namespace driftless
