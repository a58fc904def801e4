// The steps of a DenseSearch.
#include "index/dense/scan/method_choice.h"
#include "index/dense/scan/seeding.h"
#include "index/scan/scan_workspace.h"

namespace driftless {
namespace {

using Phase = DenseSearch::Phase;

// Fetching one row costs about as much as a pruned search spends on this many, or an exhaustive one.
constexpr size_t kRowsPerListedRow = 28;
constexpr size_t kExhaustiveRowsPerListedRow = 64;
constexpr size_t kMinListedRowCount = 256;
// Without bitmaps, a search spends about this much on testing rows per hit, divided by the accepted share.
constexpr double kRowTestNsPerHit = 4000;
constexpr double kUnseededRowTestNsPerHit = 8000;

double estimate_bitmap_cost_ns(const DenseSearch& search) {
  return static_cast<double>(search.filter->estimate_bitmap_cost(search.accepted_share).count());
}

// True once testing single rows has cost as much as the bitmaps would. That happens when the filter rejects
// most rows near the query.
bool needs_late_bitmaps(const DenseSearch& search) {
  return search.filter && !search.filter->has_all_bitmaps() &&
         static_cast<double>(search.filter->get_row_test_cost().count()) > estimate_bitmap_cost_ns(search);
}

Phase plan_search(DenseSearch& search, WorkCost& cost) {
  search.prepare_filter(cost);
  if (!search.filter) {
    return search.error ? Phase::kListed : Phase::kSeeding;
  }
  if (search.filter->has_all_bitmaps()) {
    return Phase::kFiltering;
  }
  const auto are_row_tests_cheaper = [&] {
    return (search.layouts.empty() ? kUnseededRowTestNsPerHit : kRowTestNsPerHit) * search.query.k <
           estimate_bitmap_cost_ns(search) * search.accepted_share;
  };
  if (are_row_tests_cheaper()) {
    search.accepted_share = search.filter->estimate_accepted_share(cost);
  }
  return are_row_tests_cheaper() ? Phase::kSeeding : Phase::kFiltering;
}

Phase build_bitmaps(DenseSearch& search, SearchShare& share) {
  search.filter->build_bitmaps(share.cost, share.max_cost);
  if (!search.filter->has_all_bitmaps()) {
    return Phase::kFiltering;
  }
  const size_t accepted_row_count = search.filter->get_accepted_row_count();
  const size_t rows_per_listed_row = search.layouts.empty() ? kExhaustiveRowsPerListedRow : kRowsPerListedRow;
  if (accepted_row_count <= std::max<size_t>(kMinListedRowCount, search.row_count / rows_per_listed_row)) {
    return accepted_row_count == 0 ? Phase::kListed : Phase::kListing;
  }
  search.accepted_share = static_cast<double>(accepted_row_count) / static_cast<double>(search.row_count);
  return Phase::kSeeding;
}

Phase list_next_segment(DenseSearch& search, SearchShare& share, DenseWorkspace& workspace) {
  const auto segment = static_cast<uint32_t>(search.next_listed_segment++);
  if (const std::optional<RowBitmap>& bitmap = search.filter->get_bitmap(segment)) {
    workspace.verifier.compare_rows(share, segment, *bitmap);
  }
  if (search.next_listed_segment < search.segments.size()) {
    return Phase::kListing;
  }
  workspace.statistics.scanned_pair_count += search.filter->get_accepted_row_count();
  return Phase::kListed;
}

void verify_backlog_chunk(DenseSearch& search, SearchShare& share, DenseWorkspace& workspace) {
  const RowBacklog::Chunk chunk = search.backlog.pop_chunk();
  for (const SearchRow row : chunk.rows) {
    workspace.verifier.add_row(share, row);
  }
  for (const DuplicateRows& duplicates : chunk.duplicates) {
    share.offer_duplicates(duplicates);
  }
}

}  // namespace

bool DenseSearch::needs_step() const {
  return (phase != Phase::kListed && phase != Phase::kScanning) || !backlog.is_empty() ||
         needs_late_bitmaps(*this);
}

void DenseSearch::run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& scan_workspace) {
  DenseWorkspace& workspace = scan_workspace.dense;
  SearchShare share{this, max_cost, cost};
  while (!share.is_exhausted() && needs_step()) {
    if (phase == Phase::kPlanning) {
      phase = plan_search(*this, share.cost);
    } else if (phase == Phase::kFiltering) {
      phase = build_bitmaps(*this, share);
    } else if (phase == Phase::kListing) {
      phase = list_next_segment(*this, share, workspace);
    } else if (phase == Phase::kSeeding) {
      if (!layouts.empty()) {
        share.cost += seed_search(*this, workspace);
        pruned_cost = estimate_pruned_cost(*this, workspace);
      }
      phase = Phase::kScanning;
    } else if (needs_late_bitmaps(*this)) {
      filter->build_bitmaps(share.cost, share.max_cost);
    } else {
      verify_backlog_chunk(*this, share, workspace);
    }
  }
  workspace.verifier.flush_rows();
  share.move_deferred_rows_to_backlog();
  cost = share.cost;
}

}  // namespace driftless
