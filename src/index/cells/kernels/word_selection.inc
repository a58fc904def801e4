// Selects the words that enter stage 1. stages.inc includes it.

using WordBytes [[gnu::vector_size(kMaxPartitionWordCount)]] = uint8_t;

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline size_t get_bounding_cell(const RangeSummary& summary,
                                                                         const ProjectedQuery& query) {
  return summary.is_mixed() ? query.best_cell : summary.cell;
}

[[DRIFTLESS_KERNEL]] void select_ranges(const RangeSource& source, const ProjectedQuery& query,
                                        const CellWeights& cell_weights, std::vector<SearchRange>& ranges) {
  const size_t old_count = ranges.size();
  ranges.resize(old_count + source.summaries.size());
  SearchRange* next = &ranges[old_count];
  const uint8_t* const weights = source.word_weights;
  for (const RangeSummary& summary : source.summaries) {
    const Bytes min_weights = Bytes{} + cell_weights[get_bounding_cell(summary, query)];
    const uint64_t words =
        summary.words &
        compare_at_least(load<Bytes>(weights + summary.partition_index * kMaxPartitionWordCount), min_weights);
    *next = {source, summary};
    next += words != 0 ? 1 : 0;
  }
  ranges.resize(next - ranges.data());
}

[[DRIFTLESS_KERNEL]] void estimate_ranges(std::span<const SearchRange> ranges, const ProjectedQuery& query,
                                          RankedIndex* ranking) {
  constexpr WordBytes kWords = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  for (uint32_t index = 0; index < ranges.size(); ++index) {
    const RangeSummary& summary = *ranges[index].summary;
    const auto first_word = static_cast<uint8_t>(std::countr_zero(uint32_t{summary.words}));
    const auto last_offset = static_cast<uint8_t>(std::popcount(summary.words) - 1);
    const WordBytes weights =
        load<WordBytes>(ranges[index].get_word_weights()) & WordBytes(kWords - first_word <= last_offset);
    ranking[index] = {bound_cell_score(query, summary.max_norm, get_bounding_cell(summary, query)) +
                          kTermWeightUnit * find_maximum<uint8_t>(weights) - get_size_penalty(summary),
                      index};
  }
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints load_term_scores(const uint8_t* weights, size_t part) {
  return load_widened(weights + part * kWidth) * kTermWeightUnit;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t compare_words(const RangeWords& words, int32_t min_score) {
  uint32_t lanes = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    lanes |= compare_at_least(load<Ints>(&words.dense_scores.max_scores, part) +
                                  load_term_scores(words.range.get_word_weights(), part),
                              Ints{} + min_score)
             << part * kWidth;
  }
  return lanes;
}

[[DRIFTLESS_KERNEL]] void retain_words(std::span<RangeWords> ranges, int32_t min_score) {
  for (RangeWords& words : ranges) {
    words.words &= compare_words(words, min_score);
  }
}

// Like bound_cones(), for a partition without cones of words.
[[DRIFTLESS_KERNEL]] uint32_t bound_mixed_words(RangeWords& words, const ProjectedQuery& query, int32_t min_score) {
  const int32_t dense_score = bound_cell_score(query, words.range.summary->max_norm, query.best_cell);
  words.dense_scores.max_scores.fill(dense_score);
  words.dense_scores.center_scores.fill(dense_score - 2 * get_size_penalty(*words.range.summary));
  return compare_words(words, min_score);
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline int32_t estimate_words(const RangeWords& words) {
  Ints maxima = Ints{} + INT32_MIN;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints estimates =
        ((load<Ints>(&words.dense_scores.max_scores, part) + load<Ints>(&words.dense_scores.center_scores, part)) >> 1) +
        load_term_scores(words.range.get_word_weights(), part);
    maxima = expand_lanes(words.words, part) != 0 ? select_maximum(maxima, estimates) : maxima;
  }
  return find_maximum<int32_t>(maxima);
}

[[DRIFTLESS_KERNEL]] void select_words(std::span<const SearchRange> ranges, const ProjectedQuery& query,
                                       int32_t min_score, std::vector<RangeWords>& words) {
  // It bounds the ranges of one chunk while it loads the cones of the next.
  constexpr size_t kChunkRangeCount = 16;
  const auto get_chunk = [&](size_t index) {
    index = std::min(index, ranges.size());
    return ranges.subspan(index, std::min(kChunkRangeCount, ranges.size() - index));
  };
  size_t count = 0;
  for (size_t index = 0; index < ranges.size() + kChunkRangeCount; index += kChunkRangeCount) {
    for (const SearchRange range : get_chunk(index)) {
      if (!range.summary->is_mixed()) {
        prefetch_cones(range.summary->word_cones, kShortLineCount);
      }
    }
    words.resize(count + kChunkRangeCount);
    RangeWords* next = &words[count];
    for (const SearchRange range : get_chunk(index == 0 ? SIZE_MAX : index - kChunkRangeCount)) {
      const RangeSummary& summary = *range.summary;
      next->range = range;
      const uint32_t lanes =
          summary.words & (summary.is_mixed() ? bound_mixed_words(*next, query, min_score)
                                              : bound_cones(summary.word_cones, range.get_word_weights(), summary.max_norm,
                                                            query, summary.cell, min_score, next->dense_scores));
      next->words = lanes;
      next += lanes != 0 ? 1 : 0;
    }
    count = next - words.data();
  }
  words.resize(count);
  for (RangeWords& range : words) {
    range.estimate = estimate_words(range);
  }
}

[[DRIFTLESS_KERNEL]] void compute_word_levels(std::span<const SearchRange> ranges, const uint32_t* first_tiles,
                                              const ProjectedQuery& query, uint8_t* levels) {
  constexpr size_t kPrefetchDistance = 16;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const RangeSummary& summary = *ranges[index].summary;
    const uint8_t* const weights = ranges[index].get_word_weights();
    ConeScores scores;
    if (!summary.is_mixed()) {
      if (const CacheLine* cones = ranges[std::min(index + kPrefetchDistance, ranges.size() - 1)].summary->word_cones) {
        prefetch_cones(cones, kShortLineCount);
      }
      bound_cones(summary.word_cones, weights, summary.max_norm, query, summary.cell, 0, scores);
    } else {
      scores.max_scores.fill(bound_cell_score(query, summary.max_norm, get_bounding_cell(summary, query)));
    }
    std::array<int32_t, kMaxPartitionWordCount> range_levels;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const Ints max_scores = load<Ints>(&scores.max_scores, part) + load_term_scores(weights, part);
      store(select_minimum(max_scores >> kScoreLevelShift, Ints{} + kMaxScoreLevel) & expand_lanes(summary.words, part),
            &range_levels, part);
    }
    std::array<uint8_t, kMaxPartitionWordCount> bytes;
    std::ranges::copy(range_levels, bytes.begin());
    uint8_t* const partition_levels = levels + first_tiles[summary.partition_index] / kWordTileCount;
    store(select_maximum(load<WordBytes>(partition_levels), load<WordBytes>(&bytes)), partition_levels);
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
