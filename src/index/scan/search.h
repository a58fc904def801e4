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

// Fails for the component -128, which the kernels cannot negate.
[[nodiscard]] Status check_query_code(const Code& code);

struct Search : RowScorer {
  // Returns the search of the snapshots' retriever. They must have one space, and outlive it. If the query is
  // malformed, the search ends with an error.
  static std::unique_ptr<Search> create(IndexQuery query, std::span<const IndexSnapshotPointer> snapshots);

  Search(IndexQuery index_query, std::span<const IndexSnapshotPointer> snapshots);

  // Neither method may overlap a step of the same search, and neither may be called once it has an error.
  virtual bool needs_step() const = 0;
  // Works until cost reaches about max_cost, or needs_step() is false.
  virtual void run_step(WorkCost& cost, WorkCost max_cost, ScanWorkspace& workspace) = 0;

  bool has_max_distance() const { return query.get_max_distance() != std::numeric_limits<uint32_t>::max(); }

  // Sets `filter` if the query restricts the rows, or `error` if its filter is invalid.
  void prepare_filter(WorkCost& cost);

  IndexQuery query;
  std::vector<const SegmentView*> segments;  // Of all snapshots.
  std::vector<SearchLayout> layouts;
  std::vector<SearchRow> first_uncovered_rows;  // Of each segment that has rows without a layout.
  size_t row_count = 0;                         // Including deleted rows.

  // These are thread-safe.
  HitCollector collector;
  std::optional<RowFilter> filter;

  std::optional<Error> error;  // Only the constructor or a step sets it.
  // The work of the current step that any query would need, and that therefore makes no search expensive.
  WorkCost exempt_cost{};
};

}  // namespace driftless
