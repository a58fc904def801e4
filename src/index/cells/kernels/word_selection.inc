// Selects the words that enter stage 1. stages.inc includes it.

[[DRIFTLESS_KERNEL]] void select_mixed_words(const RangeBound& range, const ProjectedQuery& query, int32_t min_score,
                                             std::vector<WordBound>& words) {
  const int32_t dense_score = bound_cell_score(query, *range.partition, query.best_cell);
  for (uint32_t word = 0; word * kWordTileCount < range.partition->tile_count; ++word) {
    if (const int32_t score = dense_score + kTermWeightUnit * range.word_weights[word]; score >= min_score) {
      words.push_back({&range, word, dense_score, score, range.estimate});
    }
  }
}

[[DRIFTLESS_KERNEL]] void select_words(std::span<const RangeBound> ranges, const ProjectedQuery& query,
                                       int32_t min_score, std::vector<WordBound>& words) {
  constexpr size_t kPrefetchDistance = 8;
  for (size_t index = 0; index < ranges.size() + kPrefetchDistance; ++index) {
    if (index < ranges.size() && !ranges[index].partition->is_mixed()) {
      prefetch_cones(ranges[index].partition->get_word_cones(ranges[index].range_index), kShortLineCount);
    }
    if (index < kPrefetchDistance) {
      continue;
    }
    const RangeBound& bound = ranges[index - kPrefetchDistance];
    const Partition& partition = *bound.partition;
    if (partition.is_mixed()) {
      select_mixed_words(bound, query, min_score, words);
      continue;
    }
    const CellRange& range = partition.ranges[bound.range_index];
    ConeScores scores;
    for (uint32_t lanes = range.get_words() & bound_cones(partition.get_word_cones(bound.range_index),
                                                          bound.word_weights, partition, query, range.cell, min_score, scores);
         lanes != 0; lanes &= lanes - 1) {
      const uint32_t word = std::countr_zero(lanes);
      const int32_t dense_score = scores.max_scores[word];
      const int32_t term_score = kTermWeightUnit * bound.word_weights[word];
      words.push_back({&bound, word, dense_score, dense_score + term_score,
                       (dense_score + scores.center_scores[word]) / 2 + term_score});
    }
  }
}
