// The kernel that takes a chunk through the stages. See vectors.inc and sketch.h.
//
// Each stage runs over a list of pairs that is grouped by block. A block's sketches stay in registers while its
// queries pass by. The loop only records which rows remain, and the list is shortened afterwards, a vector at a
// time. So no branch depends on a score, and a stage knows which blocks to prefetch.

constexpr int kBlockShift = FilterWorkspace::kBlockShift;
constexpr uint32_t kQueryBits = (1 << kBlockShift) - 1;
// Also the distance between the row masks of a pair's blocks.
constexpr size_t kMaxPairCount = FilterWorkspace::kMaxPairCount;

// Lists the pairs of stage 0: each tile with the queries that are near enough to its box. Returns their count.
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t filter_boxes(const SketchChunk chunk, SketchBatch& queries, uint32_t* pairs) {
  PrefetchStream stream = queries.stream;
  const size_t part_count = (queries.size + kWidth - 1) / kWidth;
  size_t count = 0;
  for (size_t tile = 0; tile < chunk.get_tile_count(); ++tile) {
    const auto minimums = Bytes(broadcast(&chunk.get_boxes()[tile].minimums));
    const auto maximums = Bytes(broadcast(&chunk.get_boxes()[tile].maximums));
    Ints tile_pairs = get_lane_numbers() + static_cast<int32_t>(tile * kSketchTileBlockCount << kBlockShift);
    for (size_t part = 0; part < part_count; ++part) {
      const auto bytes = Bytes(load(queries.box_group, part));
      const auto gaps = Ints(UnsignedBytes(select_maximum(bytes, minimums)) - UnsignedBytes(select_minimum(bytes, maximums)));
      // One factor is halved to fit a signed byte.
      const Ints half_distances = add_saturated_products(Ints{}, gaps, gaps >> 1 & ~kBiasBits);
      count += store_selected(tile_pairs, compare_at_most(2 * half_distances, load(queries.max_box_distances, part)), pairs + count);
      tile_pairs += static_cast<int32_t>(kWidth);
    }
    stream.advance();
    stream.advance();
  }
  queries.stream = stream;
  return count;
}

// Returns the blocks that share a row mask in a stage: those of a pair in the next.
constexpr size_t get_mask_block_count(size_t stage) {
  return stage + 1 == kStageCount ? 1 : kPairBlockCounts[stage + 1];
}

// Lists where each run of pairs with one block ends, and returns the number of runs.
[[DRIFTLESS_KERNEL]] inline size_t find_runs(std::span<uint32_t> pairs, uint32_t* run_ends) {
  size_t run_count = 0;
  for (size_t index = 0; index + 1 < pairs.size(); index += kWidth) {
    const Ints changes = (load_list(&pairs[index]) ^ load_list(&pairs[index + 1])) >> kBlockShift;
    run_count += store_selected(get_lane_numbers() + static_cast<int32_t>(index + 1),
                                compare_at_most(Ints{} + 1, changes) & make_lane_mask(pairs.size() - 1 - index), run_ends + run_count);
  }
  run_ends[run_count] = pairs.size();
  return run_count + 1;
}

// Pads pairs, which must not be empty, to whole vectors.
[[DRIFTLESS_KERNEL]] inline QuerySet find_queries(std::span<uint32_t> pairs, size_t query_count) {
  std::fill_n(pairs.data() + pairs.size(), kWidth, pairs.back());
  QuerySet queries{};
  for (uint32_t word = 0; word * 32 < query_count; ++word) {
    UnsignedInts bits = {};
    for (size_t index = 0; index < pairs.size(); index += kWidth) {
      const UnsignedInts offsets = (UnsignedInts(load_list(&pairs[index])) & kQueryBits) - word * 32;
      bits |= offsets < 32 ? (UnsignedInts{} + 1) << (offsets & 31) : UnsignedInts{};
    }
    for (size_t lane = 0; lane < kWidth; ++lane) {
      queries[word] |= bits[lane];
    }
  }
  return queries;
}

template <size_t kStage>
using StageRegisters = std::conditional_t<kStage == 0, TileRegisters,
                                          std::conditional_t<kStage == 1, FineRegisters<kPairBlockCounts[1]>, PackedRegisters<kStage, kPairBlockCounts[kStage]>>>;

// A stage prefetches the sketches of this many runs ahead.
template <size_t kStage>
constexpr size_t kPrefetchRunCount = 16 / kPairBlockCounts[kStage];

// Sets the row masks of the stage's pairs.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] void run_stage(const SketchChunk chunk, size_t run_count, FilterWorkspace& workspace) {
  constexpr size_t kBlockCount = kPairBlockCounts[kStage];
  constexpr size_t kMaskBlockCount = get_mask_block_count(kStage);
  const SketchBatch& queries = workspace.queries;
  const uint32_t* const pairs = workspace.pairs[kStage].data();
  const uint32_t* const run_ends = workspace.run_ends.data();
  const uint32_t* const sum_indexes = workspace.sum_indexes[kStage].data();
  Lanes<int32_t>* const sums = workspace.sums.data();
  uint16_t* const row_masks = workspace.row_masks.data();
  PrefetchStream stream = workspace.queries.stream;
  size_t index = 0;
  for (size_t run = 0; run < run_count; ++run) {
    if (run + kPrefetchRunCount<kStage> < run_count) {
      prefetch_sketches<kStage, kPairBlockCounts[kStage]>(chunk, pairs[run_ends[run + kPrefetchRunCount<kStage>] - 1] >> kBlockShift);
    }
    stream.advance();
    const StageRegisters<kStage> registers(chunk, pairs[index] >> kBlockShift);
    const size_t end = run_ends[run];
    do {
      const size_t query = pairs[index] & kQueryBits;
      if constexpr (kStage == 0) {
        static_assert(2 * kMaskBlockCount == kSketchTileBlockCount);
        const std::array<uint16_t, 2> halves = registers.test_halves(queries, query);
        row_masks[index] = halves[0];
        row_masks[kMaskBlockCount * kMaxPairCount + index] = halves[1];
      } else {
        const size_t slot = kStage == 1 ? query : queries.stages[kStage].slots[query];
        Ints scores[kBlockCount * kPartCount];
        registers.compute_scores(queries, slot, &sums[kStage == 1 ? index * kBlockCount : sum_indexes[index]], scores);
        const Ints min_score = broadcast(&queries.stages[kStage].min_scores[slot]);
#pragma GCC unroll 4
        for (size_t block = 0; block < kBlockCount; block += kMaskBlockCount) {
          row_masks[block * kMaxPairCount + index] = compute_row_mask<kMaskBlockCount>(min_score, &scores[block * kPartCount]);
        }
      }
      stream.advance();
    } while (++index < end);
  }
  workspace.queries.stream = stream;
}

// Lists the pairs of kStage that have a row left, for the next stage, and returns their count. Where pairs are
// split, all first parts precede all second parts, which keeps the runs whole. After the last stage, sum_indexes
// are the indexes of the row masks.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t shorten_list(size_t pair_count, FilterWorkspace& workspace) {
  constexpr bool kIsLast = kStage + 1 == kStageCount;
  constexpr size_t kInputBlockCount = kPairBlockCounts[kStage];
  const uint32_t* const pairs = workspace.pairs[kStage].data();
  const uint32_t* const sum_indexes = workspace.sum_indexes[kStage].data();
  uint32_t* const next_pairs = workspace.pairs[kStage + 1].data();
  uint32_t* const next_sum_indexes = workspace.sum_indexes[kStage + 1].data();
  PrefetchStream stream = workspace.queries.stream;
  size_t count = 0;
  for (size_t block = 0; block < kInputBlockCount; block += get_mask_block_count(kStage)) {
    uint16_t* const row_masks = &workspace.row_masks[block * kMaxPairCount];
    std::fill_n(row_masks + pair_count, kWidth, 0);
    for (size_t index = 0; index < pair_count; index += kWidth) {
      const uint32_t lanes = compare_at_most(Ints{} + 1, load_unsigned_shorts(row_masks + index));
      if constexpr (kStage > 0) {
        const Ints indexes = kStage == 1 || kIsLast ? (get_lane_numbers() + static_cast<int32_t>(index)) * static_cast<int32_t>(kInputBlockCount)
                                                    : load_list(sum_indexes + index);
        store_selected(indexes + static_cast<int32_t>(block), lanes, next_sum_indexes + count);
      }
      count += store_selected(load_list(pairs + index) | static_cast<int32_t>(block << kBlockShift), lanes, next_pairs + count);
      stream.advance();
    }
  }
  workspace.queries.stream = stream;
  if (kStage == 0 && workspace.sums.size() < count * kPairBlockCounts[1]) {
    workspace.sums.resize(count * kPairBlockCounts[1]);
  }
  return count;
}

[[DRIFTLESS_KERNEL, gnu::noinline]] void append_candidates(const SketchChunk& chunk, size_t pair_count,
                                                           FilterWorkspace& workspace) {
  const std::span<const uint32_t> pairs(workspace.pairs.back().data(), pair_count);
  for (const uint32_t pair : pairs) {
    prefetch(&chunk.get_tags()[pair >> kBlockShift]);
  }
  size_t end = workspace.candidate_count;
  if (const size_t capacity = end + pair_count * kLaneCount; workspace.candidate_tags.size() < capacity) {
    workspace.candidate_tags.resize(2 * capacity);
    workspace.candidate_queries.resize(2 * capacity);
  }
  for (size_t index = 0; index < pair_count; ++index) {
    const size_t block = pairs[index] >> kBlockShift;
    const uint32_t rows = workspace.row_masks[workspace.sum_indexes.back()[index]] &
                          make_lane_mask(chunk.get_row_count() - std::min(chunk.get_row_count(), block * kLaneCount), kLaneCount);
    const Ints query = Ints{} + static_cast<int32_t>(pairs[index] & kQueryBits);
    for (size_t part = 0; part < kPartCount; ++part) {
      std::memcpy(&workspace.candidate_queries[end], &query, sizeof(query));
      end += store_selected(load(chunk.get_tags()[block], part), rows >> (part * kWidth) & make_lane_mask(kWidth), &workspace.candidate_tags[end]);
    }
  }
  workspace.candidate_count = end;
}

inline void update_moving_average(float& average, size_t numerator, size_t denominator) {
  average += (static_cast<float>(numerator) / static_cast<float>(denominator) - average) / 8;
}

template <size_t kStage>
[[DRIFTLESS_KERNEL]] void run_stages(const ClusterAxes& axes, const SketchChunk& chunk, size_t pair_count, FilterWorkspace& workspace) {
  if constexpr (kStage == kStageCount) {
    append_candidates(chunk, pair_count, workspace);
  } else {
    size_t run_count = 0;
    size_t next_pair_count = 0;
    if (const std::span pairs(workspace.pairs[kStage].data(), pair_count); !pairs.empty()) {
      run_count = find_runs(pairs, workspace.run_ends.data());
      for (size_t run = 0; run < std::min(run_count, kPrefetchRunCount<kStage>); ++run) {
        prefetch_sketches<kStage, kPairBlockCounts[kStage]>(chunk, pairs[workspace.run_ends[run] - 1] >> kBlockShift);
      }
      if constexpr (kStage > 1) {
        sketch_later_stage<kStage>(axes, find_queries(pairs, workspace.queries.size), workspace.queries);
      }
      run_stage<kStage>(chunk, run_count, workspace);
      next_pair_count = shorten_list<kStage>(pair_count, workspace);
    }
    workspace.block_pair_counts[kStage] += pair_count * kPairBlockCounts[kStage];
    update_moving_average(workspace.needed_shares[kStage], run_count * kPairBlockCounts[kStage], chunk.get_block_count());
    run_stages<kStage + 1>(axes, chunk, next_pair_count, workspace);
  }
}

// Streams up to those stages of the next chunk of which most blocks will probably be needed.
inline void start_stream(const NextChunk& next, FilterWorkspace& workspace) {
  constexpr float kMinStreamedShare = 0.4F;
  size_t stage = 0;
  while (stage < kStageCount && workspace.needed_shares[stage] > kMinStreamedShare) {
    ++stage;
  }
  workspace.queries.stream = {next.begin, next.chunk->get_groups(stage)};
}

[[DRIFTLESS_KERNEL]] void filter_chunk(const ClusterAxes& axes, const SketchChunk& chunk, const NextChunk& next,
                                       FilterWorkspace& workspace) {
  if (workspace.row_masks.empty()) {
    workspace.pairs.fill(std::vector<uint32_t>(kMaxPairCount));
    workspace.run_ends.resize(kMaxPairCount);
    workspace.sum_indexes.fill(std::vector<uint32_t>(kMaxPairCount));
    workspace.row_masks.resize(kSketchTileBlockCount * kMaxPairCount);
  }
  workspace.candidate_count = 0;
  start_stream(next, workspace);
  run_stages<0>(axes, chunk, filter_boxes(chunk, workspace.queries, workspace.pairs[0].data()), workspace);
}
