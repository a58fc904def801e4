// An immutable view of a ShardIndex.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>
#include <vector>

#include "index/row.h"

namespace driftless {

class Segment;

// The state of one segment at the time of a snapshot. Later appends and deletions are invisible.
struct SegmentView {
  std::shared_ptr<const Segment> segment;
  uint32_t row_count = 0;  // Including deleted rows.
  uint32_t deletion_count = 0;
};

// Thread-safe. It outlives its index, and keeps replaced segments in memory: hold it for seconds at most.
class IndexSnapshot {
 public:
  IndexSnapshot(SpaceId space, std::vector<SegmentView> segments);

  SpaceId get_space() const { return space_; }
  // Returns the number of rows that are not deleted.
  size_t get_row_count() const;
  // Visits the rows that are not deleted, in no particular order.
  void visit_rows(absl::FunctionRef<void(std::string_view id, const RowValues& values)> visitor) const;

  const std::vector<SegmentView>& get_segments() const { return segments_; }

 private:
  SpaceId space_;
  std::vector<SegmentView> segments_;
};

using IndexSnapshotPointer = std::shared_ptr<const IndexSnapshot>;

}  // namespace driftless
