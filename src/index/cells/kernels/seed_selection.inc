// Selects the tiles and rows from which a search takes its first limit. stages.inc includes it.

// Returns the scores of the centers and terms of some tiles of a group, and INT32_MIN for other lanes.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints estimate_tile_scores(size_t index, size_t part,
                                                                          const CellWorkspace& workspace) {
  const GroupCandidate& group = workspace.groups[index];
  const uint8_t* weights = &workspace.words[group.word_index].tile_weights[group.first_tile];
  const Ints scores = load<Ints>(&workspace.group_scores[index].center_scores, part) +
                      load_widened(weights + part * kWidth) * kTermWeightUnit;
  return expand_lanes(group.lanes, part) != 0 ? scores : Ints{} + INT32_MIN;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline size_t count_at_least(std::span<const Ints> values, int32_t limit) {
  Ints counts{};
#pragma GCC unroll 4
  for (const Ints vector : values) {
    counts -= vector > limit - 1;
  }
  size_t count = 0;
  for (size_t lane = 0; lane < kWidth; ++lane) {
    count += counts[lane];
  }
  return count;
}

// Returns a limit that at least `count` values reach, and few more. It doubles its distance from the maximum,
// and then bisects.
[[DRIFTLESS_KERNEL]] int32_t find_rank_limit(std::span<const Ints> values, size_t count) {
  constexpr int32_t kFirstDistance = 2048;
  constexpr int32_t kPrecision = 32;
  Ints maxima = Ints{} - kZeroScoreDistance;
  for (const Ints vector : values) {
    maxima = select_maximum(maxima, vector);
  }
  int32_t high = -kZeroScoreDistance;
  for (size_t lane = 0; lane < kWidth; ++lane) {
    high = std::max(high, int32_t{maxima[lane]});
  }
  int32_t low = high - kFirstDistance;
  size_t low_count = count_at_least(values, low);
  for (; low_count < count && low > -kZeroScoreDistance; low_count = count_at_least(values, low)) {
    low -= 2 * (std::exchange(high, low) - low);
  }
  while (low_count > count + count / 4 && high - low > kPrecision) {
    const int32_t middle = std::midpoint(low, high);
    if (const size_t middle_count = count_at_least(values, middle); middle_count >= count) {
      low = middle;
      low_count = middle_count;
    } else {
      high = middle;
    }
  }
  return low;
}

[[DRIFTLESS_KERNEL]] void retain_best_tiles(size_t tile_count, CellWorkspace& workspace) {
  constexpr size_t kMaxGroupCount = 512;
  const size_t group_count = workspace.group_count = std::min(kMaxGroupCount, workspace.group_count);
  std::array<Ints, kMaxGroupCount * kPartCount> estimates;
  for (size_t index = 0; index < group_count; ++index) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      estimates[index * kPartCount + part] = estimate_tile_scores(index, part, workspace);
    }
  }
  const int32_t min_estimate = find_rank_limit(std::span(estimates).first(group_count * kPartCount), tile_count);
  for (size_t index = 0; index < group_count; ++index) {
    uint32_t lanes = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      lanes |= compare_at_least(estimates[index * kPartCount + part], Ints{} + min_estimate) << part * kWidth;
    }
    workspace.groups[index].lanes = lanes;
  }
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint8_t find_max_weight(const RowCandidates& tile) {
  Bytes maxima{};
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    maxima = select_maximum(maxima, select_where(tile.lanes, part, load<Bytes>(&tile.weights, part)));
  }
  return find_maximum<uint8_t>(maxima);
}

[[DRIFTLESS_KERNEL]] void retain_best_rows(size_t tile_count, std::vector<RowCandidates>& rows) {
  // A kept row's terms score at most this much less than those of the best row in its tile.
  constexpr int32_t kMaxShortfall = 1000;
  std::vector<RankedIndex> ranking(rows.size());
  for (uint32_t index = 0; RowCandidates& tile : rows) {
    const int32_t term_score = kTermWeightUnit * find_max_weight(tile);
    tile.lanes &= select_weights(tile.weights.data(), term_score - kMaxShortfall);
    ranking[index] = {tile.center_score + term_score, index};
    ++index;
  }
  sort_by_estimate(ranking);
  std::vector<RowCandidates> best_rows;
  best_rows.reserve(std::min(tile_count, rows.size()));
  for (const RankedIndex ranked : std::span(ranking).first(std::min(tile_count, rows.size()))) {
    best_rows.push_back(rows[ranked.index]);
  }
  rows.assign(best_rows.begin(), best_rows.end());
}
