// Scores blocks of sketches, held in registers, against one query. See vectors.inc and sketch.h.
//
// A score is (row . query) - |row|^2 / 2, so that the sketch distance is at least the query's offset minus
// twice the score.

// Prefetches what kStage adds to the sketches of kBlockCount blocks.
template <size_t kStage, size_t kBlockCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_sketches(const SketchChunk& chunk, size_t first_block) {
  constexpr size_t kBlockGroupCount = get_stored_group_count(kStage);
  constexpr size_t kLineCount = kBlockCount * kBlockGroupCount;
  for (size_t block = 0; kStage == 0 && block < kBlockCount; block += 2) {
    prefetch(&chunk.get_norms()[first_block + block]);
  }
#pragma GCC unroll 16
  for (size_t line = 0; line < kLineCount; ++line) {
    prefetch(&chunk.get_groups(kStage)[first_block * kBlockGroupCount + line]);
  }
}

// Returns one bit per lane in which any of kBlockCount blocks has a row that has to be examined further.
template <size_t kBlockCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint16_t compute_row_mask(Ints min_score, const Ints* scores) {
  uint32_t mask = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    Ints max_scores = scores[part];
#pragma GCC unroll 4
    for (size_t block = 1; block < kBlockCount; ++block) {
      max_scores = select_maximum(max_scores, scores[block * kPartCount + part]);
    }
    mask |= compare_at_most(min_score, max_scores) << (part * kWidth);
  }
  return mask;
}

// The sketches of consecutive blocks up to stage 1. It repeats the groups of stage 0, which has too many pairs to
// keep their sums.
template <size_t kBlockCount>
class FineRegisters {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] FineRegisters(const SketchChunk& chunk, size_t first_block) {
    const Lanes<int32_t>* head = &chunk.get_groups(0)[first_block * kHeadGroupCount];
    const Lanes<int32_t>* added = &chunk.get_groups(1)[first_block * kAddedGroupCount];
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const size_t block = vector / kPartCount;
#pragma GCC unroll 16
      for (size_t group = 0; group <= kTrailerGroup; ++group) {
        groups_[group][vector] =
            load(group < kHeadGroupCount ? head[block * kHeadGroupCount + group] : added[block * kAddedGroupCount + group - kHeadGroupCount], vector % kPartCount);
      }
    }
  }

  // Also sets the blocks' sums.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const SketchBatch& batch, size_t query, Lanes<int32_t>* sums, Ints* scores) const {
    Ints new_sums[kVectorCount] = {};
#pragma GCC unroll 16
    for (size_t group = 0; group < kTrailerGroup; ++group) {
      const Ints bytes = broadcast(&(group + 1 < kHeadGroupCount ? batch.divided_groups[group]
                                     : group < kHeadGroupCount   ? batch.masked_group
                                                                 : batch.stages[1].groups[group - kHeadGroupCount])[query]);
#pragma GCC unroll 8
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        new_sums[vector] = add_fine_products(new_sums[vector], groups_[group][vector], bytes);
      }
    }
    const Ints trailer = broadcast(&batch.stages[1].trailers[query]);
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      store(new_sums[vector], sums[vector / kPartCount], vector % kPartCount);
      scores[vector] = add_products(new_sums[vector], groups_[kTrailerGroup][vector], trailer);
    }
  }

 private:
  static constexpr size_t kVectorCount = kBlockCount * kPartCount;
  static constexpr size_t kAddedGroupCount = get_stored_group_count(1);
  static constexpr size_t kTrailerGroup = get_first_stored_group(kFirstPackedStage) - 1;

  Ints groups_[kTrailerGroup + 1][kVectorCount];
};

// What a packed stage adds to the sketches of consecutive blocks, unpacked.
template <size_t kStage, size_t kBlockCount>
class PackedRegisters {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] PackedRegisters(const SketchChunk& chunk, size_t first_block) {
    constexpr int32_t kLowNibbles = 0x0F0F0F0F;
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const size_t block = first_block + vector / kPartCount;
      const size_t part = vector % kPartCount;
      const Lanes<int32_t>* stored = &chunk.get_groups(kStage)[block * kStoredGroupCount];
#pragma GCC unroll 16
      for (size_t group = 0; group < kPackedGroupCount; group += 2) {
        const Ints bits = load(stored[group / 2], part);
        groups_[group][vector] = bits & kLowNibbles;
        groups_[group + 1][vector] = bits >> 4 & kLowNibbles;
      }
      trailers_[vector] = load(stored[kStoredGroupCount - 1], part);
      steps_[vector] = trailers_[vector] >> (kLowNormByte * 8) & kMaxPackedValue;
    }
  }

  // Also adds to the blocks' sums.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const SketchBatch& batch, size_t slot, Lanes<int32_t>* sums, Ints* scores) const {
    // Several sums per vector shorten the chain of dependent instructions.
    constexpr size_t kChainCount = kAreNibbleSumsFinal || kPackedGroupCount > kMaxNibbleGroupCount ? 2 : 1;
    static_assert(kPackedGroupCount <= kChainCount * kMaxNibbleGroupCount);
    const StageQueries& queries = batch.stages[kStage];
    const Ints level_biases = broadcast(&queries.level_biases[slot]);
    Ints chains[kChainCount][kVectorCount] = {};
#pragma GCC unroll 16
    for (size_t group = 0; group < kPackedGroupCount; ++group) {
      const Ints bytes = broadcast(&queries.groups[group][slot]);
#pragma GCC unroll 8
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        Ints& chain = chains[group % kChainCount][vector];
        chain = add_nibble_products(group == 0 && kAreNibbleSumsFinal ? level_biases : chain, groups_[group][vector], bytes);
      }
    }
    const Ints trailer = broadcast(&queries.trailers[slot]);
    Ints new_sums[kVectorCount];
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      Ints products = kAreNibbleSumsFinal ? Ints{} : level_biases;
#pragma GCC unroll 2
      for (size_t chain = 0; chain < kChainCount; ++chain) {
        products += finish_nibble_products(chains[chain][vector]);
      }
      new_sums[vector] = shift_right(products, &queries.shifts[slot]) * steps_[vector] + load(sums[vector / kPartCount], vector % kPartCount);
    }
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      if (kStage + 1 < kStageCount) {
        store(new_sums[vector], sums[vector / kPartCount], vector % kPartCount);
      }
      scores[vector] = add_products(new_sums[vector], trailers_[vector], trailer);
    }
  }

 private:
  static constexpr size_t kVectorCount = kBlockCount * kPartCount;
  static constexpr size_t kStoredGroupCount = get_stored_group_count(kStage);
  static constexpr size_t kPackedGroupCount = kStageAxisCounts[kStage] / kGroupSize;

  Ints groups_[kPackedGroupCount][kVectorCount];
  Ints trailers_[kVectorCount];
  Ints steps_[kVectorCount];
};

[[DRIFTLESS_KERNEL]] void estimate_row_scores(const SketchChunk& chunk, SketchBatch& batch, Lanes<int32_t>* row_scores) {
  // The typical cosine between the residuals of a query and of its nearest rows. The bound assumes 1.
  constexpr float kResidualCosine = 0.35F;
  constexpr size_t kPrefetchBlockCount = 16;
  const Floats residuals = to_floats(load(batch.stages[1].trailers, 0) << (24 - kResidualByte * 8) >> 24) + kResidualShift;
  const Ints original_trailers = load(batch.stages[1].trailers, 0);
  store(make_trailers(truncate_floats(residuals * kResidualCosine - kResidualShift), Ints{}, Ints{} - kNormBase, Ints{} - 1), batch.stages[1].trailers, 0);
  for (size_t block = 0; block < chunk.get_block_count(); ++block) {
    const size_t upcoming_block = std::min(block + kPrefetchBlockCount, chunk.get_block_count() - 1);
    prefetch_sketches<0, 1>(chunk, upcoming_block);
    prefetch_sketches<1, 1>(chunk, upcoming_block);
    Ints scores[kPartCount];
    FineRegisters<1>(chunk, block).compute_scores(batch, 0, &row_scores[block], scores);
    std::memcpy(&row_scores[block], scores, sizeof(scores));
  }
  store(original_trailers, batch.stages[1].trailers, 0);
}
