// Stages 3 and 4, which select and score rows. stages.inc includes it.
//
// Stage 3 reads one term after another, the heaviest first, in all tiles of a chunk. Most tiles barely passed
// stage 2, and fail as soon as their rarest terms are found in different rows.

// The postings of a term are prefetched this many terms before they are read.
constexpr size_t kPrefetchedTermCount = 2;

constexpr auto kFullTiles = [] {
  std::array<LaneMask, kGroupTileCount> masks{};
  masks.fill(~LaneMask{0});
  return masks;
}();

// Prefetches the flags of the term's body in the word, and about where the lanes of its live tiles are.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void prefetch_term(const WordState& word, size_t term) {
  const PostingList list = word.scan->lists[term];
  if (const uint64_t tiles = word.live_tiles & word.term_tiles[term]; (tiles != 0) & list.is_tile_map()) {
    const std::span<const uint8_t> body = list.get_body(count_bits_below(list.get_words(), word.word));
    prefetch_line(body.data());
    prefetch_line(body.data() + body.size() * (std::countr_zero(tiles) + 1) / kWordTileCount);
    prefetch_line(body.data() + body.size() * std::bit_width(tiles) / kWordTileCount);
  }
}

// Makes the words of the groups from first_group on live, until the chunk is full. Returns the group after the
// chunk's last, and the number of its words.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] std::pair<size_t, size_t> list_live_words(size_t first_group,
    size_t term_count, CellWorkspace& workspace) {
  size_t tile_count = 0;
  size_t word_count = 0;
  size_t index = first_group;
  for (; index < workspace.group_count; ++index) {
    const GroupCandidate group = workspace.groups[index];
    if (group.lanes == 0) {
      continue;
    }
    WordState& word = workspace.words[group.word_index];
    const bool is_new = word.live_tiles == 0;
    if (is_new & (tile_count >= CellWorkspace::kChunkTileCount)) {
      break;
    }
    word.first_state = tile_count - std::popcount(word.live_tiles);
    word.live_tiles |= uint64_t{group.lanes} << group.first_tile;
    word_count += is_new ? 1 : 0;
    workspace.live_words[word_count - 1] = &word;
    tile_count += std::popcount(group.lanes);
    const QuadAngles* const angles = word.scan->partition->quad_angles + word.word * kWordTileCount + group.first_tile;
    prefetch_line(angles + std::countr_zero(group.lanes));
    prefetch_line(angles + std::bit_width(group.lanes) - 1);
  }
  for (const WordState* word : std::span(workspace.live_words.data(), word_count)) {
    for (size_t term = 0; term < std::min(term_count, kPrefetchedTermCount); ++term) {
      prefetch_term(*word, term);
    }
  }
  workspace.tile_count += tile_count;
  return {index, word_count};
}

// Sets the states of the tiles of some groups.
//
// As a function of a cone's angle, its bound is concave where it is positive. So the tangent at the tile's
// cone bounds the narrower cone of each quad, without a square root for each.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void start_tiles(size_t first_group, size_t end_group, const ProjectedQuery& query,
                                                     int32_t min_score, CellWorkspace& workspace) {
  constexpr int32_t kRoundingSlack = 2;
  size_t count = 0;
  for (size_t index = first_group; index < end_group; ++index) {
    const GroupCandidate group = workspace.groups[index];
    if (group.lanes == 0) {
      continue;
    }
    WordState& word = workspace.words[group.word_index];
    const Partition& partition = *word.scan->partition;
    const auto max_score = static_cast<float>(bound_cell_score(query, partition, group.range->cell));
    std::array<float, kGroupTileCount> bounds;
    std::array<float, kGroupTileCount> slopes;
    std::array<int32_t, kGroupTileCount> offsets;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const Floats scores = __builtin_convertvector(load<Ints>(&workspace.group_scores[index].max_scores, part), Floats);
      store(scores, &bounds, part);
      store(compute_square_roots(select_maximum(Floats{}, (max_score - scores) * (max_score + scores))) *
                (1 / kQuadAngleScale), &slopes, part);
      store(load_widened(&word.tile_weights[group.first_tile + part * kWidth]) * kTermWeightUnit +
                (kRoundingSlack - min_score), &offsets, part);
    }
    const size_t first_tile = word.word * kWordTileCount + group.first_tile;
    const QuadAngles* const angles = partition.quad_angles + first_tile;
    const BlockMask& mask = workspace.masks[word.batch_index];
    const LaneMask* const accepted_lanes =
        word.scan->is_masked && mask.has_lanes ? &mask.lanes[first_tile] : kFullTiles.data();
    uint8_t* const state_offsets = &word.state_offsets[group.first_tile];
    const size_t first_state = word.first_state;
    for (uint32_t tiles = group.lanes; tiles != 0; tiles &= tiles - 1, ++count) {
      const size_t tile = std::countr_zero(tiles);
      CellWorkspace::TileLosses& losses = workspace.tile_losses[count];
      LaneMask lanes = 0;
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        const Floats decreases = __builtin_convertvector(load_widened(&angles[tile][part * kWidth]), Floats) * slopes[tile];
        const Ints margins =
            __builtin_convertvector(select_maximum(Floats{}, bounds[tile] - decreases), Ints) + offsets[tile];
        const Ints max_losses = select_minimum(margins >> std::countr_zero(uint32_t{kTermWeightUnit}), Ints{} + UINT8_MAX);
        store(Bytes{}, &losses.losses, part);
        store(spread_low_bytes(max_losses), &losses.max_losses, part);
        lanes |= select_nonnegative_bytes(margins) << part * sizeof(Bytes);
      }
      workspace.tile_states[count] = {lanes & accepted_lanes[tile], static_cast<uint32_t>(index)};
      state_offsets[tile] = count - first_state;
    }
  }
}

// The lanes of a slot list in one word.
class ListedWord {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] ListedWord(PostingList list, size_t word) {
    size_t index = 0;
    for (size_t count = list.get_slot_count(); count > 1; count -= count / 2) {
      index += count / 2 & -size_t{list.get_slot(index + count / 2 - 1) < word * kWordSlotCount};
    }
    LaneMask lanes = 0;
    for (size_t previous_tile = SIZE_MAX, count = list.get_slot_count();
         index < count && list.get_slot(index) / kWordSlotCount == word; ++index) {
      const Slot slot = list.get_slot(index);
      const size_t tile = slot / kTileRowCount % kWordTileCount;
      lanes = (lanes & -uint64_t{tile == std::exchange(previous_tile, tile)}) | LaneMask{1} << slot % kTileRowCount;
      lanes_[tile] = lanes;
    }
  }

  // The list must have the tile.
  LaneMask get_lanes(size_t tile) const { return lanes_[tile]; }

 private:
  std::array<LaneMask, kWordTileCount> lanes_;
};

// Adds weight to the losses of the rows of those tiles that postings lacks. Returns the tiles without any row left.
template <typename Postings>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t add_losses(const Postings& postings, uint64_t tiles,
    Bytes weight, const WordState& word, CellWorkspace& workspace) {
  CellWorkspace::TileLosses* const tile_losses = &workspace.tile_losses[word.first_state];
  CellWorkspace::TileState* const states = &workspace.tile_states[word.first_state];
  uint64_t failed_tiles = 0;
  do {
    const size_t tile = std::countr_zero(tiles);
    const LaneMask lacking_lanes = ~postings.get_lanes(tile);
    const size_t index = word.state_offsets[tile];
    LaneMask lanes = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const Bytes losses = add_where(load<Bytes>(&tile_losses[index].losses, part), lacking_lanes, part, weight);
      store(losses, &tile_losses[index].losses, part);
      lanes |= compare_at_least(load<Bytes>(&tile_losses[index].max_losses, part), losses) << part * sizeof(Bytes);
    }
    lanes = states[index].lanes &= lanes;
    failed_tiles |= uint64_t{lanes == 0} << tile;
    tiles &= tiles - 1;
  } while (tiles != 0);
  return failed_tiles;
}

// Reads a term in the live words, and returns how many remain.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] size_t read_term(size_t term, size_t word_count, const CellQuery& query,
                                                     CellWorkspace& workspace) {
  const Bytes weight = Bytes{} + query.terms[term].weight;
  const bool has_later_term = term + kPrefetchedTermCount < query.terms.size();
  size_t count = 0;
  for (WordState* const word : std::span(workspace.live_words.data(), word_count)) {
    if (const uint64_t tiles = word->live_tiles & word->term_tiles[term]; tiles != 0) {
      if (const PostingList list = word->scan->lists[term]; list.is_tile_map()) {
        const PostingWord postings(word->term_tiles[term],
                                   list.get_body(count_bits_below(list.get_words(), word->word)).data());
        word->live_tiles ^= add_losses(postings, tiles, weight, *word, workspace);
      } else {
        word->live_tiles ^= add_losses(ListedWord(list, word->word), tiles, weight, *word, workspace);
      }
    }
    if (has_later_term) {
      prefetch_term(*word, term + kPrefetchedTermCount);
    }
    workspace.live_words[count] = word;
    count += word->live_tiles != 0 ? 1 : 0;
  }
  return count;
}

[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void list_rows(size_t word_count, const CellWorkspace& workspace,
                                                   std::vector<RowCandidates>& rows) {
  for (const WordState* word : std::span(workspace.live_words.data(), word_count)) {
    for (uint64_t tiles = word->live_tiles; tiles != 0; tiles &= tiles - 1) {
      const size_t word_tile = std::countr_zero(tiles);
      const size_t index = word->first_state + word->state_offsets[word_tile];
      const auto [lanes, group_index] = workspace.tile_states[index];
      const CellRange& range = *workspace.groups[group_index].range;
      const size_t tile = word->word * kWordTileCount + word_tile;
      const uint32_t first_slot = tile * kTileRowCount;
      RowCandidates& candidates = rows.emplace_back();
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        store(word->tile_weights[word_tile] - load<Bytes>(&workspace.tile_losses[index].losses, part),
              &candidates.weights, part);
      }
      candidates.lanes = lanes & make_bit_range(0, range.get_first_slot() + range.slot_count - first_slot);
      candidates.coordinates = word->scan->partition->locate_coordinates(range, first_slot);
      candidates.scan = word->scan;
      candidates.first_element = range.get_element(first_slot);
      candidates.cell = range.cell;
      candidates.axis_count = range.axis_count;
      candidates.tile = tile;
      const ConeScores& scores = workspace.group_scores[group_index];
      candidates.center_score = scores.center_scores[word_tile % kGroupTileCount];
      candidates.max_dense_score = scores.max_scores[word_tile % kGroupTileCount];
    }
  }
}

// Stage 3.
[[DRIFTLESS_KERNEL]] void select_rows(const ProjectedQuery& query, int32_t min_score, CellWorkspace& workspace,
                                      std::vector<RowCandidates>& rows) {
  workspace.tile_count = 0;
  for (size_t first_group = 0; first_group < workspace.group_count;) {
    auto [end_group, word_count] = list_live_words(first_group, query.query.terms.size(), workspace);
    start_tiles(std::exchange(first_group, end_group), end_group, query, min_score, workspace);
    for (size_t term = 0; term < query.query.terms.size() && word_count > 0; ++term) {
      word_count = read_term(term, word_count, query.query, workspace);
    }
    list_rows(word_count, workspace, rows);
  }
}

// Returns the first lane of each quad that has one of the lanes.
constexpr LaneMask get_first_quad_lanes(LaneMask lanes) {
  lanes |= lanes >> 1;
  return (lanes | lanes >> 2) & 0x1111'1111'1111'1111;
}

// Stage 4. It lists the quads of some tiles, and then scores them with later ones being prefetched.
[[DRIFTLESS_KERNEL]] size_t score_rows(std::span<const RowCandidates> rows, const ProjectedQuery& query,
                                       int32_t min_score, size_t max_quad_count, CellWorkspace& workspace,
                                       std::vector<SlotMatch>& matches) {
  constexpr size_t kPrefetchDistance = 32;
  size_t tile_count = 0;
  size_t count = 0;
  for (; tile_count < rows.size() && count < max_quad_count; ++tile_count) {
    // The limit may have risen since stage 3.
    const LaneMask lanes = rows[tile_count].lanes &
                           select_weights(rows[tile_count].weights.data(), min_score - rows[tile_count].max_dense_score);
    for (LaneMask quads = get_first_quad_lanes(lanes); quads != 0; quads &= quads - 1) {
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
      matches.push_back({tile.scan, element, scores[std::countr_zero(found)]});
    }
  }
  return tile_count;
}
