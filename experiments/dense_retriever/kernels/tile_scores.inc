// Stage 0 with 32-bit scores. See block_scores.inc.

// The sketches of one tile.
class TileRegisters {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] TileRegisters(const SketchChunk& chunk, size_t first_block) {
#pragma GCC unroll 16
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const size_t block = first_block + vector / kPartCount;
      const size_t part = vector % kPartCount;
      initial_scores_[vector] = load_unsigned_shorts(&chunk.get_norms()[block][part * kWidth]) * (-kNormStep / 2);
#pragma GCC unroll 8
      for (size_t group = 0; group < kHeadGroupCount; ++group) {
        groups_[group][vector] = load(chunk.get_groups(0)[block * kHeadGroupCount + group], part);
      }
    }
  }

  // Returns a value for each half of the tile, which is zero if all its rows are ruled out.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] std::array<uint16_t, 2> test_halves(const SketchBatch& queries, size_t query) const {
    Ints scores[kVectorCount];
#pragma GCC unroll 8
    for (size_t group = 0; group < kHeadGroupCount; ++group) {
      const Ints bytes = broadcast(&queries.divided_groups[group][query]);
#pragma GCC unroll 16
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        scores[vector] = add_fine_products(group == 0 ? initial_scores_[vector] : scores[vector], groups_[group][vector], bytes);
      }
    }
    const Ints min_score = broadcast(&queries.min_scores[query]);
    return {compute_row_mask<kSketchTileBlockCount / 2>(min_score, scores),
            compute_row_mask<kSketchTileBlockCount / 2>(min_score, scores + kVectorCount / 2)};
  }

 private:
  static constexpr size_t kVectorCount = kSketchTileBlockCount * kPartCount;

  Ints initial_scores_[kVectorCount];
  Ints groups_[kHeadGroupCount][kVectorCount];
};
