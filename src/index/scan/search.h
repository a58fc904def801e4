// The state of one query in progress.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/concurrency/mutex.h"
#include "index/layout/layout.h"
#include "index/scan/hit_collector.h"
#include "index/scan/row_filter.h"
#include "index/snapshot.h"

namespace driftless {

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

// Rows that exceeded a search's share of a task. Its own steps compare them later. Thread-safe.
class RowBacklog {
 public:
  struct Chunk {
    std::vector<SearchRow> rows;
    std::vector<DuplicateRows> duplicates;
  };

  bool is_empty() const { return is_empty_.load(std::memory_order_relaxed); }
  // Splits chunk, so that one step can compare each part.
  void push_chunk(const Chunk& chunk);
  // Requires !is_empty(), and a single consumer.
  Chunk pop_chunk();

 private:
  std::atomic<bool> is_empty_ = true;
  Mutex mutex_;
  std::vector<Chunk> chunks_ GUARDED_BY(mutex_);
};

struct Search {
  enum class Phase {
    kPlanning,
    kFiltering,  // Building the filter's bitmaps.
    kListing,    // Comparing the few rows that the filter accepts.
    kListed,     // All of them have been compared, or are in the backlog.
    kSeeding,
    kScanning,  // Part of the shared scan.
  };

  // The snapshots must outlive it.
  Search(IndexQuery index_query, std::span<const IndexSnapshotPointer> snapshots);

  // Makes all rows uncovered.
  void ignore_layouts();

  // These are immutable once the search has joined the shared scan.
  BiasedCode code;
  int32_t squared_norm;
  IndexQuery query;
  std::vector<const SegmentView*> segments;  // Of all snapshots.
  std::vector<SearchLayout> layouts;
  std::vector<SearchRow> first_uncovered_rows;  // Of each segment that has rows without a layout.
  size_t row_count = 0;                         // Including deleted rows.

  // These are thread-safe.
  HitCollector collector;
  std::optional<RowFilter> filter;
  RowBacklog backlog;

  // Only the search's own steps use these.
  Phase phase = Phase::kPlanning;
  double accepted_share = 1;          // An estimate, until the filter has its bitmaps.
  std::optional<double> pruned_cost;  // From estimate_pruned_cost(), if the search has layouts.
  size_t next_listed_segment = 0;
  std::optional<Error> filter_error;
};

}  // namespace driftless
