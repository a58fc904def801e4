#include "index/cells/scan/direct_scan.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

constexpr WorkCost kLocatedRowCost{30};
constexpr WorkCost kTermTestCost{30};
constexpr WorkCost kOfferCost{20};

// Chunks of rows double in size, because the limit tightens most in the first ones.
constexpr size_t kMinChunkRowCount = 32;
constexpr size_t kMaxChunkRowCount = 512;

// Where a row's coordinates are.
struct RowCoordinates {
  const int8_t* values;
  const CellRange* range;
};

[[gnu::always_inline]] inline int32_t multiply_coordinates(RowCoordinates row, const ProjectedQuery& query) {
  const int8_t* const factors = query.coordinates[row.range->cell].data();
  int32_t sum = 0;
  for (size_t first_axis = 0; first_axis < row.range->axis_count; first_axis += kShortAxisCount) {
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
    for (size_t axis = 0; axis < kShortAxisCount; ++axis) {
      sum += row.values[first_axis + axis] * factors[first_axis + axis];
    }
  }
  return sum;
}

}  // namespace

[[DRIFTLESS_MULTIVERSIONED]] void DirectScan::add_runs(uint32_t layout_index, std::span<const RowRun> runs,
                                                       std::span<const Partition* const> partitions,
                                                       WorkCost& cost) {
  const CellLayout& layout = get_cell_layout(search_.layouts[layout_index].view->layout);
  const size_t first_index = candidates_.size();
  const int32_t min_score = get_min_score();
  std::vector<RowCoordinates> coordinates;
  coordinates.reserve(count_run_rows(runs));
  candidates_.reserve(coordinates.capacity());
  cost += kLocatedRowCost * coordinates.capacity();
  layout.visit_slots(runs, [&](LayoutEntry row, uint32_t layout_slot) {
    const uint32_t partition_index = layout.word_partitions[layout_slot / kWordSlotCount];
    const Partition* const partition = partitions[partition_index];
    const auto slot = static_cast<Slot>(layout_slot - layout.first_tiles[partition_index] * kTileRowCount);
    // Only a damaged slot number has no range, and the scrub finds that.
    const CellRange* const range = partition == nullptr ? nullptr : partition->find_range(slot);
    if (range == nullptr) {
      return;
    }
    const int32_t term_score =
        kTermWeightUnit * word_weights_.get_weights(layout_index, partition_index)[slot / kWordSlotCount];
    if (bound_cell_score(query_, *partition, range->cell) + term_score >= min_score) {
      coordinates.push_back({partition->locate_coordinates(*range, slot), range});
      __builtin_prefetch(coordinates.back().values, 0, 2);
      candidates_.push_back(
          {partition, row, term_score, layout_index, static_cast<uint16_t>(partition_index), slot});
    }
  });
  ranking_.resize(candidates_.size());
  for (size_t index = 0; index < coordinates.size(); ++index) {
    const int32_t score = candidates_[first_index + index].max_score +=
        multiply_coordinates(coordinates[index], query_);
    ranking_[first_index + index] = {score, static_cast<uint32_t>(first_index + index)};
  }
}

[[DRIFTLESS_MULTIVERSIONED]] size_t DirectScan::test_term(size_t term, int32_t min_score) {
  constexpr size_t kPrefetchDistance = 16;
  const auto [key, weight] = query_.query.terms[term];
  size_t kept_count = 0;
  size_t count = 0;
  for (const Candidate candidate : chunk_) {
    const size_t is_kept = candidate.max_score >= min_score ? 1 : 0;
    const WordMask words =
        word_weights_.get_term_words(term, candidate.layout_index, candidate.partition_index);
    chunk_[kept_count] = candidate;
    tests_[count].candidate = &chunk_[kept_count];
    kept_count += is_kept;
    count += is_kept & words >> candidate.slot / kWordSlotCount;
  }
  chunk_.resize(kept_count);
  for (size_t index = 0; index < count + 2 * kPrefetchDistance; ++index) {
    if (index < count) {
      tests_[index].candidate->partition->postings.prefetch_entry(key);
    }
    if (index >= kPrefetchDistance && index - kPrefetchDistance < count) {
      TermTest& test = tests_[index - kPrefetchDistance];
      test.list = test.candidate->partition->postings.find_list(key);
      prefetch_bytes(test.list.bytes, test.list.bytes == nullptr ? 0 : 2 * sizeof(CacheLine));
    }
    if (index >= 2 * kPrefetchDistance) {
      const TermTest& test = tests_[index - 2 * kPrefetchDistance];
      test.candidate->max_score -= test.list.contains(test.candidate->slot) ? 0 : kTermWeightUnit * weight;
    }
  }
  return count;
}

void DirectScan::score_next_chunk(WorkCost& cost) {
  const int32_t min_score = get_min_score();
  const size_t row_count = std::clamp<size_t>(next_candidate_, kMinChunkRowCount, kMaxChunkRowCount);
  for (; next_candidate_ < ranking_.size() && chunk_.size() < row_count; ++next_candidate_) {
    if (ranking_[next_candidate_].estimate >= min_score) {
      chunk_.push_back(candidates_[ranking_[next_candidate_].index]);
    }
  }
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
    if (const std::optional<SearchRow> row = search_.layouts[best.layout_index].find_row(best.entry)) {
      rows.push_back(*row);
      scores.push_back(best.max_score);
    }
  }
  search_.filter->prefetch_rows(rows);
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
      continue;
    }
    if (next_candidate_ == candidates_.size()) {
      return true;
    }
    if (next_candidate_ == 0) {
      statistics.stage_pair_counts.back() += candidates_.size();
      sort_by_estimate(ranking_);
    }
    score_next_chunk(cost);
    statistics.candidate_count += chunk_.size();
  }
  return false;
}

}  // namespace driftless
