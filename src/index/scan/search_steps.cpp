#include "index/scan/search_steps.h"

#include "index/range_check.h"
#include "index/scan/method_choice.h"
#include "index/scan/seeding.h"

namespace driftless {
namespace {

using Phase = Search::Phase;

// Fetching one row costs about as much as a pruned search spends on this many, or an exhaustive one.
constexpr size_t kRowsPerListedRow = 28;
constexpr size_t kExhaustiveRowsPerListedRow = 64;
constexpr size_t kMinListedRowCount = 256;
// Without bitmaps, a search spends about this much on testing rows per hit, divided by the accepted share.
constexpr double kRowTestNsPerHit = 4000;
constexpr double kUnseededRowTestNsPerHit = 8000;

double estimate_bitmap_cost_ns(const Search& search) {
  return static_cast<double>(search.filter->estimate_bitmap_cost(search.accepted_share).count());
}

// True once testing single rows has cost as much as the bitmaps would. That happens when the filter rejects
// most rows near the query.
bool needs_late_bitmaps(const Search& search) {
  return search.filter && !search.filter->has_all_bitmaps() &&
         static_cast<double>(search.filter->get_row_test_cost().count()) > estimate_bitmap_cost_ns(search);
}

Phase plan_search(Search& search, WorkCost& cost) {
  IndexQuery& query = search.query;
  if (query.accepted_rows) {
    search.filter.emplace(*query.accepted_rows, search.segments);
    return Phase::kFiltering;
  }
  if (query.filter_text && !query.filter) {
    Result<Filter> filter = parse_filter_text(*query.filter_text);
    if (!filter) {
      search.filter_error = filter.error();
      return Phase::kListed;
    }
    query.filter = std::make_shared<const Filter>(std::move(*filter));
  }
  if (!query.filter || query.filter->conditions.empty()) {
    return Phase::kSeeding;
  }
  for (const SegmentView* view : search.segments) {
    if (const Status status = check_ranges_are_decided(*query.filter, *view, cost); !status) {
      search.filter_error = status.error();
      return Phase::kListed;
    }
  }
  search.filter.emplace(*query.filter, search.segments);
  const auto are_row_tests_cheaper = [&] {
    return (search.layouts.empty() ? kUnseededRowTestNsPerHit : kRowTestNsPerHit) * search.query.k <
           estimate_bitmap_cost_ns(search) * search.accepted_share;
  };
  if (are_row_tests_cheaper()) {
    search.accepted_share = search.filter->estimate_accepted_share(cost);
  }
  return are_row_tests_cheaper() ? Phase::kSeeding : Phase::kFiltering;
}

Phase build_bitmaps(Search& search, SearchShare& share) {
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

Phase list_next_segment(Search& search, SearchShare& share, ScanWorkspace& workspace) {
  const auto segment = static_cast<uint32_t>(search.next_listed_segment++);
  if (const std::optional<RowBitmap>& bitmap = search.filter->get_bitmap(segment)) {
    workspace.verifier.compare_rows(share, segment, *bitmap);
  }
  if (search.next_listed_segment < search.segments.size()) {
    return Phase::kListing;
  }
  workspace.scanned_pair_count += search.filter->get_accepted_row_count();
  return Phase::kListed;
}

void verify_backlog_chunk(Search& search, SearchShare& share, ScanWorkspace& workspace) {
  const RowBacklog::Chunk chunk = search.backlog.pop_chunk();
  for (const SearchRow row : chunk.rows) {
    workspace.verifier.add_row(share, row);
  }
  for (const DuplicateRows& duplicates : chunk.duplicates) {
    share.offer_duplicates(duplicates);
  }
}

}  // namespace

bool needs_search_step(const Search& search) {
  return (search.phase != Phase::kListed && search.phase != Phase::kScanning) || !search.backlog.is_empty() ||
         needs_late_bitmaps(search);
}

void run_search_step(SearchShare& share, ScanWorkspace& workspace) {
  Search& search = *share.search;
  while (!share.is_exhausted() && needs_search_step(search)) {
    if (search.phase == Phase::kPlanning) {
      search.phase = plan_search(search, share.cost);
    } else if (search.phase == Phase::kFiltering) {
      search.phase = build_bitmaps(search, share);
    } else if (search.phase == Phase::kListing) {
      search.phase = list_next_segment(search, share, workspace);
    } else if (search.phase == Phase::kSeeding) {
      if (!search.layouts.empty()) {
        share.cost += seed_search(search, workspace);
        search.pruned_cost = estimate_pruned_cost(search, workspace);
      }
      search.phase = Phase::kScanning;
    } else if (needs_late_bitmaps(search)) {
      search.filter->build_bitmaps(share.cost, share.max_cost);
    } else {
      verify_backlog_chunk(search, share, workspace);
    }
  }
  workspace.verifier.flush_rows();
}

}  // namespace driftless
