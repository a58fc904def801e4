#include "index/cells/scan/direct_scan.h"

#include "index/multiversioned.h"
#include "index/prefetch.h"

namespace driftless {
namespace {

constexpr WorkCost kPartitionCost{30};
constexpr WorkCost kListedRowCost{2};
constexpr WorkCost kLocatedRowCost{30};
constexpr WorkCost kTermTestCost{30};
constexpr WorkCost kOfferCost{20};

// Selections of levels and chunks of rows grow, because the limit tightens most in the first ones.
constexpr size_t kMinSelectedRowCount = 128;
constexpr size_t kSelectionGrowthFactor = 8;
constexpr size_t kMaxLoadedRowCount = 512;
constexpr size_t kMinChunkRowCount = 32;
constexpr size_t kMaxChunkRowCount = 512;

[[gnu::always_inline]] inline int32_t multiply_coordinates(const int8_t* values, const CellRange& range,
                                                           const ProjectedQuery& query) {
  const int8_t* const factors = query.coordinates[range.cell].data();
  int32_t sum = 0;
  for (size_t first_axis = 0; first_axis < range.axis_count; first_axis += kShortAxisCount) {
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
    for (size_t axis = 0; axis < kShortAxisCount; ++axis) {
      sum += values[first_axis + axis] * factors[first_axis + axis];
    }
  }
  return sum;
}

}  // namespace

void DirectScan::add_runs(uint32_t layout_index, std::span<const RowRun> runs,
                          std::vector<const Partition*> partitions, WorkCost& cost) {
  cost += kPartitionCost * partitions.size();
  const RowLevels& source =
      sources_.emplace_back(get_cell_layout(search_.layouts[layout_index].view->layout), layout_index, runs,
                            std::move(partitions), query_, word_weights_, kernels_, get_min_score());
  source.count_levels(level_counts_);
  cost += kListedRowCost * source.get_row_count();
}

bool DirectScan::select_next_levels() {
  const size_t min_level = get_score_level(get_min_score());
  if (first_level_ <= min_level) {
    return false;
  }
  // A given limit hardly tightens, and each selection looks up the posting lists again.
  const size_t max_count =
      search_.has_max_distance()
          ? SIZE_MAX
          : std::max(kMinSelectedRowCount, kSelectionGrowthFactor * total_selected_count_);
  end_level_ = first_level_;
  for (size_t count = 0; first_level_ > min_level && count < max_count;) {
    count += level_counts_[--first_level_];
  }
  remaining_source_count_ = sources_.size();
  return true;
}

void DirectScan::select_next_source(WorkCost& cost) {
  const RowLevels& source = sources_[sources_.size() - remaining_source_count_--];
  if (const size_t min_level = std::max<size_t>(first_level_, get_score_level(get_min_score()));
      min_level < end_level_) {
    total_selected_count_ +=
        weigher_.assign_rows(get_cell_layout(search_.layouts[source.get_layout_index()].view->layout), source,
                             min_level, end_level_ - 1, cost);
  }
}

[[DRIFTLESS_MULTIVERSIONED]] void DirectScan::locate_rows(size_t source_index,
                                                          std::span<const WeighedRow> rows,
                                                          int32_t min_score) {
  const RowLevels& source = sources_[source_index];
  const uint32_t layout_index = source.get_layout_index();
  const CellLayout& layout = get_cell_layout(search_.layouts[layout_index].view->layout);
  const uint8_t min_level = get_score_level(min_score);
  const uint32_t* const word_partitions = layout.word_partitions.data();
  candidates_.resize(rows.size());
  coordinates_.resize(rows.size());
  Candidate* candidate = candidates_.data();
  RowCoordinates* coordinates = coordinates_.data();
  for (const auto [row_index, terms, weight] : rows) {
    const uint32_t layout_slot = source.get_slot(row_index);
    const uint32_t partition_index = word_partitions[layout_slot / kWordSlotCount];
    const Partition* const partition = source.find_partition(partition_index);
    if (partition == nullptr || source.get_level(row_index) < min_level) {
      continue;
    }
    const auto slot = static_cast<Slot>(layout_slot - partition->first_tile * kTileRowCount);
    // Only a damaged slot number has no range, and the scrub finds that.
    if (const CellRange* const range = partition->find_range(slot)) {
      const int8_t* const values = partition->locate_coordinates(*range, slot);
      prefetch_line(values);
      *coordinates++ = {values, range};
      *candidate++ = {partition,
                      kTermWeightUnit * weight,
                      row_index,
                      static_cast<uint16_t>(source_index),
                      static_cast<uint16_t>(layout_index),
                      static_cast<uint16_t>(partition_index),
                      slot,
                      terms};
    }
  }
  candidates_.resize(candidate - candidates_.data());
  coordinates_.resize(candidates_.size());
}

[[DRIFTLESS_MULTIVERSIONED]] size_t DirectScan::load_candidates(WorkCost& cost) {
  const int32_t min_score = get_min_score();
  const std::span<const WeighedRow> rows = weigher_.take_rows(kMaxLoadedRowCount, min_score, cost);
  cost += kLocatedRowCost * rows.size();
  locate_rows(sources_.size() - remaining_source_count_ - 1, rows, min_score);
  ranking_.resize(candidates_.size());
  size_t count = 0;
  for (uint32_t index = 0; index < candidates_.size(); ++index) {
    const int32_t score = candidates_[index].max_score +=
        multiply_coordinates(coordinates_[index].values, *coordinates_[index].range, query_);
    ranking_[count] = {score, index};
    count += score >= min_score ? 1 : 0;
  }
  ranking_.resize(count);
  sort_by_estimate(ranking_);
  next_candidate_ = 0;
  return candidates_.size();
}

// Each loop starts the cache misses of the next one.
[[DRIFTLESS_MULTIVERSIONED]] size_t DirectScan::test_term(size_t term, int32_t min_score) {
  const auto [key, weight] = query_.query.terms[term];
  const int32_t term_score = kTermWeightUnit * weight;
  size_t kept_count = 0;
  size_t list_count = 0;
  for (const Candidate candidate : chunk_) {
    const size_t is_kept = candidate.max_score >= min_score ? 1 : 0;
    const WordMask words =
        word_weights_.get_term_words(term, candidate.layout_index, candidate.partition_index);
    chunk_[kept_count] = candidate;
    tests_[list_count].candidate = &chunk_[kept_count];
    kept_count += is_kept;
    list_count += is_kept & words >> candidate.slot / kWordSlotCount & candidate.terms >> term;
  }
  chunk_.resize(kept_count);
  const std::span tests(tests_.data(), list_count);
  for (const TermTest& test : tests) {
    const Candidate& row = *test.candidate;
    word_weights_.prefetch_list_location(term, key, row.layout_index, row.partition_index, *row.partition);
  }
  for (TermTest& test : tests) {
    const Candidate& row = *test.candidate;
    test.list = word_weights_.find_list(term, key, row.layout_index, row.partition_index, *row.partition);
    test.list.prefetch_header();
  }
  // The forms are unpredictable, so each has a loop of its own.
  size_t map_count = 0;
  for (TermTest& test : tests) {
    const TermTest current = test;
    test = tests[map_count];
    tests[map_count] = current;
    map_count += current.list.is_tile_map() ? 1 : 0;
  }
  size_t body_count = 0;
  for (const TermTest test : tests.first(map_count)) {
    const uint32_t has_tile = test.list.has_tile(test.candidate->slot / kTileRowCount) ? 1 : 0;
    test.candidate->max_score -= term_score & static_cast<int32_t>(has_tile - 1);
    tests[body_count] = test;
    body_count += has_tile;
  }
  for (const TermTest& test : tests.first(body_count)) {
    test.list.prefetch_lanes(test.candidate->slot / kTileRowCount);
  }
  for (const TermTest& test : tests.subspan(map_count)) {
    test.candidate->max_score -= term_score & (int32_t{test.list.contains(test.candidate->slot)} - 1);
  }
  for (const TermTest& test : tests.first(body_count)) {
    const Slot slot = test.candidate->slot;
    test.candidate->max_score -=
        term_score & ((test.list.get_lanes(slot / kTileRowCount) >> slot % kTileRowCount & 1) - 1);
  }
  return list_count;
}

void DirectScan::score_next_chunk(WorkCost& cost) {
  const int32_t min_score = get_min_score();
  const size_t row_count = std::clamp<size_t>(total_scored_count_, kMinChunkRowCount, kMaxChunkRowCount);
  for (; next_candidate_ < ranking_.size() && chunk_.size() < row_count; ++next_candidate_) {
    if (ranking_[next_candidate_].estimate >= min_score) {
      chunk_.push_back(candidates_[ranking_[next_candidate_].index]);
    }
  }
  total_scored_count_ += chunk_.size();
  tests_.resize(chunk_.size());
  for (size_t term = 0; term < query_.query.terms.size(); ++term) {
    cost += kTermTestCost * test_term(term, min_score);
  }
  std::erase_if(chunk_, [&](const Candidate& candidate) { return candidate.max_score < min_score; });
  std::ranges::make_heap(chunk_, {}, &Candidate::max_score);
}

void DirectScan::offer_best_rows(WorkCost& cost) {
  absl::InlinedVector<SearchRow, RowFilter::kMaxPrefetchedRowCount> rows;
  absl::InlinedVector<int32_t, RowFilter::kMaxPrefetchedRowCount> scores;
  while (!chunk_.empty() && rows.size() < RowFilter::kMaxPrefetchedRowCount) {
    const Candidate best = chunk_.front();
    if (best.max_score < get_min_score()) {
      chunk_.clear();
      break;
    }
    std::ranges::pop_heap(chunk_, {}, &Candidate::max_score);
    chunk_.pop_back();
    cost += kOfferCost;
    if (const std::optional<SearchRow> row = search_.layouts[best.layout_index].find_row(
            sources_[best.source_index].get_entry(best.row_index))) {
      rows.push_back(*row);
      scores.push_back(best.max_score);
    }
  }
  search_.filter->prefetch_rows(rows);
  search_.prefetch_ids(rows);
  for (size_t index = 0; index < rows.size() && scores[index] >= get_min_score(); ++index) {
    const SegmentView& view = *search_.segments[rows[index].segment];
    if (is_row_visible(view, rows[index].row) && plan_.accepts_row(rows[index], cost)) {
      search_.collector.offer_row(kZeroScoreDistance - scores[index], view, rows[index].row, cost);
    }
  }
}

bool DirectScan::run_step(WorkCost& cost, WorkCost max_cost, ScanStatistics& statistics) {
  while (cost < max_cost && !plan_.needs_step()) {
    if (!chunk_.empty()) {
      offer_best_rows(cost);
    } else if (next_candidate_ < ranking_.size()) {
      score_next_chunk(cost);
      statistics.candidate_count += chunk_.size();
    } else if (weigher_.has_rows()) {
      statistics.stage_pair_counts.back() += load_candidates(cost);
    } else if (remaining_source_count_ > 0) {
      select_next_source(cost);
    } else if (!select_next_levels()) {
      return true;
    }
  }
  return false;
}

}  // namespace driftless
