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

// What kStage adds to the sketches of consecutive blocks, unpacked. Stage 1 repeats the fine groups, because
// stage 0 has too many pairs to keep their sums.
template <size_t kStage, size_t kBlockCount>
class BlockRegisters {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] BlockRegisters(const SketchChunk& chunk, size_t first_block) {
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
#pragma GCC unroll 8
      for (size_t group = 0; group < kRepeatedGroupCount; ++group) {
        groups_[kPackedGroupCount + group][vector] = load(chunk.get_groups(0)[block * kFineGroupCount + group], part);
      }
      trailers_[vector] = load(stored[kStoredGroupCount - 1], part);
      steps_[vector] = trailers_[vector] >> (kLowNormByte * 8) & kMaxPackedValue;
    }
  }

  // Stage 1 sets the blocks' sums, and later stages add to them.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const SketchBatch& batch, size_t slot, Lanes<int32_t>* sums, Ints* scores) const {
    // Several sums per vector shorten the chain of dependent instructions.
    constexpr size_t kChainCount = kStage == 1 || (kStage == 2 && !kAreNibbleSumsFinal) ? 1 : 2;
    static_assert(kPackedGroupCount <= kChainCount * kMaxNibbleGroupCount);
    const PackedQueries& queries = batch.stages[kStage];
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
    Ints earlier_sums[kVectorCount] = {};
#pragma GCC unroll 4
    for (size_t group = 0; group < kRepeatedGroupCount; ++group) {
      const Ints bytes = broadcast(&(group + 1 == kFineGroupCount ? batch.masked_group : batch.divided_groups[group])[slot]);
#pragma GCC unroll 8
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        earlier_sums[vector] = add_fine_products(earlier_sums[vector], groups_[kPackedGroupCount + group][vector], bytes);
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
      new_sums[vector] = shift_right(products, &queries.shifts[slot]) * steps_[vector] +
                         (kStage == 1 ? earlier_sums[vector] : load(sums[vector / kPartCount], vector % kPartCount));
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
  static constexpr size_t kRepeatedGroupCount = kStage == 1 ? kFineGroupCount : 0;
  static constexpr size_t kPackedGroupCount = kStageAxisCounts[kStage] / kGroupSize;

  Ints groups_[kPackedGroupCount + kRepeatedGroupCount][kVectorCount];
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
    BlockRegisters<1, 1>(chunk, block).compute_scores(batch, 0, &row_scores[block], scores);
    std::memcpy(&row_scores[block], scores, sizeof(scores));
  }
  store(original_trailers, batch.stages[1].trailers, 0);
}
