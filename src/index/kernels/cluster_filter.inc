// The kernels that compare sketches. See vectors.inc and sketch.h.
//
// Each stage runs over a list of pairs that is ordered by block. A block's sketches stay in registers while its
// queries pass by. The loop only records which rows remain, and the list is shortened afterwards, a vector at a
// time. So no branch depends on a score, and a stage knows which blocks to prefetch.
//
// A pair's score is (row . query) - |row|^2 / 2, so that its sketch distance is at least offset - 2 * score.

constexpr int kBlockShift = FilterWorkspace::kBlockShift;
// The tiles that go through the stages together. Pairs count their blocks from the first of them.
constexpr size_t kChunkTileCount = (size_t{1} << (32 - kBlockShift)) / kTileBlockCount;
// A chunk ends early at this many pairs in stage 0, so that the lists and sums stay in the second-level cache.
constexpr size_t kChunkPairCount = 3072;
// The length of the lists, and the distance between the row masks of a pair's blocks.
constexpr size_t kMaxPairCount = (kChunkPairCount + (FilterWorkspace::kMaxPanelCount + 1) * kLaneCount) * kTileBlockCount;
constexpr size_t kPrefetchBlockCount = 16;

[[DRIFTLESS_KERNEL]] void set_limits(const ClusterSketches& cluster, const Lanes<int32_t>& max_distances,
                                     SketchPanel& panel) {
  constexpr float kRoundingMargin = 1.0001F;
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints distances = load(max_distances, part);
    const Floats radii =
        compute_square_roots(__builtin_convertvector(select_maximum(distances, Ints{}), Floats)) * kSketchScale;
    Floats product_errors = {};
#pragma GCC unroll 8
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      const Floats widened = radii + load(panel.errors[stage], part) + cluster.max_errors[stage];
      if (stage > 0) {
        product_errors += load(panel.packed_errors[stage], part) * cluster.max_level_norms[stage];
      }
      // Sketch distances are integers, so rounding down loses nothing.
      const Ints limits = __builtin_convertvector((widened * widened + 2 * product_errors) * kRoundingMargin, Ints);
      store((load(panel.offsets[stage], part) - limits) >> 1, panel.min_scores[stage], part);
      if (stage == 0) {
        store(distances < 0 ? distances : limits, panel.max_box_distances, part);
      }
    }
  }
}

template <size_t kCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_groups(const Lanes<int32_t>* groups) {
#pragma GCC unroll 16
  for (size_t group = 0; group < kCount; ++group) {
    prefetch(&groups[group]);
  }
}

[[DRIFTLESS_KERNEL]] inline Ints get_lane_numbers() {
  Ints numbers = {};
#pragma GCC unroll 16
  for (size_t lane = 0; lane < kWidth; ++lane) {
    numbers[lane] = static_cast<int32_t>(lane);
  }
  return numbers;
}

// Pairs block with the queries that are near enough to box, and returns their count.
[[DRIFTLESS_KERNEL]] inline size_t filter_box(const TileBox& box, size_t block, std::span<const SketchPanel> panels,
                                              uint32_t* pairs, PrefetchStream& stream) {
  Ints offsets = get_lane_numbers() * static_cast<int32_t>(sizeof(int32_t)) + static_cast<int32_t>(block << kBlockShift);
  size_t count = 0;
  for (const SketchPanel& panel : panels) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      Ints distances = {};
#pragma GCC unroll 8
      for (size_t group = 0; group < kFineGroupCount; ++group) {
        const auto bytes = Bytes(load(panel.fine_groups[group], part));
        const UnsignedBytes gaps = UnsignedBytes(select_maximum(bytes, Bytes(broadcast(&box.minimums[group])))) -
                                   UnsignedBytes(select_minimum(bytes, Bytes(broadcast(&box.maximums[group]))));
        distances = add_products(distances, Ints(gaps), Ints(select_minimum(gaps, UnsignedBytes{} + 127)));
      }
      count += store_selected(offsets + static_cast<int32_t>(part * sizeof(Ints)),
                              compare_at_most(distances, load(panel.max_box_distances, part)), pairs + count);
    }
    offsets += static_cast<int32_t>(sizeof(SketchPanel));
    stream.advance();
  }
  return count;
}

// query is a SketchPanel, displaced so that the query is in lane 0. Reads one element of an array member.
[[DRIFTLESS_KERNEL]] inline const int32_t& read_lane(const char* query, size_t member_offset, size_t index) {
  return *reinterpret_cast<const int32_t*>(query + member_offset + index * sizeof(Lanes<int32_t>));
}

// Returns one bit per lane in which any of kBlockCount blocks has a row that has to be examined further.
template <size_t kBlockCount>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint16_t compute_row_mask(Ints min_score, const Ints* scores) {
  uint32_t mask = 0;
#pragma GCC unroll 4
  for (size_t part = 0; part < kPartCount; ++part) {
    Ints max_scores = scores[part];
#pragma GCC unroll 4
    for (size_t block = 1; block < kBlockCount; ++block) {
      max_scores = select_maximum(max_scores, scores[block * kPartCount + part]);
    }
    mask |= compare_at_most(min_score, max_scores) << (part * kWidth);
  }
  return mask;
}

// Returns the blocks that share a row mask in a stage: those of a pair in the next.
constexpr size_t get_mask_block_count(size_t stage) {
  return stage + 1 == kStageCount ? 1 : kPairBlockCounts[stage + 1];
}

// The sketches of one tile in stage 0.
class TileRegisters {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] static void prefetch_sketches(const ClusterSketches& chunk, size_t first_block) {
    prefetch(&chunk.squared_norms[first_block]);
    prefetch(&chunk.squared_norms[first_block + kTileBlockCount / 2]);
    prefetch_groups<kTileBlockCount * kFineGroupCount>(&chunk.groups[0][first_block * kFineGroupCount]);
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] TileRegisters(const ClusterSketches& chunk, size_t first_block) {
#pragma GCC unroll 16
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const size_t block = first_block + vector / kPartCount;
      const size_t part = vector % kPartCount;
      initial_scores_[vector] = load_unsigned_shorts(&chunk.squared_norms[block][part * kWidth]) * (-kNormStep / 2);
#pragma GCC unroll 8
      for (size_t group = 0; group < kFineGroupCount; ++group) {
        groups_[group][vector] = load(chunk.groups[0][block * kFineGroupCount + group], part);
      }
    }
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const char* query, Ints* scores) const {
#pragma GCC unroll 8
    for (size_t group = 0; group < kFineGroupCount; ++group) {
      const Ints bytes = broadcast(&read_lane(query, offsetof(SketchPanel, fine_groups), group));
#pragma GCC unroll 16
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        scores[vector] = add_products(group == 0 ? initial_scores_[vector] : scores[vector], groups_[group][vector], bytes);
      }
    }
  }

 private:
  static constexpr size_t kVectorCount = kTileBlockCount * kPartCount;

  Ints initial_scores_[kVectorCount];
  Ints groups_[kFineGroupCount][kVectorCount];
};

// What kStage adds to the sketches of consecutive blocks, unpacked. Stage 1 repeats the fine groups, because
// stage 0 has too many pairs to keep their sums.
template <size_t kStage, size_t kBlockCount>
class BlockRegisters {
 public:
  static constexpr size_t kVectorCount = kBlockCount * kPartCount;

  [[DRIFTLESS_KERNEL, gnu::always_inline]] static void prefetch_sketches(const ClusterSketches& chunk, size_t first_block) {
    prefetch_groups<kBlockCount * kStoredGroupCount>(&chunk.groups[kStage][first_block * kStoredGroupCount]);
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] BlockRegisters(const ClusterSketches& chunk, size_t first_block) {
    const int32_t shift = chunk.level_shifts[kStage];
    const Ints level_bits = Ints{} + (0x0F0F0F0F << shift);
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const size_t block = first_block + vector / kPartCount;
      const size_t part = vector % kPartCount;
      const Lanes<int32_t>* stored = &chunk.groups[kStage][block * kStoredGroupCount];
#pragma GCC unroll 8
      for (size_t group = 0; group < kRepeatedGroupCount; ++group) {
        groups_[group][vector] = load(chunk.groups[0][block * kFineGroupCount + group], part);
      }
#pragma GCC unroll 16
      for (size_t group = 0; group < kPackedGroupCount; group += 2) {
        const auto bits = UnsignedInts(load(stored[group / 2], part));
        groups_[kRepeatedGroupCount + group][vector] = Ints(bits << shift) & level_bits;
        groups_[kRepeatedGroupCount + group + 1][vector] = Ints(bits >> (4 - shift)) & level_bits;
      }
      trailers_[vector] = load(stored[kStoredGroupCount - 1], part);
    }
  }

  // Stage 1 sets the blocks' sums, and later stages add to them.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const char* query, Lanes<int32_t>* sums, Ints* scores) const {
    // Two sums per vector shorten the chain of dependent instructions.
    Ints chains[2][kVectorCount];
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      chains[0][vector] = kStage == 1 ? Ints{} : load(sums[vector / kPartCount], vector % kPartCount);
      chains[1][vector] = Ints{};
    }
#pragma GCC unroll 32
    for (size_t group = 0; group < kRepeatedGroupCount + kPackedGroupCount; ++group) {
      const Ints bytes = broadcast(&read_query_group(query, group));
#pragma GCC unroll 8
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        Ints& chain = chains[group % 2][vector];
        chain = group < kRepeatedGroupCount ? add_products(chain, groups_[group][vector], bytes)
                                            : add_small_products(chain, groups_[group][vector], bytes);
      }
    }
    const Ints trailer = broadcast(&read_lane(query, offsetof(SketchPanel, trailers), kStage));
#pragma GCC unroll 8
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      scores[vector] = chains[0][vector] + chains[1][vector];
      if (kStage + 1 < kStageCount) {
        store(scores[vector], sums[vector / kPartCount], vector % kPartCount);
      }
      scores[vector] = add_products(scores[vector], trailers_[vector], trailer);
    }
  }

 private:
  static constexpr size_t kStoredGroupCount = get_stored_group_count(kStage);
  static constexpr size_t kRepeatedGroupCount = kStage == 1 ? kFineGroupCount : 0;
  static constexpr size_t kPackedGroupCount = kStageAxisCounts[kStage] / kGroupSize;

  [[DRIFTLESS_KERNEL, gnu::always_inline]] static const int32_t& read_query_group(const char* query, size_t group) {
    if (group >= kRepeatedGroupCount) {
      return read_lane(query, offsetof(SketchPanel, packed_groups), get_first_packed_axis(kStage) / kGroupSize + group - kRepeatedGroupCount);
    }
    return group + 1 == kFineGroupCount ? read_lane(query, offsetof(SketchPanel, masked_group), 0)
                                        : read_lane(query, offsetof(SketchPanel, fine_groups), group);
  }

  Ints groups_[kRepeatedGroupCount + kPackedGroupCount][kVectorCount];
  Ints trailers_[kVectorCount];
};

constexpr uint32_t make_lane_mask(size_t count, size_t max_count) {
  return (uint32_t{1} << std::min(count, max_count)) - 1;
}

[[DRIFTLESS_KERNEL]] inline Ints load_list(const uint32_t* elements) {
  Ints vector;
  std::memcpy(&vector, elements, sizeof(vector));
  return vector;
}

// Lists where each run of pairs with one block ends, and returns the number of runs.
[[DRIFTLESS_KERNEL]] inline size_t find_runs(std::span<uint32_t> pairs, uint32_t* run_ends) {
  if (pairs.empty()) {
    return 0;
  }
  size_t run_count = 0;
  for (size_t index = 0; index + 1 < pairs.size(); index += kWidth) {
    const auto changes = Ints(UnsignedInts(load_list(&pairs[index]) ^ load_list(&pairs[index + 1])) >> kBlockShift);
    run_count += store_selected(get_lane_numbers() + static_cast<int32_t>(index + 1),
                                compare_at_most(Ints{} + 1, changes) & make_lane_mask(pairs.size() - 1 - index, kWidth), run_ends + run_count);
  }
  run_ends[run_count] = pairs.size();
  return run_count + 1;
}

// Sets the row masks of the stage's pairs.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] void run_stage(const ClusterSketches chunk, const char* panels, size_t run_count,
                                                   FilterWorkspace& workspace) {
  constexpr size_t kBlockCount = kPairBlockCounts[kStage];
  constexpr size_t kMaskBlockCount = get_mask_block_count(kStage);
  using Registers = std::conditional_t<kStage == 0, TileRegisters, BlockRegisters<kStage, kBlockCount>>;
  constexpr size_t kPrefetchRunCount = kPrefetchBlockCount / kBlockCount;
  const uint32_t* const pairs = workspace.pairs[kStage].data();
  const uint32_t* const run_ends = workspace.run_ends.data();
  const uint32_t* const sum_indexes = workspace.sum_indexes[kStage].data();
  Lanes<int32_t>* const sums = workspace.sums.data();
  uint16_t* const row_masks = workspace.row_masks.data();
  PrefetchStream stream = workspace.stream;
  size_t index = 0;
  for (size_t run = 0; run < run_count + kPrefetchRunCount; ++run) {
    if (run < run_count) {
      Registers::prefetch_sketches(chunk, pairs[run_ends[run] - 1] >> kBlockShift);
    }
    if (run < kPrefetchRunCount) {
      continue;
    }
    const Registers registers(chunk, pairs[index] >> kBlockShift);
    const size_t end = run_ends[run - kPrefetchRunCount];
    do {
      const char* query = panels + FilterWorkspace::get_query_offset(pairs[index]);
      Ints scores[kBlockCount * kPartCount];
      if constexpr (kStage == 0) {
        registers.compute_scores(query, scores);
      } else {
        registers.compute_scores(query, &sums[kStage == 1 ? index * kBlockCount : sum_indexes[index]], scores);
      }
      const Ints min_score = broadcast(&read_lane(query, offsetof(SketchPanel, min_scores), kStage));
#pragma GCC unroll 4
      for (size_t block = 0; block < kBlockCount; block += kMaskBlockCount) {
        row_masks[block * kMaxPairCount + index] = compute_row_mask<kMaskBlockCount>(min_score, &scores[block * kPartCount]);
      }
      if (kStage < 2) {
        stream.advance();
      }
    } while (++index < end);
  }
  workspace.stream = stream;
}

// Returns one bit for each of the first `count` pairs, up to kWidth, that has a row left.
[[DRIFTLESS_KERNEL]] inline uint32_t find_remaining_pairs(const uint16_t* row_masks, size_t count) {
  return compare_at_most(Ints{} + 1, load_unsigned_shorts(row_masks)) & make_lane_mask(count, kWidth);
}

// Lists the pairs of stage 1, from those of stage 0 and their row masks, and returns their count.
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t split_tiles(size_t run_count, FilterWorkspace& workspace) {
  constexpr size_t kBlockCount = get_mask_block_count(0);
  const uint32_t* const input = workspace.pairs[0].data();
  const uint16_t* const row_masks = workspace.row_masks.data();
  uint32_t* const output = workspace.pairs[1].data();
  PrefetchStream stream = workspace.stream;
  size_t count = 0;
  size_t begin = 0;
  for (const size_t end : std::span(workspace.run_ends).first(run_count)) {
    for (size_t block = 0; block < kTileBlockCount; block += kBlockCount) {
      for (size_t index = begin; index < end; index += kWidth) {
        count += store_selected(load_list(input + index) | static_cast<int32_t>(block << kBlockShift),
                                find_remaining_pairs(&row_masks[block * kMaxPairCount + index], end - index), output + count);
      }
      stream.advance();
    }
    begin = end;
  }
  workspace.stream = stream;
  return count;
}

// Lists the pairs of kStage that have a row left, for the next stage, and returns their count. After the last
// stage, sum_indexes are the indexes of their row masks.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t shorten_list(size_t pair_count, FilterWorkspace& workspace) {
  constexpr bool kIsLast = kStage + 1 == kStageCount;
  constexpr size_t kInputBlockCount = kPairBlockCounts[kStage];
  constexpr size_t kBlockCount = get_mask_block_count(kStage);
  const uint32_t* const pairs = workspace.pairs[kStage].data();
  const uint32_t* const sum_indexes = workspace.sum_indexes[kStage].data();
  const uint16_t* const row_masks = workspace.row_masks.data();
  uint32_t* const next_pairs = workspace.pairs[kStage + 1].data();
  uint32_t* const next_sum_indexes = workspace.sum_indexes[kStage + 1].data();
  size_t count = 0;
  for (size_t index = 0; index < pair_count; index += kWidth) {
    const Ints indexes = kStage == 1 || kIsLast ? (get_lane_numbers() + static_cast<int32_t>(index)) * static_cast<int32_t>(kInputBlockCount)
                                                : load_list(sum_indexes + index);
#pragma GCC unroll 4
    for (size_t block = 0; block < kInputBlockCount; block += kBlockCount) {
      const uint32_t lanes = find_remaining_pairs(&row_masks[block * kMaxPairCount + index], pair_count - index);
      store_selected(indexes + static_cast<int32_t>(block), lanes, next_sum_indexes + count);
      count += store_selected(load_list(pairs + index) | static_cast<int32_t>(block << kBlockShift), lanes, next_pairs + count);
    }
  }
  return count;
}

[[DRIFTLESS_KERNEL, gnu::noinline]] void append_candidates(const ClusterSketches& chunk, size_t pair_count,
                                                           FilterWorkspace& workspace) {
  const std::span<const uint32_t> pairs(workspace.pairs.back().data(), pair_count);
  for (const uint32_t pair : pairs) {
    prefetch(&chunk.tags[pair >> kBlockShift]);
  }
  size_t end = workspace.candidate_count;
  if (const size_t capacity = end + pair_count * kLaneCount; workspace.candidate_tags.size() < capacity) {
    workspace.candidate_tags.resize(2 * capacity);
    workspace.candidate_queries.resize(2 * capacity);
  }
  for (size_t index = 0; index < pair_count; ++index) {
    const size_t block = pairs[index] >> kBlockShift;
    const uint32_t rows = workspace.row_masks[workspace.sum_indexes.back()[index]] &
                          make_lane_mask(chunk.row_count - std::min(chunk.row_count, block * kLaneCount), kLaneCount);
    const Ints query = Ints{} + static_cast<int32_t>(FilterWorkspace::get_query(pairs[index]));
    for (size_t part = 0; part < kPartCount; ++part) {
      std::memcpy(&workspace.candidate_queries[end], &query, sizeof(query));
      end += store_selected(load(chunk.tags[block], part), rows >> (part * kWidth), &workspace.candidate_tags[end]);
    }
  }
  workspace.candidate_count = end;
}

template <size_t kStage>
[[DRIFTLESS_KERNEL]] void run_stages(const ClusterSketches& chunk, const char* panels, size_t pair_count,
                                     FilterWorkspace& workspace) {
  if constexpr (kStage == kStageCount) {
    append_candidates(chunk, pair_count, workspace);
  } else {
    const size_t run_count = find_runs({workspace.pairs[kStage].data(), pair_count}, workspace.run_ends.data());
    run_stage<kStage>(chunk, panels, run_count, workspace);
    workspace.block_pair_counts[kStage] += pair_count * kPairBlockCounts[kStage];
    run_stages<kStage + 1>(chunk, panels, kStage == 0 ? split_tiles(run_count, workspace) : shorten_list<kStage>(pair_count, workspace), workspace);
  }
}

[[DRIFTLESS_KERNEL]] void filter_cluster(const ClusterSketches& cluster, std::span<SketchPanel> panels,
                                         const Lanes<int32_t>* max_distances, FilterWorkspace& workspace) {
  if (workspace.row_masks.empty()) {
    workspace.pairs.fill(std::vector<uint32_t>(kMaxPairCount));
    workspace.run_ends.resize(kMaxPairCount);
    workspace.sums.resize(kMaxPairCount);
    workspace.sum_indexes.fill(std::vector<uint32_t>(kMaxPairCount));
    workspace.row_masks.resize(kTileBlockCount * kMaxPairCount);
  }
  workspace.candidate_count = 0;
  for (size_t panel = 0; panel < panels.size(); ++panel) {
    set_limits(cluster, max_distances[panel], panels[panel]);
  }
  const auto* panel_bytes = reinterpret_cast<const char*>(panels.data());
  for (size_t first_tile = 0, tile = 0; first_tile < get_tile_count(cluster.row_count); first_tile += tile) {
    const ClusterSketches chunk = cluster.select_tiles(first_tile, kChunkTileCount);
    size_t pair_count = 0;
    PrefetchStream stream = workspace.stream;
    for (tile = 0; tile < get_tile_count(chunk.row_count) && pair_count <= kChunkPairCount; ++tile) {
      pair_count += filter_box(chunk.boxes[tile], tile * kTileBlockCount, panels, &workspace.pairs[0][pair_count], stream);
    }
    workspace.stream = stream;
    run_stages<0>(chunk, panel_bytes, pair_count, workspace);
  }
}

[[DRIFTLESS_KERNEL]] void find_promising_rows(const ClusterSketches& cluster, const SketchPanel& panel,
                                              size_t lane, std::span<Stripe> stripes) {
  const char* query = reinterpret_cast<const char*>(&panel) + lane * sizeof(int32_t);
  const size_t block_count = get_panel_count(cluster.row_count);
  for (Stripe& stripe : stripes) {
    stripe.scores.fill(std::numeric_limits<int32_t>::min());
  }
  auto stripe = stripes.begin();
  for (size_t block = 0; block < block_count; ++block) {
    const size_t upcoming_block = std::min(block + kPrefetchBlockCount, block_count - 1);
    prefetch_groups<kFineGroupCount>(&cluster.groups[0][upcoming_block * kFineGroupCount]);
    BlockRegisters<1, 1>::prefetch_sketches(cluster, upcoming_block);
    Lanes<int32_t> sums;
    Ints scores[kPartCount];
    BlockRegisters<1, 1>(cluster, block).compute_scores(query, &sums, scores);
    for (size_t part = 0; part < kPartCount; ++part) {
      const Ints best_scores = load(stripe->scores, part);
      store(scores[part] > best_scores ? Ints{} + static_cast<int32_t>(block) : load(stripe->blocks, part),
            stripe->blocks, part);
      store(select_maximum(scores[part], best_scores), stripe->scores, part);
    }
    stripe = stripe + 1 == stripes.end() ? stripes.begin() : stripe + 1;
  }
}
