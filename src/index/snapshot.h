// An immutable view of a ShardIndex.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>
#include <vector>

#include "index/row.h"
#include "index/store/segment_view.h"
#include "scoring/space_scorer.h"

namespace driftless {

struct Layout;

struct LayoutView {
  static constexpr uint32_t kDroppedSegment = UINT32_MAX;  // By compaction.

  std::shared_ptr<const Layout> layout;
  std::vector<uint32_t> segment_indexes;  // For each of the layout's segments, its index in the snapshot.
};

// Thread-safe. It outlives its index, and keeps replaced segments in memory: hold it for seconds at most.
class IndexSnapshot {
 public:
  // Both lists are ordered by position. No row before the end of the last layout is left out of the layouts.
  IndexSnapshot(SpaceId space, SpaceScorerPointer scorer, std::vector<SegmentView> segments,
                const std::vector<std::shared_ptr<const Layout>>& layouts);
  IndexSnapshot& operator=(const IndexSnapshot&) = delete;

  SpaceId get_space() const { return space_; }
  const SpaceScorerPointer& get_scorer() const { return scorer_; }
  // Returns the number of rows that are not deleted.
  size_t get_row_count() const;
  // Returns about how many of them every search has to scan.
  size_t count_rows_without_layout() const;
  // Visits the rows that are not deleted, in no particular order.
  void visit_rows(absl::FunctionRef<void(std::string_view id, const RowValues& values)> visitor) const;
  // See ShardIndex. check_number selects the segment and the part of a layout that are verified.
  std::vector<std::pair<std::string, Version>> find_damaged_rows(size_t check_number) const;

  // Returns a copy in which these rows count as deleted, except to get_row_count().
  std::shared_ptr<const IndexSnapshot> hide_rows(RowPredicate is_hidden) const;

  const std::vector<SegmentView>& get_segments() const { return segments_; }
  const std::vector<LayoutView>& get_layouts() const { return layouts_; }

 private:
  IndexSnapshot(const IndexSnapshot&) = default;

  SpaceId space_;
  SpaceScorerPointer scorer_;
  std::vector<SegmentView> segments_;
  std::vector<LayoutView> layouts_;
};

using IndexSnapshotPointer = std::shared_ptr<const IndexSnapshot>;

}  // namespace driftless
