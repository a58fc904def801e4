// Stage 0 in the 16-bit arithmetic of AVX2, with a whole block per vector. See block_scores.inc.
//
// It computes a quarter of the squared sketch distance modulo 2^16, which can only be too small.

// The sketches of one tile.
class TileRegisters {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] TileRegisters(const SketchChunk& chunk, size_t first_block) {
    for (size_t block = 0; block < kSketchTileBlockCount; ++block) {
      const BlockNorms& norms = chunk.get_norms()[first_block + block];
      initial_scores_[block] = -(merge_low_halves(load_unsigned_shorts(norms.data()), load_unsigned_shorts(&norms[kWidth])) * (kNormStep / 4));
#pragma GCC unroll 4
      for (size_t group = 0; group < kHeadGroupCount; ++group) {
        const Lanes<int32_t>& bytes = chunk.get_groups(0)[(first_block + block) * kHeadGroupCount + group];
        byte_pairs_[2 * group][block] = merge_low_halves(load(bytes, 0), load(bytes, 1));
        byte_pairs_[2 * group + 1][block] = merge_low_halves(load(bytes, 0) >> 16, load(bytes, 1) >> 16);
      }
    }
  }

  // Returns a value for each half of the tile, which is zero if all its rows are ruled out.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] std::array<uint16_t, 2> test_halves(const SketchBatch& queries, size_t query) const {
    static_assert(kQueryDivisor == 2 && kSketchTileBlockCount == 4);
    UnsignedShorts half_scores[kSketchTileBlockCount];
#pragma GCC unroll 8
    for (size_t pair = 0; pair < 2 * kHeadGroupCount; ++pair) {
      int16_t bytes = 0;
      std::memcpy(&bytes, reinterpret_cast<const char*>(&queries.divided_groups[pair / 2][query]) + pair % 2 * sizeof(bytes), sizeof(bytes));
#pragma GCC unroll 4
      for (size_t block = 0; block < kSketchTileBlockCount; ++block) {
        half_scores[block] = (pair == 0 ? initial_scores_[block] : half_scores[block]) +
                             UnsignedShorts(_mm256_maddubs_epi16(__m256i(byte_pairs_[pair][block]), _mm256_set1_epi16(bytes)));
        keep_order(half_scores[block]);
      }
    }
    // The constant covers all rounding, so that no distance is negative.
    const int32_t limit = (queries.max_box_distances[query] >> 2) + 4;
    const auto offset = static_cast<uint16_t>((queries.min_scores[query] >> 1) + limit);
    const UnsignedShorts limits = UnsignedShorts{} + static_cast<uint16_t>(std::min(limit, UINT16_MAX));
    std::array<uint16_t, 2> results;
#pragma GCC unroll 2
    for (size_t half = 0; half < 2; ++half) {
      const UnsignedShorts distances = select_minimum(offset - half_scores[2 * half], offset - half_scores[2 * half + 1]);
      results[half] = _mm256_movemask_epi8(__m256i(distances <= limits)) != 0 ? 1 : 0;
    }
    return results;
  }

 private:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] static UnsignedShorts merge_low_halves(Ints left, Ints right) {
    return UnsignedShorts((left & 0xFFFF) | right << 16);
  }

  UnsignedShorts initial_scores_[kSketchTileBlockCount];
  UnsignedShorts byte_pairs_[2 * kHeadGroupCount][kSketchTileBlockCount];
};
