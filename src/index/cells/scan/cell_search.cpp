#include "index/cells/scan/cell_search.h"

#include <numeric>

#include "index/cells/cell_column.h"
#include "index/scan/scan_workspace.h"

namespace driftless {
namespace {

constexpr WorkCost kAxisCost{2};
constexpr WorkCost kWordCost{30};
constexpr WorkCost kGroupCost{30};
constexpr WorkCost kTileCost{25};
constexpr WorkCost kQuadCost{12};
constexpr WorkCost kRowCost{10};
constexpr WorkCost kDecodingCost{250};
constexpr WorkCost kTermLookupCost{20};

// Rows are scored in portions of about this many matches for each needed one. A portion is offered from its
// best match on, so few are tested before the limit rules out the rest.
constexpr double kMatchesPerNeededMatch = 4;
constexpr size_t kMinScoredQuadCount = 16;
// A search of fewer rows is not seeded.
constexpr size_t kMinSeededRowCount = 4096;
// Seeding bounds the tiles of some words, reads the terms of the best tiles, and scores rows of the best of
// those. Each count also grows with k. journal/word-cones.md compares other sizes.
constexpr size_t kSeedWordCount = 8;
constexpr size_t kSeedTileCount = 20;
constexpr size_t kScoredSeedTileCount = 6;
constexpr size_t kFirstBatchWordCount = 16;
// A given limit tightens less than that from the seeds.
constexpr size_t kUnseededFirstBatchWordCount = 48;
// Without a given limit, the work that remains is known only after this many batches.
constexpr size_t kTighteningBatchCount = 2;
constexpr size_t kReservedCandidateCount = 128;

int32_t multiply_coordinates(const CellCoordinates& coordinates, const ProjectedQuery& query, size_t cell) {
  return std::inner_product(coordinates.begin(), coordinates.end(), query.coordinates[cell].begin(), 0);
}

WorkCost estimate_batch_cost(const CellWorkspace& workspace) {
  return kWordCost * workspace.weighed_tile_count / kWordTileCount +
         kGroupCost * workspace.bounded_group_count + kTileCost * workspace.tile_count;
}

}  // namespace

struct CellSearch::Step {
  bool is_exhausted() const { return cost >= max_cost; }

  WorkCost& cost;
  WorkCost max_cost;
  CellWorkspace& workspace;
  ScanStatistics& statistics;
};

CellSearch::CellSearch(IndexQuery index_query, const SearchScope& scope)
    : Search(std::move(index_query), scope),
      axes_(*scope.snapshots.front()->get_scorer()->find_cell_axes()) {}

void CellSearch::run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) {
  Step step{cost, max_cost, workspace.cells, workspace.statistics};
  while (!step.is_exhausted() && needs_step()) {
    if (phase_ == Phase::kPlanning) {
      phase_ = plan_search(step);
    } else if (needs_filter_step()) {
      phase_ = advance_filter_plan(step);
    } else if (phase_ == Phase::kRanking) {
      phase_ = start_scan(step);
    } else if (phase_ == Phase::kScoringRuns) {
      phase_ = score_runs(step);
    } else if (phase_ == Phase::kDecoding) {
      phase_ = score_unflushed_rows(step);
    } else if (!drain_candidates(step)) {
      phase_ = phase_ == Phase::kSeeding ? start_batches(step) : scan_next_batch(step);
    }
  }
}

CellSearch::Phase CellSearch::plan_search(Step& step) {
  Result<CellQuery> decoded = decode_cell_query(query.vector);
  if (const Status status = decoded ? check_query_code(decoded->code) : tl::unexpected(decoded.error());
      !status) {
    error = status.error();
    return Phase::kFinished;
  }
  prepare_filter(step.cost);
  if (error) {
    return Phase::kFinished;
  }
  projected_ = std::make_unique_for_overwrite<ProjectedQuery>();
  projected_->query = std::move(*decoded);
  std::ranges::sort(projected_->query.terms, std::greater(), &QueryTerm::weight);
  step.workspace.kernels.project_query(axes_, *projected_);
  step.cost += kAxisCost * kAxisGroupSize * axes_.nonzero_groups.size();
  word_weights_.emplace(layouts, projected_->query, step.workspace.kernels);
  candidates_.reserve(kReservedCandidateCount);
  unflushed_scan_.emplace(*this, axes_, *projected_);
  if (filter) {
    filter_plan_.emplace(*this, step.workspace.kernels);
  }
  return Phase::kRanking;
}

// The candidates were selected with less of the filter, so the scan starts again. Its limit stays.
CellSearch::Phase CellSearch::advance_filter_plan(Step& step) {
  filter_plan_->run_step(step.cost, step.max_cost);
  if (phase_ != Phase::kSeeding && phase_ != Phase::kScanning && phase_ != Phase::kScoringRuns) {
    return phase_;
  }
  collector.clear_rows();
  direct_scan_.reset();
  seed_lanes_.clear();
  candidates_.clear();
  matches_.clear();
  next_candidate_ = sorted_match_count_ = next_duplicate_ = 0;
  return Phase::kRanking;
}

Status CellSearch::check_partition_is_vacated(size_t layout_index, const Partition& partition) const {
  if (partition.is_vacated) {
    return {};
  }
  const CellLayout& layout = get_cell_layout(layouts[layout_index].view->layout);
  std::vector<const SegmentView*> views(layout.ranges.size());
  for (size_t segment = 0; segment < views.size(); ++segment) {
    const std::optional<SearchRow> row = layouts[layout_index].find_row({segment, 0});
    views[segment] = row ? segments[row->segment] : nullptr;
  }
  if (layout.has_visible_rows(partition, views)) {
    return make_error(ErrorCode::kUnavailable, "a partition of the index is damaged, and awaits its repair");
  }
  return {};
}

Status CellSearch::add_layout(uint32_t index, Step& step) {
  const CellLayout& layout = get_cell_layout(layouts[index].view->layout);
  const std::vector<RowRun>* const runs = filter_plan_ ? filter_plan_->find_direct_runs(index) : nullptr;
  if (runs != nullptr && runs->empty()) {
    return {};
  }
  const bool has_damage = layout.has_damaged_partition;
  const bool is_restricted = filter_plan_ && filter_plan_->excludes_partitions(index);
  if (runs == nullptr && !has_damage && !is_restricted) {
    order_->add_ranges(layout, index, layout.range_summaries);
    return {};
  }
  std::vector<const Partition*> direct_partitions(runs != nullptr ? layout.partitions.size() : 0);
  for (size_t next_index = 0; const Partition& partition : layout.partitions) {
    const size_t partition_index = next_index++;
    if (is_restricted && !filter_plan_->may_have_rows(index, partition_index)) {
      continue;
    }
    if (has_damage && partition.is_damaged) [[unlikely]] {
      DRIFTLESS_RETURN_IF_ERROR(check_partition_is_vacated(index, partition));
    } else if (runs != nullptr) {
      direct_partitions[partition_index] = &partition;
    } else {
      order_->add_ranges(layout, index, layout.get_range_summaries(partition_index));
    }
  }
  if (runs != nullptr) {
    if (!direct_scan_) {
      direct_scan_.emplace(*this, *projected_, *word_weights_, step.workspace.kernels, *filter_plan_);
    }
    direct_scan_->add_runs(index, *runs, std::move(direct_partitions), step.cost);
  }
  return {};
}

CellSearch::Phase CellSearch::start_scan(Step& step) {
  if (filter_plan_) {
    filter_plan_->select_runs(step.cost);
  }
  order_.emplace(*projected_, *word_weights_, step.workspace.kernels, filter_plan_.has_value());
  for (uint32_t index = 0; index < layouts.size(); ++index) {
    if (const Status status = add_layout(index, step); !status) {
      error = status.error();
      return Phase::kFinished;
    }
    step.statistics.covered_pair_count += layouts[index].view->layout->row_count;
  }
  const double searched_share = filter_plan_ ? filter_plan_->get_accepted_share() : 1;
  if (static_cast<double>(row_count) * searched_share < kMinSeededRowCount || !order_->has_ranges() ||
      has_max_distance()) {
    return start_batches(step);
  }
  select_seed_rows(step);
  return Phase::kSeeding;
}

void CellSearch::prepare_scans(std::span<PartitionScan> scans, WorkCost& cost) const {
  order_->find_posting_lists(scans);
  cost += kTermLookupCost * scans.size() * projected_->query.terms.size();
}

void CellSearch::select_seed_rows(Step& step) {
  const size_t hit_count = query.get_likely_hit_count();
  const int32_t min_score = get_min_score();
  CellWorkspace& workspace = step.workspace;
  batch_ = order_->create_seed_scans(kSeedWordCount + hit_count / 2, min_score, step.cost);
  prepare_scans(batch_, step.cost);
  if (filter_plan_) {
    filter_plan_->restrict_partitions(batch_, /*is_seeding=*/true, workspace, step.cost);
  }
  workspace.kernels.select_tiles(batch_, *projected_, min_score, workspace);
  workspace.kernels.retain_best_tiles(kSeedTileCount + 3 * hit_count / 2, workspace);
  workspace.kernels.prepare_rows(*projected_, workspace);
  workspace.kernels.select_rows(*projected_, min_score, workspace, candidates_);
  workspace.kernels.retain_best_rows(kScoredSeedTileCount + hit_count, candidates_);
  step.cost += estimate_batch_cost(workspace);
  seed_lanes_.reserve(candidates_.size());
  for (const RowCandidates& tile : candidates_) {
    seed_lanes_.emplace(tile.coordinates, tile.lanes);
  }
}

CellSearch::Phase CellSearch::start_batches(Step& step) {
  order_->rank_partitions(get_min_score(), step.cost);
  batch_word_count_ = has_max_distance() ? kUnseededFirstBatchWordCount : kFirstBatchWordCount;
  scanned_batch_count_ = 0;
  order_->take_batch(batch_word_count_, get_min_score(), next_batch_);
  prepare_scans(next_batch_, step.cost);
  return Phase::kScanning;
}

// Batches grow, because the limit tightens most in the first partitions. The next one is loaded meanwhile.
CellSearch::Phase CellSearch::scan_next_batch(Step& step) {
  if (next_batch_.empty()) {
    return direct_scan_ ? Phase::kScoringRuns : Phase::kDecoding;
  }
  const int32_t min_score = get_min_score();
  if (scanned_batch_count_++ == (has_max_distance() ? 0 : kTighteningBatchCount) && filter_plan_ &&
      filter_plan_->may_select_slots()) {
    filter_plan_->select_slots(order_->list_words(min_score), step.cost);
  }
  batch_.swap(next_batch_);
  batch_word_count_ = std::min(3 * batch_word_count_, CellWorkspace::kMaxWordCount);
  order_->take_batch(batch_word_count_, min_score, next_batch_);
  CellWorkspace& workspace = step.workspace;
  order_->retain_words(batch_, min_score);
  if (filter_plan_) {
    filter_plan_->restrict_partitions(batch_, /*is_seeding=*/false, workspace, step.cost);
  }
  workspace.kernels.select_tiles(batch_, *projected_, min_score, workspace);
  if (filter_plan_) {
    filter_plan_->restrict_tiles(workspace, step.cost);
  }
  workspace.kernels.prepare_rows(*projected_, workspace);
  prepare_scans(next_batch_, step.cost);
  candidates_.clear();
  next_candidate_ = 0;
  workspace.kernels.select_rows(*projected_, min_score, workspace, candidates_);
  for (RowCandidates& tile : candidates_) {
    if (const auto seed = seed_lanes_.find(tile.coordinates); seed != seed_lanes_.end()) {
      tile.lanes &= ~seed->second;
    }
  }
  if (filter_plan_) {
    filter_plan_->restrict_rows(batch_, workspace, candidates_, step.cost);
  }

  step.cost += estimate_batch_cost(workspace);
  auto& stage_counts = step.statistics.stage_pair_counts;
  stage_counts[0] += workspace.weighed_tile_count * kTileRowCount;
  stage_counts[1] += workspace.bounded_group_count * kGroupTileCount * kTileRowCount;
  stage_counts[2] += workspace.tile_count * kTileRowCount;
  return Phase::kScanning;
}

void CellSearch::erase_rejected_matches() {
  std::erase_if(matches_, [&](const SlotMatch& match) {
    const LayoutEntry entry = match.scan->partition->entries[match.element];
    if (entry.is_duplicate_list()) {
      return false;
    }
    const std::optional<SearchRow> row = layouts[match.scan->layout_index].find_row(entry);
    return !row || filter->is_rejected_by_bitmap(*row);
  });
}

void CellSearch::sort_next_matches() {
  const bool reads_rows = filter.has_value() || query.max_document_count != 0;
  const size_t max_count =
      filter ? RowFilter::kMaxPrefetchedRowCount
             : std::min<size_t>(RowFilter::kMaxPrefetchedRowCount, query.max_document_count);
  absl::InlinedVector<SearchRow, RowFilter::kMaxPrefetchedRowCount> rows;
  auto heap_end = matches_.end();
  do {
    std::ranges::pop_heap(matches_.begin(), heap_end--, {}, &SlotMatch::score);
    ++sorted_match_count_;
    const PartitionScan& scan = *heap_end->scan;
    if (const auto row = reads_rows ? layouts[scan.layout_index].find_row(
                                          scan.partition->get_rows(heap_end->element).front())
                                    : std::nullopt) {
      rows.push_back(*row);
    }
  } while (sorted_match_count_ < max_count && heap_end != matches_.begin() &&
           matches_.front().score >= get_min_score());
  if (filter && !rows.empty()) {
    filter->prefetch_rows(rows);
  }
  prefetch_ids(rows);
}

bool CellSearch::offer_tested_row(int32_t distance, SearchRow row, WorkCost& cost) {
  const SegmentView& view = *segments[row.segment];
  return !is_row_visible(view, row.row) || (filter_plan_ && !filter_plan_->accepts_row(row, cost)) ||
         collector.offer_row(distance, view, row.row, cost);
}

bool CellSearch::offer_match(const SlotMatch& match, Step& step) {
  const std::span<const LayoutEntry> entries = match.scan->partition->get_rows(match.element);
  while (next_duplicate_ < entries.size()) {
    if (step.is_exhausted() || needs_filter_step()) {
      return false;
    }
    step.cost += kRowCost;
    if (filter_plan_ && entries.size() > 1) {
      const size_t rejected_count =
          filter_plan_->count_rejected_duplicates(*match.scan, entries.subspan(next_duplicate_), step.cost);
      next_duplicate_ += rejected_count;
      if (rejected_count > 0) {
        continue;
      }
    }
    const std::optional<SearchRow> row =
        layouts[match.scan->layout_index].find_row(entries[next_duplicate_++]);
    if (row && !offer_tested_row(kZeroScoreDistance - match.score, *row, step.cost)) {
      break;
    }
  }
  return true;
}

bool CellSearch::drain_candidates(Step& step) {
  if (matches_.empty()) {
    if (next_candidate_ == candidates_.size()) {
      return false;
    }
    const auto portion = static_cast<size_t>(kMatchesPerNeededMatch * query.get_likely_hit_count());
    scored_quad_limit_ =
        std::min(CellWorkspace::kMaxQuadCount,
                 std::max({scored_quad_limit_, portion / kQuadRowCount, kMinScoredQuadCount}));
    next_candidate_ +=
        step.workspace.kernels.score_rows(std::span(candidates_).subspan(next_candidate_), *projected_,
                                          get_min_score(), scored_quad_limit_, step.workspace, matches_);
    scored_quad_limit_ = scored_quad_limit_ * portion / (matches_.size() + portion / 4 + 1);
    step.cost += kQuadCost * step.workspace.quad_count;
    step.statistics.stage_pair_counts[3] += kQuadRowCount * step.workspace.quad_count;
    step.statistics.candidate_count += matches_.size();
    if (filter && filter->has_all_bitmaps()) {
      step.cost += kRowCost * matches_.size();
      erase_rejected_matches();
    }
    std::ranges::make_heap(matches_, {}, &SlotMatch::score);
  }
  for (; !matches_.empty(); matches_.pop_back(), --sorted_match_count_) {
    if (sorted_match_count_ == 0) {
      sort_next_matches();
    }
    if (matches_.back().score < get_min_score()) {
      break;
    }
    if (!offer_match(matches_.back(), step)) {
      return true;
    }
    next_duplicate_ = 0;
  }
  matches_.clear();
  sorted_match_count_ = next_duplicate_ = 0;
  return true;
}

CellSearch::Phase CellSearch::score_runs(Step& step) {
  return direct_scan_->run_step(step.cost, step.max_cost, step.statistics) ? Phase::kDecoding
                                                                           : Phase::kScoringRuns;
}

CellSearch::Phase CellSearch::score_unflushed_rows(Step& step) {
  unflushed_scan_->run_step(step.cost, step.max_cost, step.statistics);
  step.max_cost = step.cost;  // It may have done uncharged work.
  return unflushed_scan_->is_finished() ? Phase::kFinished : Phase::kDecoding;
}

std::vector<int32_t> CellSearch::compute_distances(uint32_t segment, std::span<const uint32_t> rows,
                                                   WorkCost& cost) {
  const SegmentView& view = *segments[segment];
  std::vector<const CellLayout*> segment_layouts;
  for (const SearchLayout& layout : layouts) {
    if (layout.view->layout->has_segment(view.segment_number)) {
      segment_layouts.push_back(&get_cell_layout(layout.view->layout));
    }
  }
  const auto score_row = [&](uint32_t row) {
    for (const CellLayout* layout : segment_layouts) {
      if (const std::optional<LayoutEntry> entry = layout->find_entry(view.segment_number, row)) {
        const auto [partition, slot] = layout->locate_row(*entry);
        const CellRange& range = *partition->find_range(slot);
        int32_t score =
            multiply_coordinates(partition->get_coordinates(range, slot), *projected_, range.cell);
        for (const QueryTerm& term : projected_->query.terms) {
          score += partition->postings.find_list(term.key).contains(slot) ? kTermWeightUnit * term.weight : 0;
        }
        cost += kDecodingCost + kTermLookupCost * projected_->query.terms.size();
        return score;
      }
    }
    return unflushed_scan_->score_vector(get_encoded_vector(view, row), cost);
  };
  std::vector<int32_t> distances(rows.size());
  std::ranges::transform(rows, distances.begin(),
                         [&](uint32_t row) { return kZeroScoreDistance - score_row(row); });
  return distances;
}

}  // namespace driftless
