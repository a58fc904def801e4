// The kernels, in terms of the operations that vectors.inc lists. cell_kernels.h describes the stages.
// Lists grow without branches: an element is always written, and the count decides whether it is kept.

using BatchPartition = CellWorkspace::BatchPartition;
using GroupCandidate = CellWorkspace::GroupCandidate;
using TilePosting = CellWorkspace::TilePosting;

constexpr auto kSingleLaneMasks = [] {
  std::array<LaneMask, kTileRowCount> masks{};
  for (size_t lane = 0; lane < masks.size(); ++lane) {
    masks[lane] = LaneMask{1} << lane;
  }
  return masks;
}();

// Returns the bits from begin up to end, where begin is below 64 and end is positive.
constexpr uint64_t make_bit_range(size_t begin, size_t end) {
  return ~uint64_t{0} << begin & ~uint64_t{0} >> (64 - std::min<size_t>(end, 64));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_lines(const CacheLine* lines, size_t count) {
  for (size_t line = 0; line < count; ++line) {
    __builtin_prefetch(lines + line);
  }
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

// Returns the dot products of the query's coordinates in the cell with the vectors of a block.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline std::array<Ints, kPartCount> multiply_block(const CacheLine* block,
                                                                                    const ProjectedQuery& query, size_t cell) {
  const auto* coordinates = reinterpret_cast<const uint8_t*>(query.get_coordinates(cell));
  std::array<Ints, kPartCount> sums;
  sums.fill(Ints{} - kProductBias * query.coordinate_sums[cell]);
  for (size_t line = 0; line < query.axis_count / kLineAxisCount; ++line) {
    const Ints query_bytes = Ints{} + load_unaligned<int32_t>(coordinates, line);
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      sums[part] = add_products(sums[part], load<Ints>(block + line, part), query_bytes);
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
  for (size_t next = 0; next < total_count; next += kWidth) {
    const size_t first = std::min(next, total_count - kWidth);
    const Ints values = (multiply_axes<kWidth>(&axes.axes[first], code) + offset) >> 7;
    const Ints clamped = -select_maximum(-select_maximum(values, Ints{} - 127), Ints{} - 127);
    store(__builtin_convertvector(clamped, NarrowBytes), &projected.coordinates[first]);
  }
  projected.axis_count = axes.axis_count;
  for (size_t cell = 0; cell < axes.cell_count; ++cell) {
    int32_t sum = 0;
    int32_t square_sum = 0;
    for (const int8_t value : std::span(projected.get_coordinates(cell), axes.axis_count)) {
      sum += value;
      square_sum += value * value;
    }
    projected.coordinate_sums[cell] = sum;
    projected.norms[cell] = std::sqrt(static_cast<float>(square_sum));
  }
}

// Reads the query's posting lists, except for the bodies of tile maps.
[[DRIFTLESS_KERNEL]] void sum_tile_weights(const PartitionScan& scan, const CellQuery& query, BatchPartition& batch) {
  batch.scan = &scan;
  batch.tile_weights = {};
  batch.word_counts = {};
  batch.slot_list_count = 0;
  for (size_t term = 0; term < query.terms.size(); ++term) {
    const PostingList list = scan.partition->postings.get_list(scan.references[term]);
    const uint8_t weight = query.terms[term].weight;
    if (list.is_tile_map) {
      const size_t word_count = std::popcount(list.get_words());
      size_t rank = 0;
      for (uint32_t words = list.get_words(); words != 0; words &= words - 1) {
        const size_t word_index = std::countr_zero(words);
        const PostingWord word = list.get_word(rank++, word_count);
        const size_t map_index = batch.word_counts[word_index]++;
        batch.words[word_index][map_index] = word;
        batch.word_weights[word_index][map_index] = weight;
        add_weight(&batch.tile_weights[word_index * kWordTileCount], word.tiles, weight);
      }
    } else if (list.bytes != nullptr) {
      batch.slot_lists[batch.slot_list_count++] = {list, weight};
      for (size_t index = 0, count = list.get_slot_count(), previous_tile = SIZE_MAX; index < count; ++index) {
        const size_t tile = list.get_slot(index) / kTileRowCount;
        batch.tile_weights[tile] += weight * (tile != std::exchange(previous_tile, tile));
      }
    }
  }
}

// Stage 1.
[[DRIFTLESS_KERNEL]] void select_groups(size_t batch_index, const ProjectedQuery& query, int32_t min_score,
                                        CellWorkspace& workspace) {
  const BatchPartition& batch = workspace.partitions[batch_index];
  const Partition& partition = *batch.scan->partition;
  size_t count = workspace.group_count;
  for (const CellRange& range : partition.ranges) {
    const int32_t min_term_score = min_score - bound_cell_score(query, partition, range.cell);
    const size_t end_tile = range.get_end_tile();
    for (size_t word = range.first_tile / kWordTileCount; word * kWordTileCount < end_tile; ++word) {
      const size_t word_tile = word * kWordTileCount;
      uint64_t tiles = select_weights(&batch.tile_weights[word_tile], min_term_score) &
                       make_bit_range(std::max<size_t>(range.first_tile, word_tile) - word_tile, end_tile - word_tile);
      tiles &= batch.scan->accepted_tiles != nullptr ? batch.scan->accepted_tiles[word] : ~uint64_t{0};
#pragma GCC unroll 4
      for (size_t tile = word_tile; tile < word_tile + kWordTileCount; tile += kBlockRowCount, tiles >>= kBlockRowCount) {
        const auto lanes = static_cast<uint16_t>(tiles);
        workspace.groups[count] = {partition.get_group(tile / kBlockRowCount), &range, static_cast<uint16_t>(batch_index),
                                   static_cast<uint16_t>(tile), lanes};
        count += lanes != 0 ? 1 : 0;
      }
    }
  }
  workspace.group_count = count;
}

// Stage 2. A row is within the angle a of its tile's center. If the query is at the angle b from the center, the
// row scores at most cos(max(0, b - a)) times the product of their norms. That grows with cos(b), so
// kCosineSlack covers the rounding of the center's norm and of the arithmetic.
[[DRIFTLESS_KERNEL]] void bound_tiles(const GroupCandidate& group, const ProjectedQuery& query, int32_t min_score,
                                      CellWorkspace& workspace) {
  constexpr float kCosineSlack = 1e-4F;
  const BatchPartition& batch = workspace.partitions[group.batch_index];
  const size_t cell = group.range->cell;
  const float inverse_norm = 1 / (std::max(1.0F, query.norms[cell]) * TileCone::kInverseNormScale);
  const auto max_score = static_cast<float>(bound_cell_score(query, *batch.scan->partition, cell));
  const std::array<Ints, kPartCount> products = multiply_block(group.group, query, cell);
  std::array<int32_t, kBlockRowCount> center_scores;
  std::array<int32_t, kBlockRowCount> dense_bounds;
  uint32_t lanes = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints cones = load<Ints>(group.group + query.axis_count / kLineAxisCount, part);
    const Floats row_cosines = __builtin_convertvector(cones >> 16, Floats) * (1 / TileCone::kCosineScale);
    const Floats query_cosines = __builtin_convertvector(products[part], Floats) *
                                     (__builtin_convertvector(cones & 0xFFFF, Floats) * inverse_norm) + kCosineSlack;
    const Floats sine_products = compute_square_roots(
        select_maximum(Floats{}, (1 - query_cosines * query_cosines) * (1 - row_cosines * row_cosines)));
    const Floats cosines = query_cosines >= row_cosines ? Floats{} + 1
                                                        : select_maximum(Floats{}, query_cosines * row_cosines + sine_products);
    const Ints bounds = __builtin_convertvector(cosines * max_score, Ints) + 2;
    const Ints term_scores = load_widened(&batch.tile_weights[group.first_tile + part * kWidth]) * kTermWeightUnit;
    lanes |= compare_at_least(bounds + term_scores, Ints{} + min_score) << part * kWidth;
    store(products[part], center_scores.data(), part);
    store(bounds, dense_bounds.data(), part);
  }
  size_t count = workspace.tile_count;
  for (lanes &= group.lanes; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    workspace.tiles[count++] = {group.range, group.batch_index, static_cast<uint16_t>(group.first_tile + lane), dense_bounds[lane],
                                center_scores[lane], batch.tile_weights[group.first_tile + lane] * kTermWeightUnit};
  }
  workspace.tile_count = count;
}

[[DRIFTLESS_KERNEL]] void select_tiles(std::span<const PartitionScan> scans, const ProjectedQuery& query, int32_t min_score,
                                       CellWorkspace& workspace) {
  constexpr size_t kPrefetchDistance = 12;
  workspace.group_count = workspace.tile_count = 0;
  for (size_t index = 0; index < scans.size(); ++index) {
    sum_tile_weights(scans[index], query.query, workspace.partitions[index]);
    select_groups(index, query, min_score, workspace);
  }
  for (size_t index = 0; index < workspace.group_count + kPrefetchDistance; ++index) {
    if (index < workspace.group_count) {
      prefetch_lines(workspace.groups[index].group, query.axis_count / kLineAxisCount + 1);
    }
    if (index >= kPrefetchDistance) {
      bound_tiles(workspace.groups[index - kPrefetchDistance], query, min_score, workspace);
    }
  }
}

// Lists the terms of tile maps that occur in the chunk's tiles, with the addresses of their lane masks.
[[DRIFTLESS_KERNEL]] std::span<const TilePosting> locate_lane_masks(std::span<const TileCandidate> chunk, CellWorkspace& workspace) {
  size_t count = 0;
  for (uint16_t index = 0; index < chunk.size(); ++index) {
    const BatchPartition& batch = workspace.partitions[chunk[index].batch_index];
    const size_t word_index = chunk[index].tile / kWordTileCount;
    const size_t tile = chunk[index].tile % kWordTileCount;
    for (size_t map = 0, map_count = batch.word_counts[word_index]; map < map_count; ++map) {
      const PostingWord word = batch.words[word_index][map];
      const uint8_t* code = word.body + count_bits_below(word.tiles, tile);
      __builtin_prefetch(code);
      workspace.postings[count] = {code, static_cast<uint8_t>(std::popcount(word.tiles >> tile)), batch.word_weights[word_index][map], index};
      count += word.tiles >> tile & 1;
    }
  }
  const std::span postings(workspace.postings.data(), count);
  for (TilePosting& posting : postings) {
    const size_t code = *posting.address;
    const std::array<const uint8_t*, 2> masks = {reinterpret_cast<const uint8_t*>(kSingleLaneMasks.data()),
                                                 posting.address + posting.mask_distance};
    posting.address = masks[code / kTileRowCount] + code % kTileRowCount * sizeof(LaneMask);
    __builtin_prefetch(posting.address);
  }
  return postings;
}

// Adds the weights of the terms with slot lists, for a part of the chunk that lies in one partition.
[[DRIFTLESS_KERNEL]] void add_listed_weights(std::span<const TileCandidate> chunk, size_t begin, size_t end, CellWorkspace& workspace) {
  const BatchPartition& batch = workspace.partitions[chunk[begin].batch_index];
  if (batch.slot_list_count == 0) {
    return;
  }
  for (size_t index = begin; index < end; ++index) {
    workspace.chunk_indexes[chunk[index].tile] = index;
  }
  for (const auto [list, weight] : std::span(batch.slot_lists.data(), batch.slot_list_count)) {
    for (size_t index = 0, count = list.get_slot_count(); index < count; ++index) {
      const Slot slot = list.get_slot(index);
      workspace.row_weights[workspace.chunk_indexes[slot / kTileRowCount]][slot % kTileRowCount] += weight;
    }
  }
  for (size_t index = begin; index < end; ++index) {
    workspace.chunk_indexes[chunk[index].tile] = CellWorkspace::kChunkTileCount;
  }
}

[[DRIFTLESS_KERNEL]] void sum_row_weights(std::span<const TileCandidate> chunk, CellWorkspace& workspace) {
  const std::span<const TilePosting> postings = locate_lane_masks(chunk, workspace);
  std::memset(workspace.row_weights.data(), 0, chunk.size() * kTileRowCount);
  for (size_t begin = 0, end = 1; begin < chunk.size(); ++end) {
    if (end == chunk.size() || chunk[end].batch_index != chunk[begin].batch_index) {
      add_listed_weights(chunk, std::exchange(begin, end), end, workspace);
    }
  }
  for (const TilePosting& posting : postings) {
    add_weight(workspace.row_weights[posting.chunk_index].data(), load_unaligned<LaneMask>(posting.address), posting.weight);
  }
}

// Stage 3.
[[DRIFTLESS_KERNEL]] void select_blocks(std::span<const TileCandidate> tiles, int32_t min_score, CellWorkspace& workspace,
                                        std::vector<BlockCandidate>& blocks) {
  while (!tiles.empty()) {
    const std::span<const TileCandidate> chunk = tiles.first(std::min(tiles.size(), CellWorkspace::kChunkTileCount));
    tiles = tiles.subspan(chunk.size());
    sum_row_weights(chunk, workspace);
    std::array<std::pair<LaneMask, size_t>, CellWorkspace::kChunkTileCount + 1> survivors;
    size_t survivor_count = 0;
    for (size_t index = 0; index < chunk.size(); ++index) {
      const LaneMask lanes = select_weights(workspace.row_weights[index].data(), min_score - chunk[index].max_dense_score);
      survivors[survivor_count] = {lanes, index};
      survivor_count += lanes != 0 ? 1 : 0;
    }
    size_t count = 0;
    for (auto [lanes, index] : std::span(survivors.data(), survivor_count)) {
      const TileCandidate& tile = chunk[index];
      const PartitionScan& scan = *workspace.partitions[tile.batch_index].scan;
      const uint32_t first_slot = tile.tile * kTileRowCount;
      lanes &= make_bit_range(0, tile.range->get_first_slot() + tile.range->slot_count - first_slot);
      lanes &= scan.accepted_lanes != nullptr ? scan.accepted_lanes[tile.tile] : ~LaneMask{0};
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kTileRowCount; lane += kBlockRowCount, lanes >>= kBlockRowCount) {
        BlockCandidate& block = workspace.chunk_blocks[count];
        std::memcpy(block.weights.data(), &workspace.row_weights[index][lane], kBlockRowCount);
        block.first_element = tile.range->get_element(first_slot + lane);
        block.block = scan.partition->get_block(block.first_element);
        block.scan = &scan;
        block.center_score = tile.center_score;
        block.cell = tile.range->cell;
        block.lanes = static_cast<uint16_t>(lanes);
        count += static_cast<uint16_t>(lanes) != 0 ? 1 : 0;
      }
    }
    blocks.insert(blocks.end(), workspace.chunk_blocks.data(), workspace.chunk_blocks.data() + count);
  }
}

// Stage 4.
[[DRIFTLESS_KERNEL]] size_t score_blocks(std::span<const BlockCandidate> blocks, const ProjectedQuery& query, int32_t min_score,
                                         size_t min_match_count, std::vector<SlotMatch>& matches) {
  constexpr size_t kPrefetchDistance = 12;
  const size_t line_count = query.axis_count / kLineAxisCount;
  for (const BlockCandidate& block : blocks.first(std::min(kPrefetchDistance, blocks.size()))) {
    prefetch_lines(block.block, line_count);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (index + kPrefetchDistance < blocks.size()) {
      prefetch_lines(blocks[index + kPrefetchDistance].block, line_count);
    }
    const BlockCandidate& block = blocks[index];
    std::array<Ints, kPartCount> scores = multiply_block(block.block, query, block.cell);
    uint32_t lanes = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      scores[part] += load_widened(&block.weights[part * kWidth]) * kTermWeightUnit;
      lanes |= compare_at_least(scores[part], Ints{} + min_score) << part * kWidth;
    }
    if ((lanes &= block.lanes) == 0) [[likely]] {
      continue;
    }
    const auto lane_scores = std::bit_cast<std::array<int32_t, kBlockRowCount>>(scores);
    __builtin_prefetch(&block.scan->partition->entries[block.first_element]);
    for (; lanes != 0; lanes &= lanes - 1) {
      const uint32_t lane = std::countr_zero(lanes);
      matches.push_back({block.scan, block.first_element + lane, lane_scores[lane]});
    }
    if (matches.size() >= min_match_count) {
      return index + 1;
    }
  }
  return blocks.size();
}

constexpr CellKernels kKernels = {project_code, select_tiles, select_blocks, score_blocks};
