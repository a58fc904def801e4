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
