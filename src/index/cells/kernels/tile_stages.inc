// Stages 1 and 2, which select tiles. stages.inc includes it.

[[DRIFTLESS_KERNEL]] uint32_t select_masked_words(const BlockMask& mask) {
  uint32_t words = 0;
  for (size_t word = 0; word < mask.tiles.size(); ++word) {
    words |= uint32_t{mask.tiles[word] != 0} << word;
  }
  return words;
}

// Returns the words in which some cell can reach min_score.
[[DRIFTLESS_KERNEL]] uint32_t select_words(const PartitionScan& scan, const ProjectedQuery& query,
                                           int32_t min_score) {
  if (scan.partition->is_mixed()) {
    return make_bit_range(0, (scan.partition->tile_count + kWordTileCount - 1) / kWordTileCount);
  }
  uint32_t words = 0;
  for (const CellRange& range : scan.partition->ranges) {
    const int32_t min_term_score = min_score - bound_cell_score(query, *scan.partition, range.cell);
    words |= get_words(range) & select_weights(scan.word_weights, min_term_score) &
             -uint64_t{scan.term_score >= min_term_score};
  }
  return words;
}

// Reads the query's posting lists, except for the bodies of tile maps. The results hold only for
// needed_words.
[[DRIFTLESS_KERNEL, gnu::noinline]] void sum_tile_weights(const PartitionScan& scan, const CellQuery& query,
                                                          uint32_t needed_words, BatchPartition& batch) {
  batch.scan = &scan;
  batch.listed_terms = 0;
  for (uint32_t words = needed_words; words != 0; words &= words - 1) {
    const size_t word = std::countr_zero(words);
    batch.tiles[word] = {};
    std::memset(&batch.tile_weights[word * kWordTileCount], 0, kWordTileCount);
  }
  for (size_t term = 0; term < query.terms.size(); ++term) {
    const PostingList list = batch.lists[term] = scan.partition->postings.get_list(scan.references[term]);
    const uint8_t weight = query.terms[term].weight;
    if (list.is_tile_map) {
      const uint32_t list_words = list.get_words();
      for (uint32_t words = list_words & needed_words; words != 0; words &= words - 1) {
        const size_t word = std::countr_zero(words);
        const uint64_t tiles = batch.tiles[word][term] = list.get_tiles(count_bits_below(list_words, word));
        add_weight(&batch.tile_weights[word * kWordTileCount], tiles, weight);
      }
    } else {
      batch.listed_terms |= uint32_t{list.bytes != nullptr} << term;
    }
  }
  for (uint32_t terms = batch.listed_terms; terms != 0; terms &= terms - 1) {
    const PostingList list = batch.lists[std::countr_zero(terms)];
    const uint8_t weight = query.terms[std::countr_zero(terms)].weight;
    for (size_t index = 0, count = list.get_slot_count(), previous_tile = SIZE_MAX; index < count; ++index) {
      const size_t tile = list.get_slot(index) / kTileRowCount;
      batch.tile_weights[tile] += weight * (tile != std::exchange(previous_tile, tile));
    }
  }
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t get_accepted_tiles(const BatchPartition& batch, size_t word) {
  return batch.scan->is_masked ? batch.mask.tiles[word] : ~uint64_t{0};
}

// Stage 1.
[[DRIFTLESS_KERNEL, gnu::noinline]] void select_groups(size_t batch_index, uint32_t words,
                                                       const ProjectedQuery& query, int32_t min_score,
                                                       CellWorkspace& workspace) {
  const BatchPartition& batch = workspace.partitions[batch_index];
  const Partition& partition = *batch.scan->partition;
  size_t count = workspace.group_count;
  for (const CellRange& range : partition.ranges) {
    const int32_t min_term_score = min_score - bound_cell_score(query, partition, range.cell);
    if (min_term_score > batch.scan->term_score) {
      continue;
    }
    const size_t end_tile = range.get_end_tile();
    for (uint64_t range_words = words & get_words(range); range_words != 0; range_words &= range_words - 1) {
      const size_t word = std::countr_zero(range_words);
      const size_t word_tile = word * kWordTileCount;
      uint64_t tiles =
          select_weights(&batch.tile_weights[word_tile], min_term_score) &
          make_bit_range(std::max<size_t>(range.first_tile, word_tile) - word_tile, end_tile - word_tile);
      tiles &= get_accepted_tiles(batch, word);
#pragma GCC unroll 4
      for (size_t tile = word_tile; tile < word_tile + kWordTileCount;
           tile += kGroupTileCount, tiles >>= kGroupTileCount) {
        const auto lanes = static_cast<uint16_t>(tiles);
        workspace.groups[count] = {partition.get_group(tile / kGroupTileCount), &range,
                                   static_cast<uint16_t>(batch_index), static_cast<uint16_t>(tile), lanes};
        count += lanes != 0 ? 1 : 0;
      }
    }
  }
  workspace.group_count = count;
}

using CellWeights = std::array<uint8_t, kMaxCellCount>;

// Returns the weight that a row of a mixed partition among scans needs from its terms, in each cell. Limiting
// that to a byte may keep a tile too many.
[[DRIFTLESS_KERNEL]] CellWeights compute_cell_weights(std::span<const PartitionScan> scans,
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

// Stage 1 in a mixed partition.
[[DRIFTLESS_KERNEL, gnu::noinline]] void select_mixed_groups(size_t batch_index, uint32_t words,
                                                             const CellWeights& cell_weights,
                                                             CellWorkspace& workspace) {
  const BatchPartition& batch = workspace.partitions[batch_index];
  const Partition& partition = *batch.scan->partition;
  size_t count = workspace.group_count;
  for (; words != 0; words &= words - 1) {
    const size_t word = std::countr_zero(words);
    const size_t word_tile = word * kWordTileCount;
    const TileCell* const cells = &partition.tile_cells[word_tile];
    std::array<uint8_t, kWordTileCount> min_weights;
#pragma GCC unroll 16
    for (size_t tile = 0; tile < kWordTileCount; ++tile) {
      min_weights[tile] = cell_weights[cells[tile].cell];
    }
    uint64_t tiles = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      tiles |= compare_at_least(load<Bytes>(&batch.tile_weights[word_tile], part), load<Bytes>(&min_weights, part))
               << part * sizeof(Bytes);
    }
    tiles &= make_bit_range(0, partition.tile_count - word_tile) & get_accepted_tiles(batch, word);
    // The tiles of one range and group share a candidate.
    uint16_t lanes = 0;
    for (size_t previous_key = SIZE_MAX; tiles != 0; tiles &= tiles - 1) {
      const size_t tile = word_tile + std::countr_zero(tiles);
      const size_t range_index = partition.tile_cells[tile].range_index;
      const size_t group = tile / kGroupTileCount;
      const size_t key = group * kMaxCellCount + range_index;
      const bool is_shared = key == std::exchange(previous_key, key);
      lanes = (is_shared ? lanes : 0) | 1U << tile % kGroupTileCount;
      count -= is_shared ? 1 : 0;
      __builtin_prefetch(&partition.ranges[range_index]);
      workspace.groups[count++] = {partition.get_group(group), &partition.ranges[range_index],
                                   static_cast<uint16_t>(batch_index),
                                   static_cast<uint16_t>(group * kGroupTileCount), lanes};
    }
  }
  workspace.group_count = count;
}

// Rows are within the angle a of a center, and the query is at the angle b from it. Then they score at most
// cos(max(0, b - a)) times max_score, the product of the norms.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints bound_cone_scores(Floats query_cosines,
                                                                       Floats row_cosines, float max_score) {
  const Floats sine_products = compute_square_roots(
      select_maximum(Floats{}, (1 - query_cosines * query_cosines) * (1 - row_cosines * row_cosines)));
  const Floats cosines = query_cosines >= row_cosines
                             ? Floats{} + 1
                             : select_maximum(Floats{}, query_cosines * row_cosines + sine_products);
  return __builtin_convertvector(cosines * max_score, Ints) + 2;
}

// Stage 2. The bound grows with the query's cosine, so kCosineSlack covers the rounding of the center's norm
// and of the arithmetic.
// Returns the lanes of the tiles that pass. No branch depends on them, so that several groups overlap.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint16_t bound_tiles(const GroupCandidate& group,
    const BatchPartition& batch, const ProjectedQuery& query, int32_t min_score, GroupScores& scores) {
  constexpr float kCosineSlack = 1e-4F;
  const size_t cell = group.range->cell;
  const float inverse_norm = 1 / (std::max(1.0F, query.norms[cell]) * TileCone::kInverseNormScale);
  const auto max_score = static_cast<float>(bound_cell_score(query, *batch.scan->partition, cell));
  const std::array<Ints, kPartCount> products = multiply_group(group.group + 1, query, cell);
  uint32_t lanes = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints cones = load<Ints>(group.group, part);
    const Floats row_cosines = __builtin_convertvector(cones >> 16, Floats) * (1 / TileCone::kCosineScale);
    const Floats query_cosines = __builtin_convertvector(products[part], Floats) *
                                     (__builtin_convertvector(cones & 0xFFFF, Floats) * inverse_norm) +
                                 kCosineSlack;
    const Ints term_scores =
        load_widened(&batch.tile_weights[group.first_tile + part * kWidth]) * kTermWeightUnit;
    lanes |= compare_at_least(bound_cone_scores(query_cosines, row_cosines, max_score) + term_scores,
                              Ints{} + min_score)
             << part * kWidth;
    store(products[part], &scores.center_scores, part);
    store(query_cosines, &scores.query_cosines, part);
  }
  return lanes & group.lanes;
}

// Moves the groups with a tile that passes stage 2 to the front, and returns their count.
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t bound_groups(const ProjectedQuery& query, int32_t min_score,
                                                        CellWorkspace& workspace) {
  constexpr size_t kPrefetchDistance = 20;
  const size_t group_count = workspace.group_count;
  size_t count = 0;
  for (size_t index = 0; index < group_count + kPrefetchDistance; ++index) {
    if (index < group_count) {
      prefetch_lines(workspace.groups[index].group, 1 + query.line_counts[workspace.groups[index].range->cell]);
    }
    if (index >= kPrefetchDistance) {
      GroupCandidate group = workspace.groups[index - kPrefetchDistance];
      group.lanes = bound_tiles(group, workspace.partitions[group.batch_index], query, min_score,
                                workspace.group_scores[count]);
      workspace.groups[count] = group;
      count += group.lanes != 0 ? 1 : 0;
    }
  }
  return count;
}

// Returns the scores of the centers and terms of some tiles of a group, and INT32_MIN for other lanes.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints estimate_tile_scores(size_t index, size_t part,
                                                                          const CellWorkspace& workspace) {
  static constexpr std::array<int32_t, kGroupTileCount> kLanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  const GroupCandidate& group = workspace.groups[index];
  const uint8_t* weights = &workspace.partitions[group.batch_index].tile_weights[group.first_tile];
  const Ints scores = load<Ints>(&workspace.group_scores[index].center_scores, part) +
                      load_widened(weights + part * kWidth) * kTermWeightUnit;
  return ((Ints{} + group.lanes) >> load<Ints>(&kLanes, part) & 1) != 0 ? scores : Ints{} + INT32_MIN;
}

// Keeps the best tile_count tiles of the groups by that estimate, and a few times as many others. It divides
// them into at least tile_count sets, and drops those below the best of every set.
[[DRIFTLESS_KERNEL, gnu::noinline]] void retain_best_tiles(size_t group_count, size_t tile_count,
                                                           CellWorkspace& workspace) {
  const size_t stride = tile_count / kGroupTileCount + 1;
  int32_t min_score = INT32_MAX;
  for (size_t first_index = 0; first_index < std::min(stride, group_count + 1); ++first_index) {
    for (size_t part = 0; part < kPartCount; ++part) {
      Ints max_scores = Ints{} + INT32_MIN;
      for (size_t index = first_index; index < group_count; index += stride) {
        max_scores = select_maximum(max_scores, estimate_tile_scores(index, part, workspace));
      }
      for (size_t lane = 0; lane < kWidth; ++lane) {
        min_score = std::min(min_score, int32_t{max_scores[lane]});
      }
    }
  }
  for (size_t index = 0; index < group_count; ++index) {
    uint32_t lanes = 0;
    for (size_t part = 0; part < kPartCount; ++part) {
      lanes |= compare_at_least(estimate_tile_scores(index, part, workspace), Ints{} + min_score) << part * kWidth;
    }
    workspace.groups[index].lanes &= lanes;
  }
}

[[DRIFTLESS_KERNEL, gnu::noinline]] void list_tiles(size_t group_count, CellWorkspace& workspace) {
  size_t count = 0;
  for (size_t index = 0; index < group_count; ++index) {
    const GroupCandidate group = workspace.groups[index];
    const GroupScores& scores = workspace.group_scores[index];
    const BatchPartition& batch = workspace.partitions[group.batch_index];
    const QuadCosines* const quad_cosines = batch.scan->partition->quad_cosines;
    for (uint32_t lanes = group.lanes; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes);
      const auto tile = static_cast<uint16_t>(group.first_tile + lane);
      __builtin_prefetch(&quad_cosines[tile]);
      workspace.tiles[count++] = {group.range, group.batch_index, tile, scores.query_cosines[lane],
                                  scores.center_scores[lane], batch.tile_weights[tile] * kTermWeightUnit};
    }
  }
  workspace.tile_count = count;
}

[[DRIFTLESS_KERNEL]] void select_tiles(std::span<const PartitionScan> scans, const ProjectedQuery& query,
                                       int32_t min_score, std::optional<size_t> best_tile_count, CellWorkspace& workspace) {
  workspace.group_count = 0;
  std::optional<CellWeights> cell_weights;
  for (size_t index = 0; index < scans.size(); ++index) {
    const PartitionScan& scan = scans[index];
    BatchPartition& batch = workspace.partitions[index];
    const uint32_t words =
        select_words(scan, query, min_score) &
        (scan.is_masked ? select_masked_words(batch.mask) : ~0U);
    sum_tile_weights(scan, query.query, words, batch);
    if (!scan.partition->is_mixed()) {
      select_groups(index, words, query, min_score, workspace);
      continue;
    }
    if (!cell_weights) {
      cell_weights = compute_cell_weights(scans, query, min_score);
    }
    select_mixed_groups(index, words, *cell_weights, workspace);
  }
  const size_t group_count = bound_groups(query, min_score, workspace);
  if (best_tile_count) {
    retain_best_tiles(group_count, *best_tile_count, workspace);
  }
  list_tiles(group_count, workspace);
}
