#include "index/cells/postings/tile_decoder.h"

#include "index/intrinsics.h"
#include "index/multiversioned.h"
#include "scoring/term_key_reader.h"

namespace driftless {
namespace {

using Row = TileDecoder::Row;

[[gnu::always_inline]] inline TermKey read_key(TermKeyReader& reader, const char* bytes) {
  return std::min<uint64_t>(reader.read_key(bytes), UINT32_MAX);
}

// Decodes the keys from each row's bit_offset on, two rows at once.
[[DRIFTLESS_MULTIVERSIONED]] void decode_remaining_keys(const char* bytes, std::span<Row> rows) {
  Row* older_row = rows.data();
  TermKeyReader older(bytes, older_row->bit_offset, older_row->min_key);
  TermKey* older_key = older_row->keys + older_row->key_count;
  for (Row& row : rows.subspan(1)) {
    TermKeyReader newer(bytes, row.bit_offset, row.min_key);
    TermKey* newer_key = row.keys + row.key_count;
    while (older.has_key() && newer.has_key()) {
      *older_key++ = read_key(older, bytes);
      *newer_key++ = read_key(newer, bytes);
    }
    row.key_count = newer_key - row.keys;
    older_row->key_count = older_key - older_row->keys;
    if (newer.has_key()) {
      older = newer;
      older_key = newer_key;
      older_row = &row;
    }
  }
  while (older.has_key()) {
    *older_key++ = read_key(older, bytes);
  }
  older_row->key_count = older_key - older_row->keys;
}

#ifdef __x86_64__
#define DRIFTLESS_AVX2 gnu::target("avx2")
// NOLINTBEGIN(modernize-avoid-c-arrays): a template would drop the attributes of __m256i.

constexpr size_t kVectorLaneCount = 8;

// Returns 127 plus the index of each lane's highest bit, or zero. It is exact below 2^24, and for one bit.
[[DRIFTLESS_AVX2, gnu::always_inline]] inline __m256i get_exponents(__m256i values) {
  return _mm256_srli_epi32(_mm256_castps_si256(_mm256_cvtepi32_ps(values)), 23);
}

// TermKeyReader for eight rows. A lane stops for good at its row's end, or at a code beyond kMaxCodeBits.
class VectorReader {
 public:
  [[DRIFTLESS_AVX2, gnu::always_inline]] void start_rows(Row* const* rows) {
    rows_ = rows;
    alignas(__m256i) std::array<uint32_t, kVectorLaneCount> offsets;
    std::ranges::transform(rows, rows + kVectorLaneCount, offsets.begin(), &Row::bit_offset);
    bit_offsets_ = _mm256_load_si256(reinterpret_cast<const __m256i*>(offsets.data()));
    min_keys_ = key_counts_ = _mm256_setzero_si256();
  }

  // A stopped lane's key is arbitrary.
  [[DRIFTLESS_AVX2, gnu::always_inline]] __m256i read_keys(const char* bytes) {
    const __m256i one = _mm256_set1_epi32(1);
    const __m256i words = _mm256_srlv_epi32(
        _mm256_i32gather_epi32(reinterpret_cast<const int*>(bytes), _mm256_srli_epi32(bit_offsets_, 3), 1),
        _mm256_and_si256(bit_offsets_, _mm256_set1_epi32(7)));
    // The zeros and the one after them. The extra bit makes them too long at the end of a row.
    const __m256i limited_words = _mm256_or_si256(words, _mm256_set1_epi32(1 << kMaxCodeBits));
    const __m256i prefix_bits = _mm256_sub_epi32(
        get_exponents(_mm256_andnot_si256(_mm256_sub_epi32(limited_words, one), limited_words)),
        _mm256_set1_epi32(126));
    const __m256i orders = _mm256_subs_epu16(get_exponents(min_keys_), _mm256_set1_epi32(126 + kKeyGapShift));
    const __m256i widths = _mm256_add_epi32(prefix_bits, _mm256_sub_epi32(orders, one));
    const __m256i code_bits = _mm256_add_epi32(prefix_bits, widths);
    const __m256i low_masks = _mm256_sub_epi32(_mm256_sllv_epi32(one, widths), one);
    const __m256i steps =
        _mm256_add_epi32(_mm256_and_si256(_mm256_srlv_epi32(words, prefix_bits), low_masks),
                         _mm256_sub_epi32(low_masks, _mm256_sub_epi32(_mm256_sllv_epi32(one, orders), one)));
    const __m256i keys = _mm256_add_epi32(min_keys_, steps);
    are_running_ = _mm256_and_si256(_mm256_cmpgt_epi32(_mm256_set1_epi32(kMaxCodeBits + 1), code_bits),
                                    _mm256_cmpgt_epi32(_mm256_set1_epi32(kExactKeyLimit), min_keys_));
    bit_offsets_ = _mm256_add_epi32(bit_offsets_, _mm256_and_si256(code_bits, are_running_));
    min_keys_ = _mm256_blendv_epi8(min_keys_, _mm256_add_epi32(keys, one), are_running_);
    key_counts_ = _mm256_sub_epi32(key_counts_, are_running_);
    return keys;
  }

  [[DRIFTLESS_AVX2, gnu::always_inline]] size_t count_running_lanes() const {
    return std::popcount(static_cast<unsigned>(_mm256_movemask_ps(_mm256_castsi256_ps(are_running_))));
  }

  // keys has the results of the last eight calls of read_keys().
  [[DRIFTLESS_AVX2, gnu::always_inline]] void store_keys(const __m256i* keys) {
    __m256i pairs[kVectorLaneCount];
    __m256i quads[kVectorLaneCount];
    for (size_t step = 0; step < kVectorLaneCount; step += 2) {
      pairs[step] = _mm256_unpacklo_epi32(keys[step], keys[step + 1]);
      pairs[step + 1] = _mm256_unpackhi_epi32(keys[step], keys[step + 1]);
    }
    for (const size_t index : {0, 1, 4, 5}) {
      quads[index + index % 2] = _mm256_unpacklo_epi64(pairs[index], pairs[index + 2]);
      quads[index + index % 2 + 1] = _mm256_unpackhi_epi64(pairs[index], pairs[index + 2]);
    }
    alignas(__m256i) std::array<uint32_t, kVectorLaneCount> key_counts;
    _mm256_store_si256(reinterpret_cast<__m256i*>(key_counts.data()), key_counts_);
    for (size_t lane = 0; lane < kVectorLaneCount; ++lane) {
      const __m256i first = quads[lane % 4];
      const __m256i second = quads[lane % 4 + 4];
      Row& row = *rows_[lane];
      _mm256_storeu_si256(
          reinterpret_cast<__m256i*>(row.keys + std::exchange(row.key_count, key_counts[lane])),
          lane < 4 ? _mm256_permute2x128_si256(first, second, 0x20)
                   : _mm256_permute2x128_si256(first, second, 0x31));
    }
  }

  [[DRIFTLESS_AVX2, gnu::always_inline]] void finish_rows() {
    alignas(__m256i) std::array<uint32_t, kVectorLaneCount> offsets;
    alignas(__m256i) std::array<uint32_t, kVectorLaneCount> min_keys;
    _mm256_store_si256(reinterpret_cast<__m256i*>(offsets.data()), bit_offsets_);
    _mm256_store_si256(reinterpret_cast<__m256i*>(min_keys.data()), min_keys_);
    for (size_t lane = 0; lane < kVectorLaneCount; ++lane) {
      rows_[lane]->bit_offset = offsets[lane];
      rows_[lane]->min_key = min_keys[lane];
    }
  }

 private:
  static constexpr int kMaxCodeBits = 25;  // A load of four bytes has this many from any bit on.
  static constexpr int kExactKeyLimit = 1 << 24;

  Row* const* rows_;
  __m256i bit_offsets_;
  __m256i min_keys_;
  __m256i key_counts_;
  __m256i are_running_;
};

// Decodes the first keys of a full tile, which are nearly all. Rows of similar size run together.
[[DRIFTLESS_AVX2]] void decode_first_keys(const char* bytes, std::span<const std::string_view> encoded_rows,
                                          std::span<Row, kTileRowCount> rows) {
  constexpr size_t kReaderCount = 2;  // A step's latency is that of several.
  constexpr size_t kMinRunningLaneCount = 3;
  std::array<int32_t, kTileRowCount> sort_keys;
  for (size_t lane = 0; lane < kTileRowCount; ++lane) {
    sort_keys[lane] = static_cast<int32_t>(encoded_rows[lane].size() * kTileRowCount + lane);
  }
  std::array<Row*, kTileRowCount> sorted_rows;
  for (size_t lane = 0; lane < kTileRowCount; ++lane) {
    uint32_t rank = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
    for (const int32_t other : sort_keys) {
      rank += other < sort_keys[lane] ? 1 : 0;
    }
    sorted_rows[rank] = &rows[lane];
  }
  for (size_t first = 0; first < kTileRowCount; first += kReaderCount * kVectorLaneCount) {
    VectorReader readers[kReaderCount];
    for (size_t index = 0; index < kReaderCount; ++index) {
      readers[index].start_rows(&sorted_rows[first + index * kVectorLaneCount]);
    }
    for (size_t running_count = kMinRunningLaneCount; running_count >= kMinRunningLaneCount;) {
      __m256i keys[kReaderCount][kVectorLaneCount];
      for (size_t step = 0; step < kVectorLaneCount; ++step) {
        for (size_t index = 0; index < kReaderCount; ++index) {
          keys[index][step] = readers[index].read_keys(bytes);
        }
      }
      running_count = 0;
      for (size_t index = 0; index < kReaderCount; ++index) {
        readers[index].store_keys(keys[index]);
        running_count += readers[index].count_running_lanes();
      }
    }
    for (VectorReader& reader : readers) {
      reader.finish_rows();
    }
  }
}

// NOLINTEND(modernize-avoid-c-arrays)
#endif

}  // namespace

void TileDecoder::decode_rows(std::span<const std::string_view> rows) {
  size_t size_bytes = 0;
  for (const std::string_view row : rows) {
    size_bytes += row.size() + TermKeyReader::kPaddingBytes;
  }
  bytes_.assign(size_bytes, 0);
  // A key takes at least one bit. The share of the padding leaves room for the last store of a VectorReader.
  if (const size_t max_key_count = 8 * size_bytes; keys_.size() < max_key_count) {
    DRIFTLESS_CHECK(size_bytes <= INT32_MAX / kTileRowCount);
    keys_.clear();
    keys_.resize(std::bit_ceil(max_key_count));
  }
  for (uint32_t offset = 0, lane = 0; const std::string_view row : rows) {
    row.copy(&bytes_[offset], row.size());
    rows_[lane++] = {8 * offset, 0, &keys_[size_t{8} * offset], 0};
    offset += row.size() + TermKeyReader::kPaddingBytes;
  }
#ifdef __x86_64__
  if (instruction_set_ != InstructionSet::kPortable && rows.size() == kTileRowCount) {
    decode_first_keys(bytes_.data(), rows, rows_);
  }
#endif
  decode_remaining_keys(bytes_.data(), std::span(rows_).first(rows.size()));
  for (Row& row : std::span(rows_).first(rows.size())) {
    while (row.key_count > 1 && row.keys[row.key_count - 2] == UINT32_MAX) {
      --row.key_count;  // The row is malformed.
    }
  }
}

}  // namespace driftless
