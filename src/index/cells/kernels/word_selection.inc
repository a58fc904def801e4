// Selects the words that enter stage 1. stages.inc includes it.

// Like bound_cones(), for a partition without cones of words.
[[DRIFTLESS_KERNEL]] uint32_t bound_mixed_words(const RangeBound& range, const ProjectedQuery& query, int32_t min_score,
                                                ConeScores& scores) {
  const int32_t dense_score = bound_cell_score(query, *range.partition, query.best_cell);
  scores.max_scores.fill(dense_score);
  scores.center_scores.fill(dense_score - 2 * (range.max_score - range.estimate));
  return select_weights(range.word_weights, min_score - dense_score) & make_bit_range(0, range.partition->count_words());
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_word_cones(std::span<const RangeBound> ranges, size_t index) {
  if (index < ranges.size() && !ranges[index].partition->is_mixed()) {
    prefetch_cones(ranges[index].partition->get_word_cones(ranges[index].range_index), kShortLineCount);
  }
}

// It bounds several ranges before it lists their words, so that no branch waits for a bound.
[[DRIFTLESS_KERNEL]] void select_words(std::span<const RangeBound> ranges, const ProjectedQuery& query,
                                       int32_t min_score, std::vector<WordBound>& words) {
  constexpr size_t kChunkRangeCount = 16;
  for (size_t index = 0; index < kChunkRangeCount; ++index) {
    prefetch_word_cones(ranges, index);
  }
  for (size_t first_index = 0; first_index < ranges.size(); first_index += kChunkRangeCount) {
    std::array<ConeScores, kChunkRangeCount> scores;
    std::array<uint32_t, kChunkRangeCount> selected_words;
    uint32_t selected_ranges = 0;
    for (size_t index = 0; index < std::min(kChunkRangeCount, ranges.size() - first_index); ++index) {
      prefetch_word_cones(ranges, first_index + kChunkRangeCount + index);
      const RangeBound& bound = ranges[first_index + index];
      const Partition& partition = *bound.partition;
      const CellRange& range = partition.ranges[bound.range_index];
      selected_words[index] =
          partition.is_mixed()
              ? bound_mixed_words(bound, query, min_score, scores[index])
              : range.get_words() & bound_cones(partition.get_word_cones(bound.range_index), bound.word_weights,
                                                partition, query, range.cell, min_score, scores[index]);
      selected_ranges |= uint32_t{selected_words[index] != 0} << index;
    }
    for (; selected_ranges != 0; selected_ranges &= selected_ranges - 1) {
      const size_t index = std::countr_zero(selected_ranges);
      const RangeBound& bound = ranges[first_index + index];
      for (uint32_t lanes = selected_words[index]; lanes != 0; lanes &= lanes - 1) {
        const uint32_t word = std::countr_zero(lanes);
        const int32_t dense_score = scores[index].max_scores[word];
        const int32_t term_score = kTermWeightUnit * bound.word_weights[word];
        words.emplace_back(&bound, word, dense_score, dense_score + term_score,
                           (dense_score + scores[index].center_scores[word]) / 2 + term_score);
      }
    }
  }
}

[[DRIFTLESS_KERNEL]] void compute_word_levels(std::span<const Partition* const> partitions, const uint8_t* weights,
                                              const ProjectedQuery& query, uint8_t* levels) {
  constexpr size_t kPrefetchDistance = 8;
  for (size_t index = 0; index < partitions.size(); ++index, weights += kMaxPartitionWordCount) {
    if (const Partition* later = partitions[std::min(index + kPrefetchDistance, partitions.size() - 1)]) {
      prefetch_cones(later->word_cones, kShortLineCount);
    }
    if (partitions[index] == nullptr) {
      continue;
    }
    const Partition& partition = *partitions[index];
    std::array<Ints, kPartCount> dense_scores;
    dense_scores.fill(Ints{} + (partition.is_mixed() ? bound_cell_score(query, partition, query.best_cell) : 0));
    for (size_t range_index = 0; !partition.is_mixed() && range_index < partition.ranges.size(); ++range_index) {
      const CellRange& range = partition.ranges[range_index];
      ConeScores scores;
      bound_cones(partition.get_word_cones(range_index), weights, partition, query, range.cell, 0, scores);
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        dense_scores[part] = select_maximum(
            dense_scores[part], load<Ints>(&scores.max_scores, part) & expand_lanes(range.get_words(), part));
      }
    }
    std::array<int32_t, kMaxPartitionWordCount> word_levels;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const Ints scores = dense_scores[part] + load_widened(weights + part * kWidth) * kTermWeightUnit;
      store(select_minimum(scores >> kScoreLevelShift, Ints{} + kMaxScoreLevel), &word_levels, part);
    }
    std::ranges::copy(word_levels, levels + partition.first_tile / kWordTileCount);
  }
}

[[DRIFTLESS_KERNEL]] void select_levels(std::span<const uint8_t> levels, uint8_t min_level, uint8_t max_level,
                                        std::vector<uint32_t>& indexes) {
  const Bytes max_offsets = Bytes{} + static_cast<uint8_t>(max_level - min_level);
  for (size_t first_index = 0; first_index < levels.size(); first_index += sizeof(CacheLine)) {
    uint64_t lanes = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      lanes |= compare_at_least(max_offsets, load<Bytes>(&levels[first_index], part) - min_level) << part * sizeof(Bytes);
    }
    for (lanes &= make_bit_range(0, levels.size() - first_index); lanes != 0; lanes &= lanes - 1) {
      indexes.push_back(first_index + std::countr_zero(lanes));
    }
  }
}
