// Stages 3 and 4, which select and score rows. stages.inc includes it.

// Adds the weights of the terms with slot lists, for a part of the chunk that lies in one partition.
[[DRIFTLESS_KERNEL, gnu::noinline]] void add_listed_weights(std::span<const TileCandidate> chunk,
                                                            size_t begin, size_t end, const CellQuery& query,
                                                            CellWorkspace& workspace) {
  const BatchPartition& batch = workspace.partitions[chunk[begin].batch_index];
  if (batch.listed_terms == 0) {
    return;
  }
  for (size_t index = begin; index < end; ++index) {
    workspace.chunk_indexes[chunk[index].tile] = index;
  }
  for (uint32_t terms = batch.listed_terms; terms != 0; terms &= terms - 1) {
    const PostingList list = batch.lists[std::countr_zero(terms)];
    const uint8_t weight = query.terms[std::countr_zero(terms)].weight;
    for (size_t index = 0, count = list.get_slot_count(); index < count; ++index) {
      const Slot slot = list.get_slot(index);
      workspace.tile_states[workspace.chunk_indexes[slot / kTileRowCount]].weights[slot % kTileRowCount] +=
          weight;
    }
  }
  for (size_t index = begin; index < end; ++index) {
    workspace.chunk_indexes[chunk[index].tile] = CellWorkspace::kChunkTileCount;
  }
}

// Sets what each row needs from its terms to make up for the bound of its quad. Limiting that to a byte may
// keep a row too many, which stage 4 then rejects.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void compute_min_weights(const TileCandidate& tile,
                                                                         const Partition& partition,
                                                                         const ProjectedQuery& query,
                                                                         int32_t min_score,
                                                                         uint8_t* min_weights) {
  constexpr uint32_t kEachByte = 0x01010101;
  const auto max_score = static_cast<float>(bound_cell_score(query, partition, tile.range->cell));
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints levels = load_widened(&partition.quad_cosines[tile.tile][part * kWidth]);
    const Floats row_cosines =
        levels == 0 ? Floats{} - 1 : __builtin_convertvector(levels, Floats) * (1 / kQuadCosineScale);
    const Ints shortfalls = select_maximum(
        Ints{}, min_score - bound_cone_scores(Floats{} + tile.query_cosine, row_cosines, max_score));
    const UnsignedInts weights = (UnsignedInts(shortfalls) + (kTermWeightUnit - 1)) / kTermWeightUnit;
    store((weights < UINT8_MAX ? weights : UnsignedInts{} + UINT8_MAX) * kEachByte, min_weights, part);
  }
}

// Keeps the tiles with a row that would have enough if it had all unread terms. Returns their count.
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t retain_live_tiles(size_t live_count, CellWorkspace& workspace) {
  size_t count = 0;
  for (size_t index = 0; index < live_count; ++index) {
    LiveTile tile = workspace.live_tiles[index];
    const CellWorkspace::TileState& state = workspace.tile_states[tile.chunk_index];
    LaneMask lanes = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      lanes |= compare_at_least(load<Bytes>(&state.weights, part) + tile.unread_weight,
                                load<Bytes>(&state.min_weights, part))
               << part * sizeof(Bytes);
    }
    tile.lanes &= lanes;
    workspace.live_tiles[count] = tile;
    count += tile.lanes != 0 ? 1 : 0;
  }
  return count;
}

// Makes every tile of the chunk live, with the terms of tile maps unread.
[[DRIFTLESS_KERNEL, gnu::noinline]] void start_chunk(std::span<const TileCandidate> chunk,
                                                     const ProjectedQuery& query, int32_t min_score,
                                                     CellWorkspace& workspace) {
  std::array<uint8_t, kMaxQueryTermCount> term_weights{};
  for (size_t term = 0; term < std::min(kMaxQueryTermCount, query.query.terms.size()); ++term) {
    term_weights[term] = query.query.terms[term].weight;
  }
  for (uint16_t index = 0; index < chunk.size(); ++index) {
    const TileCandidate& tile = chunk[index];
    const BatchPartition& batch = workspace.partitions[tile.batch_index];
    CellWorkspace::TileState& state = workspace.tile_states[index];
    state.weights = {};
    compute_min_weights(tile, *batch.scan->partition, query, min_score, state.min_weights.data());
    const uint16_t terms = select_by_bit(batch.tiles[tile.tile / kWordTileCount], tile.tile % kWordTileCount);
    const LaneMask lanes =
        make_bit_range(0, tile.range->get_first_slot() + tile.range->slot_count - tile.tile * kTileRowCount) &
        (batch.scan->is_masked && batch.mask.has_lanes ? batch.mask.lanes[tile.tile] : ~LaneMask{0});
    workspace.live_tiles[index] = {lanes, index, terms, sum_selected(term_weights, terms)};
  }
  for (size_t begin = 0, end = 1; begin < chunk.size(); ++end) {
    if (end == chunk.size() || chunk[end].batch_index != chunk[begin].batch_index) {
      add_listed_weights(chunk, std::exchange(begin, end), end, query.query, workspace);
    }
  }
}

// Adds the weights of up to max_term_count unread terms of each live tile, the heaviest first.
[[DRIFTLESS_KERNEL, gnu::noinline]] void read_terms(std::span<const TileCandidate> chunk, size_t live_count,
                                                    size_t max_term_count, const CellQuery& query,
                                                    CellWorkspace& workspace) {
  const QueryTerm* const terms = query.terms.data();
  size_t count = 0;
  for (LiveTile& live : std::span(workspace.live_tiles.data(), live_count)) {
    const TileCandidate& tile = chunk[live.chunk_index];
    const BatchPartition& batch = workspace.partitions[tile.batch_index];
    for (size_t read_count = 0; read_count < max_term_count && live.unread_terms != 0; ++read_count) {
      const size_t term = std::countr_zero(live.unread_terms);
      const PostingList list = batch.lists[term];
      const PostingWord word = list.get_word(count_bits_below(list.get_words(), tile.tile / kWordTileCount),
                                             std::popcount(list.get_words()));
      const size_t code_index = count_bits_below(word.tiles, tile.tile % kWordTileCount);
      __builtin_prefetch(word.codes + code_index);
      workspace.postings[count++] = {word.codes, static_cast<uint8_t>(std::popcount(word.tiles)),
                                     static_cast<uint8_t>(code_index), terms[term].weight, live.chunk_index};
      live.unread_terms &= live.unread_terms - 1;
      live.unread_weight -= terms[term].weight;
    }
  }
  const std::span postings(workspace.postings.data(), count);
  for (TilePosting& posting : postings) {
    posting.code = posting.address[posting.code];
    posting.address = locate_lanes(posting.code, posting.address, posting.code_count);
    __builtin_prefetch(posting.address);
  }
  for (const TilePosting& posting : postings) {
    add_weight(workspace.tile_states[posting.chunk_index].weights.data(),
               decode_lanes(posting.code, posting.address), posting.weight);
  }
}

// Stage 3. Most tiles barely passed stage 2, and fail as soon as their rarest terms are found in the wrong
// rows.
[[DRIFTLESS_KERNEL]] void select_rows(std::span<const TileCandidate> tiles, const ProjectedQuery& query,
                                      int32_t min_score, CellWorkspace& workspace,
                                      std::vector<RowCandidates>& rows) {
  constexpr std::array<size_t, 3> kRoundTermCounts = {1, 2, kMaxQueryTermCount};
  while (!tiles.empty()) {
    const std::span<const TileCandidate> chunk =
        tiles.first(std::min(tiles.size(), CellWorkspace::kChunkTileCount));
    tiles = tiles.subspan(chunk.size());
    start_chunk(chunk, query, min_score, workspace);
    size_t live_count = retain_live_tiles(chunk.size(), workspace);
    for (const size_t term_count : kRoundTermCounts) {
      read_terms(chunk, live_count, term_count, query.query, workspace);
      live_count = retain_live_tiles(live_count, workspace);
    }
    for (const LiveTile& live : std::span(workspace.live_tiles.data(), live_count)) {
      const TileCandidate& tile = chunk[live.chunk_index];
      const PartitionScan& scan = *workspace.partitions[tile.batch_index].scan;
      const uint32_t element = tile.range->get_element(tile.tile * kTileRowCount);
      rows.push_back({workspace.tile_states[live.chunk_index].weights, live.lanes,
                      scan.partition->locate_coordinates(*tile.range, tile.tile * kTileRowCount), &scan, element,
                      static_cast<uint8_t>(tile.range->cell), static_cast<uint8_t>(tile.range->axis_count),
                      tile.tile, tile.center_score});
    }
  }
}

// Stage 4. It lists the quads of some tiles, and then scores them with later ones being prefetched.
[[DRIFTLESS_KERNEL]] size_t score_rows(std::span<const RowCandidates> rows, const ProjectedQuery& query,
                                       int32_t min_score, size_t max_quad_count, CellWorkspace& workspace,
                                       std::vector<SlotMatch>& matches) {
  constexpr size_t kPrefetchDistance = 32;
  size_t tile_count = 0;
  size_t count = 0;
  for (; tile_count < rows.size() && count < max_quad_count; ++tile_count) {
    for (LaneMask quads = get_first_quad_lanes(rows[tile_count].lanes); quads != 0; quads &= quads - 1) {
      const size_t lane = std::countr_zero(quads);
      workspace.quads[count++] = {rows[tile_count].coordinates + lane * rows[tile_count].axis_count,
                                  static_cast<uint32_t>(tile_count), static_cast<uint32_t>(lane)};
    }
  }
  workspace.quad_count = count;
  for (size_t index = 0; index < count + kPrefetchDistance; ++index) {
    if (index < count) {
      const CellWorkspace::QuadCandidate& quad = workspace.quads[index];
      __builtin_prefetch(quad.coordinates);
      __builtin_prefetch(quad.coordinates + kQuadRowCount * rows[quad.tile_index].axis_count - 1);
    }
    if (index < kPrefetchDistance) {
      continue;
    }
    const auto [coordinates, tile_index, lane] = workspace.quads[index - kPrefetchDistance];
    const RowCandidates& tile = rows[tile_index];
    const QuadInts scores = multiply_quad(coordinates, query.coordinates[tile.cell], tile.axis_count) +
                            load_widened_quad(&tile.weights[lane]) * kTermWeightUnit;
    for (uint32_t found = compare_at_least(scores, QuadInts{} + min_score) & tile.lanes >> lane; found != 0;
         found &= found - 1) {
      const uint32_t element = tile.first_element + lane + std::countr_zero(found);
      __builtin_prefetch(&tile.scan->partition->entries[element]);
      matches.push_back({tile.scan, element, scores[std::countr_zero(found)],
                         static_cast<Slot>(tile.tile * kTileRowCount + element - tile.first_element)});
    }
  }
  return tile_count;
}
