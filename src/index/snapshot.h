// An immutable view of a ShardIndex.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "index/attributes/attribute_type_summary.h"
#include "index/row.h"
#include "index/store/segment_view.h"
#include "scoring/space_scorer.h"

namespace driftless {

struct LayoutView;
class SharedLayouts;

// Thread-safe. It outlives its index, and keeps replaced segments in memory, and its rows in the node's
// layouts: hold it for seconds at most. It is searched through whichever layouts the node has at that time.
class IndexSnapshot : public std::enable_shared_from_this<IndexSnapshot> {
 public:
  // segments are ordered by position. end_position follows their last row.
  IndexSnapshot(SpaceId space, SpaceScorerPointer scorer, std::vector<SegmentView> segments,
                uint64_t end_position, std::shared_ptr<const SharedLayouts> layouts, uint64_t member_id);
  IndexSnapshot& operator=(const IndexSnapshot&) = delete;

  SpaceId get_space() const { return space_; }
  const SpaceScorerPointer& get_scorer() const { return scorer_; }
  // Returns the number of rows that are not deleted.
  size_t get_row_count() const;
  // Returns about how many of them every search has to scan.
  size_t count_rows_without_layout() const;
  // Visits the rows that are not deleted, in no particular order.
  void visit_rows(absl::FunctionRef<void(std::string_view id, const RowValues& values)> visitor) const;
  // See ShardIndex. check_number selects the segment that is verified.
  std::vector<std::pair<std::string, Version>> find_damaged_rows(size_t check_number) const;

  // Returns a copy in which these rows count as deleted, except to get_row_count().
  std::shared_ptr<const IndexSnapshot> hide_rows(RowPredicate is_hidden) const;

  // The union of its segments' AttributeIndex::get_type_summary(). The first call computes it.
  struct AttributeTypes {
    AttributeTypeSummary table_types;
    std::vector<uint32_t> buffered_segments;  // The indexes of those with rows that no table has.
  };
  const AttributeTypes& get_attribute_types() const;

  const std::vector<SegmentView>& get_segments() const { return segments_; }
  uint64_t get_end_position() const { return end_position_; }
  const SharedLayouts& get_shared_layouts() const { return *layouts_; }
  uint64_t get_member_id() const { return member_id_; }
  // Returns the node's current layouts, the largest first.
  std::vector<LayoutView> get_layouts() const;

 private:
  SpaceId space_;
  SpaceScorerPointer scorer_;
  std::vector<SegmentView> segments_;
  uint64_t end_position_;
  std::shared_ptr<const SharedLayouts> layouts_;
  uint64_t member_id_;
  // Of a copy. The layouts keep the rows only of snapshots that the index has published.
  std::shared_ptr<const IndexSnapshot> original_;
  mutable std::once_flag attribute_types_flag_;
  mutable AttributeTypes attribute_types_;
};

using IndexSnapshotPointer = std::shared_ptr<const IndexSnapshot>;

}  // namespace driftless
