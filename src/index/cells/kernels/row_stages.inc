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

// Returns the first lane of each quad that has one of the lanes.
constexpr LaneMask get_first_quad_lanes(LaneMask lanes) {
  lanes |= lanes >> 1;
  return (lanes | lanes >> 2) & 0x1111'1111'1111'1111;
}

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

// Returns the live words from first_index on that fill a chunk, and starts to load what it reads first.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] std::span<WordState*> take_chunk(size_t first_index, size_t term_count,
                                                                          CellWorkspace& workspace) {
  constexpr size_t kLineTileCount = sizeof(CacheLine) / sizeof(QuadAngles);
  size_t index = first_index;
  size_t tile_count = 0;
  for (; index < workspace.live_word_count && tile_count < CellWorkspace::kChunkTileCount; ++index) {
    WordState& word = *workspace.live_words[index];
    word.budgets = &workspace.budgets[tile_count];
    tile_count += std::popcount(word.live_tiles);
    const QuadAngles* const angles = word.scan->partition->quad_angles + word.word * kWordTileCount;
    for (uint64_t tiles = get_first_quad_lanes(word.live_tiles); tiles != 0; tiles &= tiles - 1) {
      static_assert(kLineTileCount == kQuadRowCount);
      prefetch_line(angles + std::countr_zero(tiles));
    }
    for (size_t term = 0; term < std::min(term_count, kPrefetchedTermCount); ++term) {
      prefetch_term(word, term);
    }
  }
  workspace.tile_count += tile_count;
  return {&workspace.live_words[first_index], index - first_index};
}

[[DRIFTLESS_KERNEL]] void prepare_rows(const ProjectedQuery& query, CellWorkspace& workspace) {
  size_t count = 0;
  size_t word_index = SIZE_MAX;
  uint64_t tiles = 0;
  for (size_t index = 0; index < workspace.group_count; ++index) {
    const GroupCandidate& group = workspace.groups[index];
    if (group.lanes == 0) {
      continue;
    }
    const bool is_new = group.word_index != std::exchange(word_index, group.word_index);
    WordState& word = workspace.words[word_index];
    word.live_tiles = tiles = (tiles & (uint64_t{is_new} - 1)) | uint64_t{group.lanes} << group.first_tile;
    word.end_group = index + 1;
    count += is_new ? 1 : 0;
    workspace.live_words[count - 1] = &word;
  }
  workspace.live_word_count = count;
  workspace.tile_count = 0;
  workspace.first_chunk = take_chunk(0, query.query.terms.size(), workspace);
}

// Sets the budgets of the tiles of some groups.
//
// As a function of a cone's angle, its bound is concave where it is positive. So the tangent at the tile's
// cone bounds the narrower cone of each quad, without a square root for each.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void start_tiles(size_t first_group, size_t end_group, const ProjectedQuery& query,
                                                     int32_t min_score, CellWorkspace& workspace) {
  constexpr int32_t kRoundingSlack = 2;
  constexpr float kScoreWeight = 1.0F / kTermWeightUnit;
  size_t count = 0;
  for (size_t index = first_group; index < end_group; ++index) {
    const GroupCandidate group = workspace.groups[index];
    if (group.lanes == 0) {
      continue;
    }
    WordState& word = workspace.words[group.word_index];
    const Partition& partition = *word.scan->partition;
    const auto max_score = static_cast<float>(bound_cell_score(query, word.max_norm, group.cell));
    // In units of weight, like the budgets.
    std::array<float, kGroupTileCount> max_budgets;
    std::array<float, kGroupTileCount> min_budgets;
    std::array<float, kGroupTileCount> slopes;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const Ints scores = load<Ints>(&workspace.group_scores[index].max_scores, part);
      const Ints offsets = load_widened(&word.tile_weights[group.first_tile + part * kWidth]) * kTermWeightUnit +
                           (kTermWeightUnit + kRoundingSlack - min_score);
      store(__builtin_convertvector(scores + offsets, Floats) * kScoreWeight, &max_budgets, part);
      store(__builtin_convertvector(select_maximum(offsets, Ints{}), Floats) * kScoreWeight, &min_budgets, part);
      const Floats bounds = __builtin_convertvector(scores, Floats);
      store(compute_square_roots(select_maximum(Floats{}, (max_score - bounds) * (max_score + bounds))) *
                (-kScoreWeight / kQuadAngleScale), &slopes, part);
    }
    const size_t first_tile = word.word * kWordTileCount + group.first_tile;
    const QuadAngles* const angles = partition.quad_angles + first_tile;
    const BlockMask& mask = workspace.masks[word.batch_index];
    const bool has_lanes = word.scan->is_masked && mask.has_lanes;
    uint8_t* const state_offsets = &word.state_offsets[group.first_tile];
    const size_t first_state = word.budgets - workspace.budgets.data();
    uint64_t failed_tiles = 0;
    for (uint32_t tiles = group.lanes; tiles != 0; tiles &= tiles - 1, ++count) {
      const size_t tile = std::countr_zero(tiles);
      std::array<Bytes, kPartCount> budgets;
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        const Floats quad_budgets = select_maximum(
            multiply_add(__builtin_convertvector(load_widened(&angles[tile][part * kWidth]), Floats),
                         broadcast(slopes[tile]), broadcast(max_budgets[tile])),
            broadcast(min_budgets[tile]));
        budgets[part] = spread_low_bytes(select_minimum(__builtin_convertvector(quad_budgets, Ints), Ints{} + UINT8_MAX));
      }
      if (has_lanes) {
        Bytes any_budgets{};
#pragma GCC unroll 4
        for (size_t part = 0; part < kPartCount; ++part) {
          any_budgets |= budgets[part] = select_where(mask.lanes[first_tile + tile], part, budgets[part]);
        }
        failed_tiles |= uint64_t{is_zero(any_budgets)} << tile;
      }
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        store(budgets[part], &workspace.budgets[count], part);
        store(budgets[part], &workspace.initial_budgets[count], part);
      }
      workspace.tile_groups[count] = index;
      state_offsets[tile] = count - first_state;
    }
    word.live_tiles ^= failed_tiles << group.first_tile;
  }
}

// The lanes of a slot list in one word.
class ListedWord {
 public:
  [[DRIFTLESS_KERNEL, gnu::always_inline]] ListedWord(PostingList list, size_t word) {
    size_t index = list.find_slot_index(word * kWordSlotCount);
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

// Subtracts weight from the budgets of the rows of those tiles that postings lacks. Returns the tiles without any
// budget left.
template <typename Postings>
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint64_t reduce_budgets(const Postings& postings, uint64_t tiles,
    Bytes weight, const WordState& word) {
  CellWorkspace::TileBudgets* const word_budgets = word.budgets;
  uint64_t failed_tiles = 0;
  do {
    const size_t tile = std::countr_zero(tiles);
    const LaneMask lacking_lanes = ~postings.get_lanes(tile);
    CellWorkspace::TileBudgets& tile_budgets = word_budgets[word.state_offsets[tile]];
    Bytes any_budgets{};
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const Bytes budgets = subtract_saturating(load<Bytes>(&tile_budgets, part), select_where(lacking_lanes, part, weight));
      store(budgets, &tile_budgets, part);
      any_budgets |= budgets;
    }
    failed_tiles |= uint64_t{is_zero(any_budgets)} << tile;
    tiles &= tiles - 1;
  } while (tiles != 0);
  return failed_tiles;
}

// Reads a term in the live words, and returns those that remain.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] std::span<WordState*> read_term(size_t term, std::span<WordState*> words, const CellQuery& query,
                                                     bool keeps_tiles) {
  const Bytes weight = Bytes{} + query.terms[term].weight;
  const bool has_later_term = term + kPrefetchedTermCount < query.terms.size();
  size_t count = 0;
  for (WordState* const word : words) {
    if (const uint64_t tiles = word->live_tiles & word->term_tiles[term]; tiles != 0) {
      uint64_t failed_tiles = 0;
      if (const PostingList list = word->scan->lists[term]; list.is_tile_map()) {
        const PostingWord postings(word->term_tiles[term],
                                   list.get_body(count_bits_below(list.get_words(), word->word)).data());
        failed_tiles = reduce_budgets(postings, tiles, weight, *word);
      } else {
        failed_tiles = reduce_budgets(ListedWord(list, word->word), tiles, weight, *word);
      }
      word->live_tiles ^= keeps_tiles ? 0 : failed_tiles;
    }
    if (has_later_term) {
      prefetch_term(*word, term + kPrefetchedTermCount);
    }
    words[count] = word;
    count += word->live_tiles != 0 ? 1 : 0;
  }
  return words.first(count);
}

[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void list_rows(std::span<WordState*> words, const CellWorkspace& workspace,
                                                   std::vector<RowCandidates>& rows) {
  for (const WordState* word : words) {
    for (uint64_t tiles = word->live_tiles; tiles != 0; tiles &= tiles - 1) {
      const size_t word_tile = std::countr_zero(tiles);
      const size_t index = word->budgets - workspace.budgets.data() + word->state_offsets[word_tile];
      const size_t group_index = workspace.tile_groups[index];
      const CellRange& range = word->scan->partition->ranges[workspace.groups[group_index].range_index];
      const size_t tile = word->word * kWordTileCount + word_tile;
      const uint32_t first_slot = tile * kTileRowCount;
      RowCandidates& candidates = rows.emplace_back();
      LaneMask lanes = 0;
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        const auto budgets = load<Bytes>(&workspace.budgets[index], part);
        const auto initial_budgets = load<Bytes>(&workspace.initial_budgets[index], part);
        store(word->tile_weights[word_tile] - (initial_budgets - budgets), &candidates.weights, part);
        // A budget of 255 may stand for more, so its row stays even if it lacks that much.
        lanes |= compare_at_least(budgets | Bytes(initial_budgets == UINT8_MAX), Bytes{} + 1) << part * sizeof(Bytes);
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
  const std::span<const QueryTerm> terms = query.query.terms;
  // Only then can the last term use up a budget of 255. See list_rows().
  const bool has_max_weight = std::transform_reduce(terms.begin(), terms.end(), 0U, std::plus(),
                                                    std::mem_fn(&QueryTerm::weight)) == UINT8_MAX;
  size_t first_group = 0;
  for (std::span<WordState*> next_words = workspace.first_chunk; !next_words.empty();) {
    std::span<WordState*> words = next_words;
    const size_t end_group = words.back()->end_group;
    start_tiles(std::exchange(first_group, end_group), end_group, query, min_score, workspace);
    next_words = take_chunk(std::to_address(words.end()) - workspace.live_words.data(), terms.size(), workspace);
    for (size_t term = 0; term < terms.size() && !words.empty(); ++term) {
      words = read_term(term, words, query.query, has_max_weight && term + 1 == terms.size());
    }
    list_rows(words, workspace, rows);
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
      prefetch_address(quad.coordinates);
      prefetch_address(quad.coordinates + kQuadRowCount * rows[quad.tile_index].axis_count - 1);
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
      prefetch_address(&tile.scan->partition->entries[element]);
      matches.push_back({tile.scan, element, scores[std::countr_zero(found)]});
    }
  }
  return tile_count;
}
