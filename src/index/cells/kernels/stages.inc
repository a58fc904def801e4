// The kernels, in terms of the operations that vectors.inc lists. cell_kernels.h describes the stages.
// Lists grow without branches: an element is always written, and the count decides whether it is kept.

using BatchPartition = CellWorkspace::BatchPartition;
using GroupCandidate = CellWorkspace::GroupCandidate;
using LiveTile = CellWorkspace::LiveTile;
using TilePosting = CellWorkspace::TilePosting;

// Returns the bits from begin up to end, where begin is below 64 and end is positive.
constexpr uint64_t make_bit_range(size_t begin, size_t end) {
  return ~uint64_t{0} << begin & ~uint64_t{0} >> (64 - std::min<size_t>(end, 64));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_lines(const CacheLine* lines, size_t count) {
  for (size_t line = 0; line < count; ++line) {
    __builtin_prefetch(lines + line);
  }
}

uint64_t get_words(const CellRange& range) {
  return make_bit_range(range.first_tile / kWordTileCount, (range.get_end_tile() - 1) / kWordTileCount + 1);
}

// Returns the first lane of each quad that has one of the lanes.
constexpr LaneMask get_first_quad_lanes(LaneMask lanes) {
  lanes |= lanes >> 1;
  return (lanes | lanes >> 2) & 0x1111'1111'1111'1111;
}

// These two take 64 weights.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void add_weight(uint8_t* weights, uint64_t mask, uint8_t weight) {
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    store(add_where(load<Bytes>(weights, part), mask >> part * sizeof(Bytes), Bytes{} + weight), weights, part);
  }
}

// Returns the weights whose terms score at least min_term_score.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t select_weights(const uint8_t* weights, int32_t min_term_score) {
  const uint32_t min_weight = static_cast<uint32_t>(std::max(0, min_term_score) + kTermWeightUnit - 1) / kTermWeightUnit;
  uint64_t mask = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    mask |= compare_at_least(load<Bytes>(weights, part), Bytes{} + static_cast<uint8_t>(min_weight)) << part * sizeof(Bytes);
  }
  return mask & -uint64_t{min_weight <= kMaxTermWeightSum};
}

// Returns the dot products of the query's coordinates in the cell with the centers of a group.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline std::array<Ints, kPartCount> multiply_group(const CacheLine* centers,
                                                                                    const ProjectedQuery& query, size_t cell) {
  const auto* coordinates = reinterpret_cast<const uint8_t*>(query.coordinates[cell].data());
  std::array<Ints, kPartCount> sums;
  sums.fill(Ints{} - kProductBias * query.coordinate_sums[cell]);
  for (size_t line = 0; line < query.line_counts[cell]; ++line) {
    const Ints query_bytes = Ints{} + load_unaligned<int32_t>(coordinates, line);
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      sums[part] = add_products(sums[part], load<Ints>(centers + line, part), query_bytes);
    }
  }
  return sums;
}

// Returns the products of code with kCount consecutive axes, each spread over kWidth / kCount lanes.
template <size_t kCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints multiply_axes(const Code* axes, const Code& code) {
  if constexpr (kCount > 1) {
    return add_pairs(multiply_axes<kCount / 2>(axes, code), multiply_axes<kCount / 2>(axes + kCount / 2, code));
  } else {
    Ints sums{};
#pragma GCC unroll 8
    for (size_t part = 0; part < sizeof(Code) / sizeof(Ints); ++part) {
      sums = add_products(sums, load<Ints>(axes, part), load<Ints>(&code, part));
    }
    return sums;
  }
}

[[DRIFTLESS_KERNEL]] void project_code(const CellAxes& axes, ProjectedQuery& projected) {
  using NarrowBytes [[gnu::vector_size(kWidth)]] = int8_t;
  const Code code = projected.query.code;
  const int32_t offset = 64 - kProductBias * std::accumulate(code.begin(), code.end(), 0);
  const size_t total_count = axes.axes.size();
  std::array<int8_t, (kMaxCellCount + 1) * kMaxAxisCount> values;
  for (size_t next = 0; next < total_count; next += kWidth) {
    const size_t first = std::min(next, total_count - kWidth);
    const Ints rounded = (multiply_axes<kWidth>(&axes.axes[first], code) + offset) >> 7;
    const Ints clamped = -select_maximum(-select_maximum(rounded, Ints{} - 127), Ints{} - 127);
    store(__builtin_convertvector(clamped, NarrowBytes), &values[first]);
  }
  CellCoordinates axis_mask{};
  std::fill_n(axis_mask.begin(), axes.axis_count, -1);
  std::fill_n(&values[total_count], kMaxAxisCount, 0);
  projected.axis_count = axes.axis_count;
  for (size_t cell = 0; cell < axes.cell_count; ++cell) {
    CellCoordinates coordinates;
    int32_t sum = 0;
    int32_t square_sum = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
    for (size_t axis = 0; axis < kMaxAxisCount; ++axis) {
      const int16_t value = coordinates[axis] = values[cell * axes.axis_count + axis] & axis_mask[axis];
      sum += value;
      square_sum += value * value;
    }
    uint8_t line_count = 0;
    for (uint8_t line = 0; line < axes.axis_count / kLineAxisCount; ++line) {
      line_count = load<int32_t>(&coordinates, line) != 0 ? line + 1 : line_count;
    }
    projected.line_counts[cell] = line_count;
    projected.coordinates[cell] = coordinates;
    projected.coordinate_sums[cell] = sum;
    projected.norms[cell] = std::sqrt(static_cast<float>(square_sum));
  }
}

// Returns the words that have one of the slots.
[[DRIFTLESS_KERNEL]] uint32_t collect_slots(std::span<const Slot> slots, SlotSet& set) {
  set.tiles = {};
  for (const Slot slot : slots) {
    set.lanes[slot / kTileRowCount] = 0;
  }
  uint32_t words = 0;
  for (const Slot slot : slots) {
    set.insert(slot);
    words |= 1U << slot / kTileRowCount / kWordTileCount;
  }
  return words;
}

// Returns the words in which some cell can reach min_score.
[[DRIFTLESS_KERNEL]] uint32_t select_words(const PartitionScan& scan, const ProjectedQuery& query, int32_t min_score) {
  uint32_t words = 0;
  for (const CellRange& range : scan.partition->ranges) {
    const bool is_reachable = bound_cell_score(query, *scan.partition, range.cell) + scan.term_score >= min_score;
    words |= get_words(range) & -uint64_t{is_reachable};
  }
  return words;
}

// Reads the query's posting lists, except for the bodies of tile maps. The results hold only for needed_words.
[[DRIFTLESS_KERNEL, gnu::noinline]] void sum_tile_weights(const PartitionScan& scan, const CellQuery& query, uint32_t needed_words, BatchPartition& batch) {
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

// Stage 1.
[[DRIFTLESS_KERNEL, gnu::noinline]] void select_groups(size_t batch_index, uint32_t words, const ProjectedQuery& query, int32_t min_score,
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
      uint64_t tiles = select_weights(&batch.tile_weights[word_tile], min_term_score) &
                       make_bit_range(std::max<size_t>(range.first_tile, word_tile) - word_tile, end_tile - word_tile);
      tiles &= batch.scan->accepted_slots.empty() ? ~uint64_t{0} : batch.accepted.tiles[word];
#pragma GCC unroll 4
      for (size_t tile = word_tile; tile < word_tile + kWordTileCount; tile += kGroupTileCount, tiles >>= kGroupTileCount) {
        const auto lanes = static_cast<uint16_t>(tiles);
        workspace.groups[count] = {partition.get_group(tile / kGroupTileCount), &range, static_cast<uint16_t>(batch_index),
                                   static_cast<uint16_t>(tile), lanes};
        count += lanes != 0 ? 1 : 0;
      }
    }
  }
  workspace.group_count = count;
}

// Rows are within the angle a of a center, and the query is at the angle b from it. Then they score at most
// cos(max(0, b - a)) times max_score, the product of the norms.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline Ints bound_cone_scores(Floats query_cosines, Floats row_cosines, float max_score) {
  const Floats sine_products = compute_square_roots(
      select_maximum(Floats{}, (1 - query_cosines * query_cosines) * (1 - row_cosines * row_cosines)));
  const Floats cosines = query_cosines >= row_cosines ? Floats{} + 1
                                                      : select_maximum(Floats{}, query_cosines * row_cosines + sine_products);
  return __builtin_convertvector(cosines * max_score, Ints) + 2;
}

// Stage 2. The bound grows with the query's cosine, so kCosineSlack covers the rounding of the center's norm and of
// the arithmetic.
[[DRIFTLESS_KERNEL]] void bound_tiles(const GroupCandidate& group, const ProjectedQuery& query, int32_t min_score,
                                      CellWorkspace& workspace) {
  constexpr float kCosineSlack = 1e-4F;
  const BatchPartition& batch = workspace.partitions[group.batch_index];
  const size_t cell = group.range->cell;
  const float inverse_norm = 1 / (std::max(1.0F, query.norms[cell]) * TileCone::kInverseNormScale);
  const auto max_score = static_cast<float>(bound_cell_score(query, *batch.scan->partition, cell));
  const std::array<Ints, kPartCount> products = multiply_group(group.group + 1, query, cell);
  std::array<int32_t, kGroupTileCount> center_scores;
  std::array<float, kGroupTileCount> center_cosines;
  uint32_t lanes = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints cones = load<Ints>(group.group, part);
    const Floats row_cosines = __builtin_convertvector(cones >> 16, Floats) * (1 / TileCone::kCosineScale);
    const Floats query_cosines = __builtin_convertvector(products[part], Floats) *
                                     (__builtin_convertvector(cones & 0xFFFF, Floats) * inverse_norm) + kCosineSlack;
    const Ints term_scores = load_widened(&batch.tile_weights[group.first_tile + part * kWidth]) * kTermWeightUnit;
    lanes |= compare_at_least(bound_cone_scores(query_cosines, row_cosines, max_score) + term_scores, Ints{} + min_score) << part * kWidth;
    store(products[part], center_scores.data(), part);
    store(query_cosines, center_cosines.data(), part);
  }
  size_t count = workspace.tile_count;
  for (lanes &= group.lanes; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    __builtin_prefetch(&batch.scan->partition->quad_cosines[group.first_tile + lane]);
    workspace.tiles[count++] = {group.range, group.batch_index, static_cast<uint16_t>(group.first_tile + lane), center_cosines[lane],
                                center_scores[lane], batch.tile_weights[group.first_tile + lane] * kTermWeightUnit};
  }
  workspace.tile_count = count;
}

[[DRIFTLESS_KERNEL]] void select_tiles(std::span<const PartitionScan> scans, const ProjectedQuery& query, int32_t min_score,
                                       CellWorkspace& workspace) {
  constexpr size_t kPrefetchDistance = 20;
  workspace.group_count = workspace.tile_count = 0;
  for (size_t index = 0; index < scans.size(); ++index) {
    const PartitionScan& scan = scans[index];
    BatchPartition& batch = workspace.partitions[index];
    const uint32_t words = select_words(scan, query, min_score) &
                           (scan.accepted_slots.empty() ? ~0U : collect_slots(scan.accepted_slots, batch.accepted));
    sum_tile_weights(scan, query.query, words, batch);
    select_groups(index, words, query, min_score, workspace);
  }
  for (size_t index = 0; index < workspace.group_count + kPrefetchDistance; ++index) {
    if (index < workspace.group_count) {
      prefetch_lines(workspace.groups[index].group, 1 + query.line_counts[workspace.groups[index].range->cell]);
    }
    if (index >= kPrefetchDistance) {
      bound_tiles(workspace.groups[index - kPrefetchDistance], query, min_score, workspace);
    }
  }
}

// Adds the weights of the terms with slot lists, for a part of the chunk that lies in one partition.
[[DRIFTLESS_KERNEL, gnu::noinline]] void add_listed_weights(std::span<const TileCandidate> chunk, size_t begin, size_t end, const CellQuery& query,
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
      workspace.tile_states[workspace.chunk_indexes[slot / kTileRowCount]].weights[slot % kTileRowCount] += weight;
    }
  }
  for (size_t index = begin; index < end; ++index) {
    workspace.chunk_indexes[chunk[index].tile] = CellWorkspace::kChunkTileCount;
  }
}

// Sets what each row needs from its terms to make up for the bound of its quad. Limiting that to a byte may keep a row
// too many, which stage 4 then rejects.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void compute_min_weights(const TileCandidate& tile, const Partition& partition,
                                                                         const ProjectedQuery& query, int32_t min_score, uint8_t* min_weights) {
  constexpr uint32_t kEachByte = 0x01010101;
  const auto max_score = static_cast<float>(bound_cell_score(query, partition, tile.range->cell));
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints levels = load_widened(&partition.quad_cosines[tile.tile][part * kWidth]);
    const Floats row_cosines = levels == 0 ? Floats{} - 1 : __builtin_convertvector(levels, Floats) * (1 / kQuadCosineScale);
    const Ints shortfalls = select_maximum(Ints{}, min_score - bound_cone_scores(Floats{} + tile.query_cosine, row_cosines, max_score));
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
      lanes |= compare_at_least(load<Bytes>(&state.weights, part) + tile.unread_weight, load<Bytes>(&state.min_weights, part)) << part * sizeof(Bytes);
    }
    tile.lanes &= lanes;
    workspace.live_tiles[count] = tile;
    count += tile.lanes != 0 ? 1 : 0;
  }
  return count;
}

// Makes every tile of the chunk live, with the terms of tile maps unread.
[[DRIFTLESS_KERNEL, gnu::noinline]] void start_chunk(std::span<const TileCandidate> chunk, const ProjectedQuery& query, int32_t min_score,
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
    const LaneMask lanes = make_bit_range(0, tile.range->get_first_slot() + tile.range->slot_count - tile.tile * kTileRowCount) &
                           (batch.scan->accepted_slots.empty() ? ~LaneMask{0} : batch.accepted.lanes[tile.tile]);
    workspace.live_tiles[index] = {lanes, index, terms, sum_selected(term_weights, terms)};
  }
  for (size_t begin = 0, end = 1; begin < chunk.size(); ++end) {
    if (end == chunk.size() || chunk[end].batch_index != chunk[begin].batch_index) {
      add_listed_weights(chunk, std::exchange(begin, end), end, query.query, workspace);
    }
  }
}

// Adds the weights of up to max_term_count unread terms of each live tile, the heaviest first.
[[DRIFTLESS_KERNEL, gnu::noinline]] void read_terms(std::span<const TileCandidate> chunk, size_t live_count, size_t max_term_count, const CellQuery& query,
                                     CellWorkspace& workspace) {
  const QueryTerm* const terms = query.terms.data();
  size_t count = 0;
  for (LiveTile& live : std::span(workspace.live_tiles.data(), live_count)) {
    const TileCandidate& tile = chunk[live.chunk_index];
    const BatchPartition& batch = workspace.partitions[tile.batch_index];
    for (size_t read_count = 0; read_count < max_term_count && live.unread_terms != 0; ++read_count) {
      const size_t term = std::countr_zero(live.unread_terms);
      const PostingList list = batch.lists[term];
      const PostingWord word = list.get_word(count_bits_below(list.get_words(), tile.tile / kWordTileCount), std::popcount(list.get_words()));
      const size_t code_index = count_bits_below(word.tiles, tile.tile % kWordTileCount);
      __builtin_prefetch(word.codes + code_index);
      workspace.postings[count++] = {word.codes, static_cast<uint8_t>(std::popcount(word.tiles)), static_cast<uint8_t>(code_index),
                                     terms[term].weight, live.chunk_index};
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
    add_weight(workspace.tile_states[posting.chunk_index].weights.data(), decode_lanes(posting.code, posting.address), posting.weight);
  }
}

// Stage 3. Most tiles barely passed stage 2, and fail as soon as their rarest terms are found in the wrong rows.
[[DRIFTLESS_KERNEL]] void select_rows(std::span<const TileCandidate> tiles, const ProjectedQuery& query, int32_t min_score,
                                      CellWorkspace& workspace, std::vector<RowCandidates>& rows) {
  constexpr std::array<size_t, 3> kRoundTermCounts = {1, 2, kMaxQueryTermCount};
  while (!tiles.empty()) {
    const std::span<const TileCandidate> chunk = tiles.first(std::min(tiles.size(), CellWorkspace::kChunkTileCount));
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
                      scan.partition->coordinates + size_t{element} * query.axis_count, &scan, element, static_cast<uint16_t>(tile.range->cell), tile.tile, tile.center_score});
    }
  }
}

// Stage 4. It lists the quads of some tiles, and then scores them with later ones being prefetched.
[[DRIFTLESS_KERNEL]] size_t score_rows(std::span<const RowCandidates> rows, const ProjectedQuery& query, int32_t min_score,
                                       size_t max_quad_count, CellWorkspace& workspace, std::vector<SlotMatch>& matches) {
  constexpr size_t kPrefetchDistance = 32;
  const size_t axis_count = query.axis_count;
  size_t tile_count = 0;
  size_t count = 0;
  for (; tile_count < rows.size() && count < max_quad_count; ++tile_count) {
    for (LaneMask quads = get_first_quad_lanes(rows[tile_count].lanes); quads != 0; quads &= quads - 1) {
      const size_t lane = std::countr_zero(quads);
      workspace.quads[count++] = {rows[tile_count].coordinates + lane * axis_count, static_cast<uint32_t>(tile_count), static_cast<uint32_t>(lane)};
    }
  }
  workspace.quad_count = count;
  for (size_t index = 0; index < count + kPrefetchDistance; ++index) {
    if (index < count) {
      __builtin_prefetch(workspace.quads[index].coordinates);
      __builtin_prefetch(workspace.quads[index].coordinates + kQuadRowCount * axis_count - 1);
    }
    if (index < kPrefetchDistance) {
      continue;
    }
    const auto [coordinates, tile_index, lane] = workspace.quads[index - kPrefetchDistance];
    const RowCandidates& tile = rows[tile_index];
    const QuadInts scores = multiply_quad(coordinates, query.coordinates[tile.cell], axis_count) +
                            load_widened_quad(&tile.weights[lane]) * kTermWeightUnit;
    for (uint32_t found = compare_at_least(scores, QuadInts{} + min_score) & tile.lanes >> lane; found != 0; found &= found - 1) {
      const uint32_t element = tile.first_element + lane + std::countr_zero(found);
      __builtin_prefetch(&tile.scan->partition->entries[element]);
      matches.push_back({tile.scan, element, scores[std::countr_zero(found)], static_cast<Slot>(tile.tile * kTileRowCount + element - tile.first_element)});
    }
  }
  return tile_count;
}

constexpr CellKernels kKernels = {project_code, select_tiles, select_rows, score_rows};
