// The rows that the queries of one request search, and the layouts that hold them.
#pragma once

#include "index/layout/layout_set.h"
#include "index/scan/row_filter.h"
#include "index/snapshot.h"

namespace driftless {

// A segment of a LayoutSet in one search.
struct SearchSegment {
  uint32_t index = 0;      // In SearchScope::segments.
  uint32_t row_count = 0;  // Zero if its shard is not searched, or compaction has dropped it.
};

// A layout with rows of the searched snapshots. It may also have rows of other shards, and later rows.
struct SearchLayout {
  // Returns nothing if no snapshot has the row of entry, which must not be a duplicate list.
  std::optional<SearchRow> find_row(LayoutEntry entry) const {
    const SearchSegment segment = segments[view->segment_indexes[entry.get_segment_index()]];
    return entry.get_row() < segment.row_count ? std::optional(SearchRow{segment.index, entry.get_row()})
                                               : std::nullopt;
  }

  const LayoutView* view = nullptr;
  const SearchSegment* segments = nullptr;  // By LayoutSet::segment_indexes.
};

// Immutable. All queries of a request share it, so that none has work for each shard.
class SearchScope {
 public:
  // The snapshots are of different shards.
  explicit SearchScope(std::vector<IndexSnapshotPointer> searched_snapshots);
  SearchScope(SearchScope&&) = default;

  std::vector<IndexSnapshotPointer> snapshots;
  std::vector<const SegmentView*> segments;  // Of all snapshots.
  std::vector<SearchLayout> layouts;
  std::vector<SearchRow> first_uncovered_rows;  // Of each segment that has rows without a layout.
  size_t row_count = 0;                         // Including deleted rows.
  size_t foreign_row_count = 0;                 // In the layouts, but in none of the segments.

 private:
  // The snapshots of one node share one.
  struct MappedLayoutSet {
    const SharedLayouts* owner;
    LayoutSetPointer layout_set;
    std::vector<SearchSegment> segments;
    size_t matched_count = 0;
  };

  MappedLayoutSet& map_layout_set(const SharedLayouts& owner);
  void add_snapshot(const IndexSnapshot& snapshot);
  void add_layouts(const MappedLayoutSet& mapped);

  std::vector<MappedLayoutSet> layout_sets_;
};

}  // namespace driftless
