// The kernels that compare sketches. See vectors.inc and sketch.h.
//
// A block's sketches stay in registers while a list of queries passes by. The loop only records which rows
// remain; the lists are shortened afterwards, a vector at a time. Each stage runs over many blocks before the
// next begins, so that it knows which blocks to prefetch.
//
// A pair's score is (biased row . query) - |row|^2 / 2, so that its sketch distance is offset - 2 * score.

using QueryList = FilterWorkspace::QueryList;

// Bounds the lists, and keeps the sketches that later stages read again in the second-level cache.
constexpr size_t kChunkTileCount = 64;
constexpr size_t kPrefetchTileCount = 3;
constexpr size_t kPrefetchBlockCount = 6;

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
  constexpr size_t kStoredGroupCount = get_stored_group_count(kStage);
  prefetch(&cluster.squared_norms[kStage][block]);
  if (kStage == kLastStage) {
    prefetch(&cluster.tags[block]);
  }
#pragma GCC unroll 16
  for (size_t group = 0; group < kStoredGroupCount; ++group) {
    prefetch(&cluster.groups[kStage][block * kStoredGroupCount + group]);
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

// query is a SketchPanel, displaced so that the query is in lane 0. Reads one element of an array member.
[[DRIFTLESS_KERNEL]] inline const int32_t& read_lane(const char* query, size_t member_offset, size_t index) {
  return *reinterpret_cast<const int32_t*>(query + member_offset + index * sizeof(Lanes<int32_t>));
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
        const Lanes<int32_t>* stored = &cluster.groups[stage][block * get_stored_group_count(stage)];
        const size_t group_count = kStageGroupCounts[stage] - get_first_group(stage);
#pragma GCC unroll 16
        for (size_t group = 0; group < group_count; ++group) {
          Ints bytes = load(stored[stage == kLastStage ? group / 2 : group], part);
          if (stage == kLastStage && group < kPackedGroupCount) {
            const GroupPacking& packing = cluster.packings[group];
            const auto levels = UnsignedShorts(bytes >> (group % 2 * 4) & 0x0F0F0F0F);
            bytes = Ints(levels * UnsignedShorts(broadcast(&packing.steps)) + UnsignedShorts(broadcast(&packing.offsets)));
          }
          groups[get_first_group(stage) + group][vector] = bytes;
        }
      }
    }
  }

  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_scores(const char* query, Ints* scores) const {
    // A single vector alternates between two sums, to shorten the chain of dependent instructions.
    Ints odd_sums = {};
#pragma GCC unroll 16
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      scores[vector] = initial_scores[vector];
    }
#pragma GCC unroll 8
    for (size_t stage = 0; stage <= kStage; ++stage) {
      const size_t end_group = kStageGroupCounts[stage];
#pragma GCC unroll 16
      for (size_t group = get_first_group(stage); group < end_group; ++group) {
        const bool is_masked = stage < kStage && group + 1 == end_group;
        const int32_t& bytes = is_masked ? read_lane(query, offsetof(SketchPanel, masked_groups), stage)
                                         : read_lane(query, offsetof(SketchPanel, groups), group);
        if constexpr (kVectorCount > 1) {
#pragma GCC unroll 16
          for (size_t vector = 0; vector < kVectorCount; ++vector) {
            scores[vector] = add_products(scores[vector], groups[group][vector], broadcast(&bytes));
          }
        } else if (group % 2 == 0) {
          scores[0] = add_broadcast_products(scores[0], groups[group][0], bytes);
        } else {
          odd_sums = add_broadcast_products(odd_sums, groups[group][0], bytes);
        }
      }
    }
    scores[0] += odd_sums;
  }

  // For each query of a list and each block, sets one bit per row that has to be examined further.
  [[DRIFTLESS_KERNEL, gnu::always_inline]] void compute_row_masks(const char* panels, std::span<const uint32_t> query_offsets,
                                                                  uint16_t* row_masks) const {
    for (size_t index = 0; index < query_offsets.size(); ++index) {
      const char* query = panels + query_offsets[index];
      Ints scores[kVectorCount];
      compute_scores(query, scores);
      const Ints min_score = broadcast(&read_lane(query, offsetof(SketchPanel, min_scores), kStage));
#pragma GCC unroll 4
      for (size_t block = 0; block < kBlockCount; ++block) {
        uint32_t mask = 0;
#pragma GCC unroll 4
        for (size_t part = 0; part < kPartCount; ++part) {
          mask |= compare_at_most(min_score, scores[block * kPartCount + part]) << (part * kWidth);
        }
        row_masks[block * query_offsets.size() + index] = mask;
      }
    }
  }

  Ints initial_scores[kVectorCount];
  Ints groups[kStageGroupCounts[kStage]][kVectorCount];
};

// Runs a stage on lists that are each for kBlockCount blocks, and stores all row masks back to back.
template <size_t kStage, size_t kBlockCount>
[[DRIFTLESS_KERNEL, gnu::noinline]] void run_stage(const ClusterSketches& cluster, const char* panels,
                                                   std::span<const QueryList> lists, FilterWorkspace& workspace) {
  constexpr size_t kPrefetchListCount = kBlockCount == 1 ? kPrefetchBlockCount : kPrefetchTileCount;
  const uint32_t* const query_offsets = workspace.query_offsets[kStage].data();
  uint16_t* row_masks = workspace.row_masks.data();
  for (size_t index = 0; index < lists.size() + kPrefetchListCount; ++index) {
    if (index < lists.size()) {
#pragma GCC unroll 4
      for (size_t block = 0; block < kBlockCount; ++block) {
        prefetch_block<kStage>(cluster, lists[index].block + block);
      }
    }
    if (index >= kPrefetchListCount) {
      const auto [block, begin, count] = lists[index - kPrefetchListCount];
      BlockRegisters<kStage, kBlockCount>(cluster, block).compute_row_masks(panels, {query_offsets + begin, count}, row_masks);
      row_masks += count * kBlockCount;
    }
  }
  workspace.block_pair_counts[kStage] += row_masks - workspace.row_masks.data();
}

constexpr uint32_t make_lane_mask(size_t count, size_t max_count) {
  return (uint32_t{1} << std::min(count, max_count)) - 1;
}

// Returns one bit for each of the first `count` row masks, up to kWidth.
[[DRIFTLESS_KERNEL]] inline uint32_t find_nonzero_masks(const uint16_t* row_masks, size_t count) {
  return compare_at_most(Ints{} + 1, load_unsigned_shorts(row_masks)) & make_lane_mask(count, kWidth);
}

// Makes the next stage's lists from the row masks of this one: one per block that any query still needs.
template <size_t kStage, size_t kBlockCount>
[[DRIFTLESS_KERNEL, gnu::noinline]] std::span<const QueryList> shorten_lists(std::span<const QueryList> lists,
                                                                            FilterWorkspace& workspace) {
  const uint32_t* const input = workspace.query_offsets[kStage].data();
  const uint16_t* row_masks = workspace.row_masks.data();
  uint32_t* const output = workspace.query_offsets[kStage + 1].data();
  QueryList* const output_lists = workspace.lists[kStage + 1].data();
  size_t list_count = 0;
  uint32_t end = 0;
  for (const auto [first_block, begin, count] : lists) {
    for (uint32_t block = first_block; block < first_block + kBlockCount; ++block, row_masks += count) {
      const uint32_t output_begin = end;
      for (uint32_t index = 0; index < count; index += kWidth) {
        Ints offsets;
        std::memcpy(&offsets, input + begin + index, sizeof(offsets));
        end += store_selected(offsets, find_nonzero_masks(row_masks + index, count - index), output + end);
      }
      output_lists[list_count] = {block, output_begin, end - output_begin};
      list_count += end != output_begin ? 1 : 0;
    }
  }
  return {output_lists, list_count};
}

[[DRIFTLESS_KERNEL, gnu::noinline]] void append_candidates(const ClusterSketches& cluster, std::span<const QueryList> lists,
                                                           FilterWorkspace& workspace) {
  const uint16_t* row_masks = workspace.row_masks.data();
  size_t end = workspace.candidate_count;
  for (const auto [block, begin, count] : lists) {
    if (const size_t capacity = end + count * kLaneCount; workspace.candidate_tags.size() < capacity) {
      workspace.candidate_tags.resize(2 * capacity);
      workspace.candidate_queries.resize(2 * capacity);
    }
    const uint32_t real_rows = make_lane_mask(cluster.row_count - std::min(cluster.row_count, block * kLaneCount), kLaneCount);
    for (uint32_t first = 0; first < count; first += kWidth) {
      for (uint32_t lanes = find_nonzero_masks(row_masks + first, count - first); lanes != 0; lanes &= lanes - 1) {
        const size_t index = first + std::countr_zero(lanes);
        const uint32_t offset = workspace.query_offsets[kLastStage][begin + index];
        const Ints query = Ints{} + static_cast<int32_t>(FilterWorkspace::get_query(offset));
        for (size_t part = 0; part < kPartCount; ++part) {
          std::memcpy(&workspace.candidate_queries[end], &query, sizeof(query));
          end += store_selected(load(cluster.tags[block], part), (row_masks[index] & real_rows) >> (part * kWidth), &workspace.candidate_tags[end]);
        }
      }
    }
    row_masks += count;
  }
  workspace.candidate_count = end;
}

template <size_t kStage>
[[DRIFTLESS_KERNEL]] void run_stages(const ClusterSketches& cluster, const char* panels,
                                     std::span<const QueryList> lists, FilterWorkspace& workspace) {
  constexpr size_t kBlockCount = kStage == 0 ? kTileBlockCount : 1;
  run_stage<kStage, kBlockCount>(cluster, panels, lists, workspace);
  if constexpr (kStage == kLastStage) {
    append_candidates(cluster, lists, workspace);
  } else {
    run_stages<kStage + 1>(cluster, panels, shorten_lists<kStage, kBlockCount>(lists, workspace), workspace);
  }
}

[[DRIFTLESS_KERNEL]] void filter_cluster(const ClusterSketches& cluster, std::span<SketchPanel> panels,
                                         const Lanes<int32_t>* max_distances, FilterWorkspace& workspace) {
  constexpr size_t kChunkBlockCount = kChunkTileCount * kTileBlockCount;
  if (const size_t capacity = (kChunkBlockCount * panels.size() + 1) * kLaneCount; workspace.row_masks.size() < capacity) {
    workspace.row_masks.resize(capacity);
    workspace.query_offsets.fill(std::vector<uint32_t>(capacity));
    workspace.lists.fill(std::vector<QueryList>(kChunkBlockCount));
  }
  workspace.candidate_count = 0;
  for (size_t panel = 0; panel < panels.size(); ++panel) {
    set_limits(cluster, max_distances[panel], panels[panel]);
  }
  const auto* panel_bytes = reinterpret_cast<const char*>(panels.data());
  const size_t tile_count = get_tile_count(cluster.row_count);
  for (size_t first_tile = 0; first_tile < tile_count; first_tile += kChunkTileCount) {
    QueryList* const lists = workspace.lists[0].data();
    size_t list_count = 0;
    uint32_t end = 0;
    for (size_t tile = first_tile; tile < std::min(tile_count, first_tile + kChunkTileCount); ++tile) {
      const auto count = static_cast<uint32_t>(filter_box(cluster.boxes[tile], panels, &workspace.query_offsets[0][end]));
      lists[list_count] = {static_cast<uint32_t>(tile * kTileBlockCount), end, count};
      list_count += count != 0 ? 1 : 0;
      end += count;
    }
    run_stages<0>(cluster, panel_bytes, {lists, list_count}, workspace);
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
    const size_t upcoming_block = std::min(block + 2 * kPrefetchBlockCount, block_count - 1);
    prefetch_block<0>(cluster, upcoming_block);
    prefetch_block<1>(cluster, upcoming_block);
    Ints scores[kPartCount];
    BlockRegisters<1, 1>(cluster, block).compute_scores(query, scores);
    for (size_t part = 0; part < kPartCount; ++part) {
      const Ints best_scores = load(stripe->scores, part);
      store(scores[part] > best_scores ? Ints{} + static_cast<int32_t>(block) : load(stripe->blocks, part),
            stripe->blocks, part);
      store(select_maximum(scores[part], best_scores), stripe->scores, part);
    }
    stripe = stripe + 1 == stripes.end() ? stripes.begin() : stripe + 1;
  }
}
