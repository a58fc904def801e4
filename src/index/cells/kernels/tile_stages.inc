// Stages 1 and 2, which select tiles. stages.inc includes it.

// The tiles that have a term, in the words of one partition.
struct TermTiles {
  const uint8_t* tiles;  // A u64 for each of the words.
  uint32_t words;
  uint8_t weight;
};

// Gives a slot list the same form as a tile map, in listed_tiles.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline TermTiles read_term_tiles(
    PostingList list, uint8_t weight, std::array<uint64_t, kMaxPartitionWordCount>& listed_tiles) {
  if (list.is_tile_map()) {
    return {list.get_tile_words(), list.get_words(), weight};
  }
#pragma GCC unroll 8
  for (size_t index = 0; index < sizeof(listed_tiles) / sizeof(Ints); ++index) {
    store(Ints{}, &listed_tiles, index);
  }
  for (size_t index = 0, count = list.get_slot_count(); index < count; ++index) {
    const size_t tile = list.get_slot(index) / kTileRowCount;
    listed_tiles[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
  }
  return {reinterpret_cast<const uint8_t*>(listed_tiles.data()), UINT16_MAX, weight};
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void sum_tile_weights(std::span<const TermTiles> terms, size_t word,
                                                                      WordState& state) {
  std::array<Bytes, kPartCount> sums{};
  for (size_t term = 0; term < terms.size(); ++term) {
    const uint64_t tiles = state.term_tiles[term] =
        load_unaligned<uint64_t>(terms[term].tiles, count_bits_below(terms[term].words, word)) &
        -uint64_t{terms[term].words >> word & 1};
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      sums[part] = add_where(sums[part], tiles, part, Bytes{} + terms[term].weight);
    }
  }
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    store(sums[part], &state.tile_weights, part);
  }
}

using CellWeights = std::array<uint8_t, kMaxCellCount>;

// Returns the weight that a row of a mixed partition among scans needs from its terms, in each cell. Limiting
// that to a byte may keep a tile too many.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] CellWeights compute_cell_weights(std::span<const PartitionScan> scans,
                                                      const ProjectedQuery& query, int32_t min_score) {
  const Partition& partition =
      *std::ranges::max_element(scans, {}, [](const PartitionScan& scan) { return scan.partition->max_norm; })->partition;
  CellWeights weights;
  for (size_t cell = 0; cell < kMaxCellCount; ++cell) {
    const int32_t shortfall = std::max(0, min_score - bound_cell_score(query, partition, cell));
    weights[cell] = std::min(UINT8_MAX, (shortfall + kTermWeightUnit - 1) / kTermWeightUnit);
  }
  return weights;
}

// Appends the groups with those of the tiles of a word of a mixed partition whose cells and terms suffice.
// Returns the new count of groups.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] size_t list_mixed_groups(size_t word_index, uint64_t tiles,
    const CellWeights& cell_weights, size_t count, CellWorkspace& workspace) {
  const WordState& state = workspace.words[word_index];
  const Partition& partition = *state.scan->partition;
  const size_t word_tile = state.word * kWordTileCount;
  const TileCell* const cells = &partition.tile_cells[word_tile];
  std::array<uint8_t, kWordTileCount> min_weights;
#pragma GCC unroll 16
  for (size_t tile = 0; tile < kWordTileCount; ++tile) {
    min_weights[tile] = cell_weights[cells[tile].cell];
  }
  uint64_t sufficient_tiles = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    sufficient_tiles |= compare_at_least(load<Bytes>(&state.tile_weights, part), load<Bytes>(&min_weights, part))
                        << part * sizeof(Bytes);
  }
  tiles &= sufficient_tiles;
  // The tiles of one range and group share a candidate.
  uint16_t lanes = 0;
  for (size_t previous_key = SIZE_MAX; tiles != 0; tiles &= tiles - 1) {
    const size_t tile = std::countr_zero(tiles);
    const size_t range_index = cells[tile].range_index;
    const size_t group = tile / kGroupTileCount;
    const size_t key = group * kMaxCellCount + range_index;
    const bool is_shared = key == std::exchange(previous_key, key);
    lanes = (is_shared ? lanes : 0) | 1U << tile % kGroupTileCount;
    count -= is_shared ? 1 : 0;
    workspace.groups[count++] = {partition.get_group(word_tile / kGroupTileCount + group), &partition.ranges[range_index],
                                 static_cast<uint16_t>(word_index), static_cast<uint16_t>(group * kGroupTileCount), lanes};
  }
  return count;
}

// The same for a word of a cell range.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline size_t list_groups(size_t word_index, uint64_t tiles,
    const WordBound& bound, int32_t min_score, size_t count, CellWorkspace& workspace) {
  const Partition& partition = *bound.range->partition;
  const CellRange& range = partition.ranges[bound.range->range_index];
  const size_t word_tile = bound.word * kWordTileCount;
  tiles &= select_weights(workspace.words[word_index].tile_weights.data(), min_score - bound.max_dense_score);
  const CacheLine* cones = partition.get_group(word_tile / kGroupTileCount);
  const size_t line_count = partition.get_block_line_count();
#pragma GCC unroll 4
  for (size_t tile = 0; tile < kWordTileCount; tile += kGroupTileCount) {
    const auto lanes = static_cast<uint16_t>(tiles >> tile);
    workspace.groups[count] = {cones + tile / kGroupTileCount * line_count, &range, static_cast<uint16_t>(word_index),
                               static_cast<uint16_t>(tile), lanes};
    count += lanes != 0 ? 1 : 0;
  }
  return count;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t get_word_tiles(const WordBound& bound, bool is_mixed) {
  const Partition& partition = *bound.range->partition;
  const CellRange& range = partition.ranges[bound.range->range_index];
  const size_t word_tile = bound.word * kWordTileCount;
  return make_bit_range(std::max<size_t>(range.first_tile, word_tile) - word_tile,
                        (is_mixed ? partition.tile_count : range.get_end_tile()) - word_tile);
}

// Stage 1, in one partition. cell_weights is set if that is mixed.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void select_groups(const PartitionScan& scan, uint16_t batch_index,
    const ProjectedQuery& query, int32_t min_score, const std::optional<CellWeights>& cell_weights,
    CellWorkspace& workspace) {
  std::array<std::array<uint64_t, kMaxPartitionWordCount>, kMaxQueryTermCount> listed_tiles;
  std::array<TermTiles, kMaxQueryTermCount> terms;
  const std::span<const QueryTerm> query_terms = query.query.terms;
  for (size_t term = 0; term < query_terms.size(); ++term) {
    terms[term] = read_term_tiles(scan.lists[term], query_terms[term].weight, listed_tiles[term]);
  }
  const bool is_mixed = scan.partition->is_mixed();
  size_t word_count = workspace.word_count;
  size_t group_count = workspace.group_count;
  for (const WordBound& bound : scan.words) {
    const uint64_t tiles = (scan.is_masked ? workspace.masks[batch_index].tiles[bound.word] : ~uint64_t{0}) &
                           get_word_tiles(bound, is_mixed);
    if (bound.max_score < min_score || tiles == 0) {
      continue;
    }
    workspace.weighed_tile_count += std::popcount(tiles);
    WordState& state = workspace.words[word_count];
    state.scan = &scan;
    state.live_tiles = 0;
    state.word = bound.word;
    state.batch_index = batch_index;
    sum_tile_weights(std::span(terms).first(query_terms.size()), bound.word, state);
    const size_t old_count = group_count;
    group_count = is_mixed ? list_mixed_groups(word_count, tiles, *cell_weights, group_count, workspace)
                           : list_groups(word_count, tiles, bound, min_score, group_count, workspace);
    word_count += group_count > old_count ? 1 : 0;
  }
  for (size_t index = workspace.group_count; index < group_count; ++index) {
    prefetch_cones(workspace.groups[index].cones, query.line_counts[workspace.groups[index].range->cell]);
  }
  workspace.word_count = word_count;
  workspace.group_count = group_count;
}

// Stage 2. Keeps the groups with a tile that passes it.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void bound_groups(const ProjectedQuery& query, int32_t min_score,
                                                      CellWorkspace& workspace) {
  size_t count = 0;
  workspace.bounded_group_count = workspace.group_count;
  for (GroupCandidate group : std::span(workspace.groups.data(), workspace.group_count)) {
    const WordState& word = workspace.words[group.word_index];
    group.lanes &= bound_cones(group.cones, &word.tile_weights[group.first_tile], *word.scan->partition, query,
                               group.range->cell, min_score, workspace.group_scores[count]);
    workspace.groups[count] = group;
    count += group.lanes != 0 ? 1 : 0;
  }
  workspace.group_count = count;
}

[[DRIFTLESS_KERNEL]] void select_tiles(std::span<const PartitionScan> scans, const ProjectedQuery& query,
                                       int32_t min_score, CellWorkspace& workspace) {
  workspace.word_count = workspace.group_count = workspace.weighed_tile_count = 0;
  std::optional<CellWeights> cell_weights;
  for (uint16_t index = 0; const PartitionScan& scan : scans) {
    if (scan.partition->is_mixed() && !cell_weights) {
      cell_weights = compute_cell_weights(scans, query, min_score);
    }
    select_groups(scan, index++, query, min_score, cell_weights, workspace);
  }
  bound_groups(query, min_score, workspace);
}
