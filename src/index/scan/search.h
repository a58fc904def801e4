// The state of one query in progress that every retriever shares.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "index/layout/layout.h"
#include "index/scan/hit_collector.h"
#include "index/scan/row_filter.h"
#include "index/snapshot.h"

namespace driftless {

struct DenseSearch;
struct ScanWorkspace;

// A layout in one of a search's snapshots.
struct SearchLayout {
  // Returns nothing if compaction has dropped the segment of entry, which must not be a duplicate list.
  std::optional<SearchRow> find_row(LayoutEntry entry) const {
    const uint32_t index = view->segment_indexes[entry.get_segment_index()];
    return index == LayoutView::kDroppedSegment
               ? std::nullopt
               : std::optional(SearchRow{first_segment + index, entry.get_row()});
  }

  const LayoutView* view = nullptr;
  uint32_t first_segment = 0;  // The index of the snapshot's first segment in Search::segments.
};

// The rest of a duplicate list.
struct DuplicateRows {
  SearchLayout layout;
  std::span<const LayoutEntry> entries;
};

// Fails for the component -128, which the kernels cannot negate.
[[nodiscard]] Status check_query_code(const Code& code);

struct Search : RowScorer {
  // Returns the search of the snapshots' retriever. They must have one space, and outlive it. If the query is
  // malformed, the search ends with an error.
  static std::unique_ptr<Search> create(IndexQuery query, std::span<const IndexSnapshotPointer> snapshots);

  Search(IndexQuery index_query, std::span<const IndexSnapshotPointer> snapshots);

  // The work that a search shares with no other runs in steps. Neither method may overlap a step of the same
  // search, and neither may be called once it has an error.
  virtual bool needs_step() const = 0;
  // Works until cost reaches about max_cost, or needs_step() is false.
  virtual void run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) = 0;
  // Returns null unless the search is ready for the pass that dense searches share.
  virtual DenseSearch* find_shared_pass_member() { return nullptr; }

  bool has_max_distance() const { return query.get_max_distance() != std::numeric_limits<uint32_t>::max(); }

  // Sets `filter` if the query restricts the rows, or `error` if its filter is invalid.
  void prepare_filter(WorkCost& cost);
  // Gives the collector a row that is visible and passes the filter, and ignores others. Returns false if
  // rows with the same distance and a greater ID cannot change the result.
  bool offer_row(int32_t distance, SearchRow row, WorkCost& cost) {
    const SegmentView& view = *segments[row.segment];
    return !is_row_visible(view, row.row) || (filter && !filter->accepts_row(row, cost)) ||
           collector.offer_row(distance, view, row.row, cost);
  }

  // These are immutable once the search has joined the shared pass.
  IndexQuery query;
  std::vector<const SegmentView*> segments;  // Of all snapshots.
  std::vector<SearchLayout> layouts;
  std::vector<SearchRow> first_uncovered_rows;  // Of each segment that has rows without a layout.
  size_t row_count = 0;                         // Including deleted rows.

  // These are thread-safe.
  HitCollector collector;
  std::optional<RowFilter> filter;

  std::optional<Error> error;  // Only a step sets it.
};

}  // namespace driftless
