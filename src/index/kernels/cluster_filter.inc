// The kernels that compare sketches. See vectors.inc and sketch.h.
//
// A block's sketches stay in registers while a list of queries passes by, and each stage shortens the list
// without a branch. Each stage runs over many blocks before the next begins, and prefetches what that needs.
//
// A pair's score is (biased row . query) - |row|^2 / 2, so that its sketch distance is offset - 2 * score.

using QueryList = FilterWorkspace::QueryList;

// Bounds the lists, and keeps the sketches that later stages read again in the second-level cache.
constexpr size_t kChunkTileCount = 64;
constexpr size_t kPrefetchTileCount = 3;

[[DRIFTLESS_KERNEL]] void set_limits(const ClusterSketches& cluster, const Lanes<int32_t>& max_distances,
                                     SketchPanel& panel) {
  constexpr float kRoundingMargin = 1.0001F;
  for (size_t part = 0; part < kPartCount; ++part) {
    const Ints distances = load(max_distances, part);
    const Floats radii =
        compute_square_roots(__builtin_convertvector(select_maximum(distances, Ints{}), Floats)) * kSketchScale;
#pragma GCC unroll 8
    for (size_t stage = 0; stage < kStageCount; ++stage) {
      const Floats widened = radii + load(panel.errors[stage], part) + cluster.max_errors[stage];
      // Sketch distances are integers, so rounding down loses nothing.
      const Ints limits = __builtin_convertvector(widened * widened * kRoundingMargin, Ints);
      store((load(panel.offsets[stage], part) - limits) >> 1, panel.min_scores[stage], part);
      if (stage == 0) {
        store(distances < 0 ? distances : limits, panel.max_box_distances, part);
      }
    }
  }
}

template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_block(const ClusterSketches& cluster,
                                                                    size_t block) {
  constexpr size_t kAddedGroupCount = get_added_group_count(kStage);
  prefetch(&cluster.squared_norms[kStage][block]);
#pragma GCC unroll 16
  for (size_t group = 0; group < kAddedGroupCount; ++group) {
    prefetch(&cluster.groups[kStage][block * kAddedGroupCount + group]);
  }
}

// Lists the queries that are near enough to box, and returns their count.
[[DRIFTLESS_KERNEL]] inline size_t filter_box(const TileBox& box, std::span<const SketchPanel> panels,
                                              uint32_t* query_offsets) {
  Ints offsets = {};
  for (size_t lane = 0; lane < kWidth; ++lane) {
    offsets[lane] = static_cast<int32_t>(lane * sizeof(int32_t));
  }
  size_t count = 0;
  for (const SketchPanel& panel : panels) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      Ints distances = {};
#pragma GCC unroll 8
      for (size_t group = 0; group < kBoxGroupCount; ++group) {
        const auto bytes = Bytes(load(panel.groups[group], part));
        const UnsignedBytes gaps = UnsignedBytes(select_maximum(bytes, Bytes(broadcast(&box.minimums[group])))) -
                                   UnsignedBytes(select_minimum(bytes, Bytes(broadcast(&box.maximums[group]))));
        distances = add_products(distances, Ints(gaps), Ints(select_minimum(gaps, UnsignedBytes{} + 127)));
      }
      count += store_selected(offsets + static_cast<int32_t>(part * sizeof(Ints)),
                              compare_at_most(distances, load(panel.max_box_distances, part)), query_offsets + count);
    }
    offsets += static_cast<int32_t>(sizeof(SketchPanel));
  }
  return count;
}

// The sketches of kBlockCount consecutive blocks, up to kStage.
template <size_t kStage, size_t kBlockCount>
struct BlockRegisters {
  static constexpr size_t kVectorCount = kBlockCount * kPartCount;

  [[DRIFTLESS_KERNEL, gnu::always_inline]] BlockRegisters(const ClusterSketches& cluster, size_t first_block) {
#pragma GCC unroll 16
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const size_t block = first_block + vector / kPartCount;
      const size_t part = vector % kPartCount;
      initial_scores[vector] =
          load_unsigned_shorts(&cluster.squared_norms[kStage][block][part * kWidth]) * (-kNormStep / 2);
#pragma GCC unroll 8
      for (size_t stage = 0; stage <= kStage; ++stage) {
        const size_t group_count = get_added_group_count(stage);
#pragma GCC unroll 16
        for (size_t group = 0; group < group_count; ++group) {
          groups[get_first_group(stage) + group][vector] =
              load(cluster.groups[stage][block * group_count + group], part);
        }
      }
    }
  }

  // query is a SketchPanel, displaced so that the query is in lane 0.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const char* query, Ints* scores) const {
#pragma GCC unroll 16
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      scores[vector] = initial_scores[vector];
    }
#pragma GCC unroll 8
    for (size_t stage = 0; stage <= kStage; ++stage) {
      const size_t end_group = kStageGroupCounts[stage];
#pragma GCC unroll 16
      for (size_t group = get_first_group(stage); group < end_group; ++group) {
        const bool is_masked = stage < kStage && group + 1 == kStageGroupCounts[stage];
        const Ints bytes =
            broadcast(is_masked ? query + offsetof(SketchPanel, masked_groups) + stage * sizeof(Lanes<int32_t>)
                                : query + offsetof(SketchPanel, groups) + group * sizeof(Lanes<int32_t>));
#pragma GCC unroll 16
        for (size_t vector = 0; vector < kVectorCount; ++vector) {
          scores[vector] = add_products(scores[vector], groups[group][vector], bytes);
        }
      }
    }
  }

  // Sets one bit per row that the query has to examine further.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_row_masks(const char* query, uint32_t* row_masks) const {
    Ints scores[kVectorCount];
    compute_scores(query, scores);
    const Ints min_score = broadcast(query + offsetof(SketchPanel, min_scores) + kStage * sizeof(Lanes<int32_t>));
#pragma GCC unroll 16
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const uint32_t mask = compare_at_most(min_score, scores[vector]) << (vector % kPartCount * kWidth);
      row_masks[vector / kPartCount] = vector % kPartCount == 0 ? mask : row_masks[vector / kPartCount] | mask;
    }
  }

  Ints initial_scores[kVectorCount];
  Ints groups[kStageGroupCounts[kStage]][kVectorCount];
};

// Turns the lists of tiles into lists of blocks, which are stored from output_begin on. Returns their count.
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t run_first_stage(const ClusterSketches& cluster, const char* panels,
                                                           std::span<const QueryList> tile_lists,
                                                           uint32_t output_begin, FilterWorkspace& workspace) {
  uint32_t* const query_offsets = workspace.query_offsets.data();
  QueryList* const block_lists = workspace.block_lists.data();
  size_t list_count = 0;
  for (size_t index = 0; index < tile_lists.size(); ++index) {
    const auto [first_block, begin, count] = tile_lists[index];
    const size_t upcoming_block = tile_lists[std::min(index + kPrefetchTileCount, tile_lists.size() - 1)].block;
    const BlockRegisters<0, kTileBlockCount> registers(cluster, first_block);
    uint32_t* outputs[kTileBlockCount];
#pragma GCC unroll 4
    for (size_t block = 0; block < kTileBlockCount; ++block) {
      prefetch_block<0>(cluster, upcoming_block + block);
      outputs[block] = query_offsets + output_begin + block * count;
    }
    for (const uint32_t query_offset : std::span(query_offsets + begin, count)) {
      uint32_t row_masks[kTileBlockCount];
      registers.compute_row_masks(panels + query_offset, row_masks);
#pragma GCC unroll 4
      for (size_t block = 0; block < kTileBlockCount; ++block) {
        *outputs[block] = query_offset;
        outputs[block] += row_masks[block] != 0 ? 1 : 0;
      }
    }
#pragma GCC unroll 4
    for (uint32_t block = 0; block < kTileBlockCount; ++block, output_begin += count) {
      const auto kept_count = static_cast<uint32_t>(outputs[block] - query_offsets - output_begin);
      block_lists[list_count] = {first_block + block, output_begin, kept_count};
      list_count += kept_count != 0 ? 1 : 0;
      // Without a branch: a block that no query needs is replaced by one that is cached already.
      prefetch_block<1>(cluster, kept_count != 0 ? first_block + block : 0);
    }
    workspace.block_pair_counts[0] += count * kTileBlockCount;
  }
  return list_count;
}

// Shortens the first list_count block lists in place, by this stage and all later ones.
template <size_t kStage>
[[DRIFTLESS_KERNEL, gnu::noinline]] size_t run_later_stages(const ClusterSketches& cluster, const char* panels,
                                                            size_t list_count, FilterWorkspace& workspace) {
  constexpr bool kIsLast = kStage + 1 == kStageCount;
  uint32_t* const query_offsets = workspace.query_offsets.data();
  uint16_t* const row_masks = workspace.row_masks.data();
  QueryList* const lists = workspace.block_lists.data();
  size_t kept_list_count = 0;
  for (size_t index = 0; index < list_count; ++index) {
    const auto [block, begin, count] = lists[index];
    const BlockRegisters<kStage, 1> registers(cluster, block);
    size_t end = begin;
    for (const uint32_t query_offset : std::span(query_offsets + begin, count)) {
      uint32_t row_mask = 0;
      registers.compute_row_masks(panels + query_offset, &row_mask);
      query_offsets[end] = query_offset;
      if constexpr (kIsLast) {
        row_masks[end] = row_mask;
      }
      end += row_mask != 0 ? 1 : 0;
    }
    lists[kept_list_count] = {block, begin, static_cast<uint32_t>(end - begin)};
    kept_list_count += end != begin ? 1 : 0;
    if constexpr (!kIsLast) {
      prefetch_block<kStage + 1>(cluster, end != begin ? block : 0);
    }
    workspace.block_pair_counts[kStage] += count;
  }
  if constexpr (kIsLast) {
    return kept_list_count;
  } else {
    return run_later_stages<kStage + 1>(cluster, panels, kept_list_count, workspace);
  }
}

[[DRIFTLESS_KERNEL]] void append_candidates(size_t row_count, size_t list_count, FilterWorkspace& workspace) {
  for (const auto [block, begin, count] : std::span(workspace.block_lists.data(), list_count)) {
    for (size_t index = begin; index < begin + count; ++index) {
      const size_t offset = workspace.query_offsets[index];
      const size_t query = offset / sizeof(SketchPanel) * kLaneCount + offset % sizeof(SketchPanel) / sizeof(int32_t);
      for (uint32_t mask = workspace.row_masks[index]; mask != 0; mask &= mask - 1) {
        if (const size_t row = block * kLaneCount + std::countr_zero(mask); row < row_count) {
          workspace.candidates.push_back({static_cast<uint32_t>(row), static_cast<uint32_t>(query)});
        }
      }
    }
  }
}

[[DRIFTLESS_KERNEL]] void filter_cluster(const ClusterSketches& cluster, std::span<SketchPanel> panels,
                                         const Lanes<int32_t>* max_distances, FilterWorkspace& workspace) {
  const size_t capacity = (kChunkTileCount * (1 + kTileBlockCount) * panels.size() + 1) * kLaneCount;
  if (workspace.query_offsets.size() < capacity) {
    workspace.query_offsets.resize(capacity);
    workspace.row_masks.resize(capacity);
    workspace.tile_lists.resize(kChunkTileCount);
    workspace.block_lists.resize(kChunkTileCount * kTileBlockCount);
  }
  workspace.candidates.clear();
  for (size_t panel = 0; panel < panels.size(); ++panel) {
    set_limits(cluster, max_distances[panel], panels[panel]);
  }
  const auto* panel_bytes = reinterpret_cast<const char*>(panels.data());
  const size_t tile_count = get_tile_count(cluster.row_count);
  for (size_t first_tile = 0; first_tile < tile_count; first_tile += kChunkTileCount) {
    size_t list_count = 0;
    uint32_t end = 0;
    for (size_t tile = first_tile; tile < std::min(tile_count, first_tile + kChunkTileCount); ++tile) {
      const auto count = static_cast<uint32_t>(filter_box(cluster.boxes[tile], panels, &workspace.query_offsets[end]));
      workspace.tile_lists[list_count] = {static_cast<uint32_t>(tile * kTileBlockCount), end, count};
      if (list_count < kPrefetchTileCount && count != 0) {
        for (size_t block = 0; block < kTileBlockCount; ++block) {
          prefetch_block<0>(cluster, tile * kTileBlockCount + block);
        }
      }
      list_count += count != 0 ? 1 : 0;
      end += count;
    }
    list_count = run_first_stage(cluster, panel_bytes, {workspace.tile_lists.data(), list_count}, end, workspace);
    append_candidates(cluster.row_count, run_later_stages<1>(cluster, panel_bytes, list_count, workspace), workspace);
  }
}

[[DRIFTLESS_KERNEL]] void score_rows(const ClusterSketches& cluster, const SketchPanel& panel, size_t lane,
                                     Lanes<int32_t>* scores) {
  const char* query = reinterpret_cast<const char*>(&panel) + lane * sizeof(int32_t);
  for (size_t block = 0; block * kLaneCount < cluster.row_count; ++block) {
    Ints block_scores[kPartCount];
    BlockRegisters<1, 1>(cluster, block).compute_scores(query, block_scores);
    std::memcpy(scores[block].data(), block_scores, sizeof(block_scores));
  }
}
