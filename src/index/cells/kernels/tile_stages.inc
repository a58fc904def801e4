// Stages 1 and 2, which select tiles. stages.inc includes it.

// The queries of a fitted model have at most this many terms, except in scripts without spaces.
constexpr size_t kUnrolledTermCount = 5;

using PartitionTiles = std::array<uint64_t, kMaxPartitionWordCount>;
constexpr PartitionTiles kNoTiles{};

// Returns the tiles of a list, as an unaligned u64 for each word of the partition. Only those of word_mask may
// be read. The result may lie in buffer.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline const uint8_t* read_term_tiles(PostingList list, uint32_t word_mask,
                                                                               PartitionTiles& buffer) {
  if (list.bytes == nullptr) {
    return reinterpret_cast<const uint8_t*>(&kNoTiles);
  }
  if (list.is_tile_map() && word_mask >> std::countr_one(uint32_t{list.get_words()}) == 0) {
    return list.get_tile_words();
  }
#pragma GCC unroll 8
  for (size_t index = 0; index < sizeof(buffer) / sizeof(Ints); ++index) {
    store(Ints{}, &buffer, index);
  }
  if (list.is_tile_map()) {
    const uint32_t list_words = list.get_words();
    for (uint32_t words = list_words & word_mask; words != 0; words &= words - 1) {
      buffer[std::countr_zero(words)] = list.get_tiles(std::popcount(list_words & (words - 1) & ~words));
    }
  } else {
    // Consecutive slots mostly lie in one word, so the two halves alternate.
    const auto add_slot = [&](size_t index) {
      const size_t tile = list.get_slot(index) / kTileRowCount;
      buffer[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
    };
    const size_t offset = list.get_slot_count() / 2;
    for (size_t index = 0, count = list.get_slot_count() - offset; index < count; ++index) {
      add_slot(index);
      add_slot(index + offset);
    }
  }
  return reinterpret_cast<const uint8_t*>(&buffer);
}

// The terms of a query in one partition. Those up to kUnrolledTermCount that it lacks have no tiles.
struct PartitionTerms {
  std::array<const uint8_t*, kMaxQueryTermCount> tiles;
  std::array<Bytes, kMaxQueryTermCount> weights;
  size_t count;
};

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void add_tile_weights(const PartitionTerms& terms, size_t term,
    size_t word, WordState& state, std::array<Bytes, kPartCount>& sums) {
  const uint64_t tiles = state.term_tiles[term] = load_unaligned<uint64_t>(terms.tiles[term], word);
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    sums[part] += select_where(tiles, part, terms.weights[term]);
  }
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void sum_tile_weights(const PartitionTerms& terms, size_t word,
                                                                      WordState& state) {
  std::array<Bytes, kPartCount> sums{};
#pragma GCC unroll 8
  for (size_t term = 0; term < kUnrolledTermCount; ++term) {
    add_tile_weights(terms, term, word, state, sums);
  }
#pragma GCC unroll 1
  for (size_t term = kUnrolledTermCount; term < terms.count; ++term) {
    add_tile_weights(terms, term, word, state, sums);
  }
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    store(sums[part], &state.tile_weights, part);
  }
}

[[DRIFTLESS_KERNEL]] size_t weigh_rows(const PartitionScan& scan, std::span<const ListedRow> rows,
    const uint8_t* word_weights, const ProjectedQuery& query, int32_t min_score, WeighedRow* weighed_rows) {
  constexpr int kWeightBits = 8;
  static_assert(kMaxTermWeightSum < 1 << kWeightBits && kMaxQueryTermCount + kWeightBits <= 32);
  const std::span<const QueryTerm> terms = query.query.terms;
  std::array<PartitionTiles, kMaxQueryTermCount> buffers;
  std::array<const uint8_t*, kMaxQueryTermCount> tiles;
  std::array<uint32_t, kMaxQueryTermCount> summands;  // A term's weight, and its bit above that.
  for (size_t term = 0; term < std::max(terms.size(), kUnrolledTermCount); ++term) {
    const bool has_term = term < terms.size();
    tiles[term] = read_term_tiles(has_term ? scan.lists[term] : PostingList{}, scan.word_mask, buffers[term]);
    summands[term] = has_term ? 1U << (kWeightBits + term) | terms[term].weight : 0;
  }
  size_t count = 0;
  for (const ListedRow row : rows) {
    const size_t word = row.slot / kWordSlotCount;
    const size_t tile = row.slot / kTileRowCount % kWordTileCount;
    uint32_t sum = 0;
#pragma GCC unroll 8
    for (size_t term = 0; term < kUnrolledTermCount; ++term) {
      sum += summands[term] & -(load_unaligned<uint64_t>(tiles[term], word) >> tile & 1);
    }
#pragma GCC unroll 1
    for (size_t term = kUnrolledTermCount; term < terms.size(); ++term) {
      sum += summands[term] & -(load_unaligned<uint64_t>(tiles[term], word) >> tile & 1);
    }
    const auto weight = static_cast<uint8_t>(sum);
    weighed_rows[count] = {row.index, static_cast<uint16_t>(sum >> kWeightBits), weight};
    const int32_t end_score = ((row.level + 1) << kScoreLevelShift) - kTermWeightUnit * (word_weights[word] - weight);
    count += (end_score > min_score) | (row.level == kMaxScoreLevel) ? 1 : 0;
  }
  return count;
}

[[DRIFTLESS_KERNEL]] CellWeights compute_cell_weights(const ProjectedQuery& query, float max_norm, int32_t min_score) {
  CellWeights weights;
  for (size_t cell = 0; cell < kMaxCellCount; ++cell) {
    const int32_t shortfall = std::max(0, min_score - bound_cell_score(query, max_norm, cell));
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
    workspace.groups[count++] = {partition.get_group(word_tile / kGroupTileCount + group), lanes,
                                 static_cast<uint16_t>(word_index), static_cast<uint8_t>(group * kGroupTileCount),
                                 cells[tile].cell, cells[tile].range_index};
  }
  return count;
}

// The same for tiles of a cell range that have passed stage 1. candidate is that of the word's first group,
// without lanes.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline size_t list_groups(uint64_t tiles, GroupCandidate candidate,
    size_t line_count, size_t count, CellWorkspace& workspace) {
  // Written as two numbers, a candidate takes half as many instructions.
  static_assert(std::endian::native == std::endian::little && offsetof(GroupCandidate, range_index) == 14);
  const uint64_t fields =
      uint64_t{candidate.word_index} << 16 | uint64_t{candidate.cell} << 40 | uint64_t{candidate.range_index} << 48;
#pragma GCC unroll 4
  for (size_t tile = 0; tile < kWordTileCount; tile += kGroupTileCount) {
    const auto lanes = static_cast<uint16_t>(tiles >> tile);
    workspace.groups[count].cones = candidate.cones + tile / kGroupTileCount * line_count;
    store(fields | tile << 32 | lanes, &workspace.groups[count], 1);
    count += lanes != 0 ? 1 : 0;
  }
  return count;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t get_word_tiles(const RangeSummary& summary, size_t word) {
  const size_t word_tile = word * kWordTileCount;
  return make_bit_range(std::max<size_t>(summary.first_tile, word_tile) - word_tile, summary.end_tile - word_tile);
}

// Stage 2 loads the cones of a group this many groups before it bounds them, and stage 1 the first ones.
constexpr size_t kPrefetchedGroupCount = 16;

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_group(const GroupCandidate& group,
                                                                    const ProjectedQuery& query) {
  prefetch_cones(group.cones, query.line_counts[group.cell]);
}

// Stage 1, in one partition. cell_weights is set if that is mixed.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void select_groups(const PartitionScan& scan, uint16_t batch_index,
    const ProjectedQuery& query, int32_t min_score, const std::optional<CellWeights>& cell_weights,
    PartitionTerms& terms, CellWorkspace& workspace) {
  std::array<PartitionTiles, kMaxQueryTermCount> buffers;
  for (size_t term = 0; term < terms.count; ++term) {
    terms.tiles[term] = read_term_tiles(scan.lists[term], scan.word_mask, buffers[term]);
  }
  const Partition& partition = *scan.partition;
  const size_t line_count = partition.get_block_line_count();
  const uint64_t* const masked_tiles = scan.is_masked ? workspace.masks[batch_index].tiles.data() : kFullTiles.data();
  size_t word_count = workspace.word_count;
  size_t group_count = workspace.group_count;
  size_t tile_count = 0;
  for (const RangeWords& bound : scan.ranges) {
    const RangeSummary& summary = *bound.range.summary;
    for (uint32_t words = bound.words & scan.word_mask; words != 0; words &= words - 1) {
      const size_t word = std::countr_zero(words);
      const uint64_t tiles = masked_tiles[word] & get_word_tiles(summary, word);
      tile_count += std::popcount(tiles);
      WordState& state = workspace.words[word_count];
      state.scan = &scan;
      state.max_norm = summary.max_norm;
      state.word = word;
      state.batch_index = batch_index;
      sum_tile_weights(terms, word, state);
      const size_t old_count = group_count;
      if (summary.is_mixed()) {
        group_count = list_mixed_groups(word_count, tiles, *cell_weights, group_count, workspace);
      } else {
        group_count = list_groups(
            tiles & select_weights(state.tile_weights.data(), min_score - bound.dense_scores.max_scores[word]),
            {.cones = partition.groups + word * (kWordTileCount / kGroupTileCount) * line_count,
             .word_index = static_cast<uint16_t>(word_count), .cell = summary.cell, .range_index = summary.range_index},
            line_count, group_count, workspace);
      }
      word_count += group_count > old_count ? 1 : 0;
    }
  }
  for (size_t index = workspace.group_count; index < std::min(group_count, kPrefetchedGroupCount); ++index) {
    prefetch_group(workspace.groups[index], query);
  }
  workspace.weighed_tile_count += tile_count;
  workspace.word_count = word_count;
  workspace.group_count = group_count;
}

// Stage 2. Keeps the groups with a tile that passes it.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void bound_groups(const ProjectedQuery& query, int32_t min_score,
                                                      CellWorkspace& workspace) {
  size_t count = 0;
  workspace.bounded_group_count = workspace.group_count;
  const size_t group_count = workspace.group_count;
  for (size_t index = 0; index < group_count; ++index) {
    if (index + kPrefetchedGroupCount < group_count) {
      prefetch_group(workspace.groups[index + kPrefetchedGroupCount], query);
    }
    GroupCandidate group = workspace.groups[index];
    const WordState& word = workspace.words[group.word_index];
    group.lanes &= bound_cones(group.cones, &word.tile_weights[group.first_tile], word.max_norm, query,
                               group.cell, min_score, workspace.group_scores[count]);
    workspace.groups[count] = group;
    count += group.lanes != 0 ? 1 : 0;
  }
  workspace.group_count = count;
}

[[DRIFTLESS_KERNEL]] void select_tiles(std::span<const PartitionScan> scans, const ProjectedQuery& query,
                                       int32_t min_score, CellWorkspace& workspace) {
  workspace.word_count = workspace.group_count = workspace.weighed_tile_count = 0;
  PartitionTerms terms;
  terms.count = query.query.terms.size();
  for (size_t term = 0; term < std::max(terms.count, kUnrolledTermCount); ++term) {
    terms.tiles[term] = reinterpret_cast<const uint8_t*>(&kNoTiles);
    terms.weights[term] = term < terms.count ? Bytes{} + query.query.terms[term].weight : Bytes{};
  }
  std::optional<CellWeights> cell_weights;
  for (uint16_t index = 0; const PartitionScan& scan : scans) {
    if (scan.partition->is_mixed() && !cell_weights) {
      const auto get_norm = [](const PartitionScan& other) { return other.partition->max_norm; };
      cell_weights = compute_cell_weights(query, get_norm(*std::ranges::max_element(scans, {}, get_norm)), min_score);
    }
    select_groups(scan, index++, query, min_score, cell_weights, terms, workspace);
  }
  bound_groups(query, min_score, workspace);
}
