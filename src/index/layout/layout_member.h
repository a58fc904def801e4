// What one ShardIndex and its node's SharedLayouts tell each other.
#pragma once

#include <atomic>
#include <optional>

#include "common/concurrency/mutex.h"
#include "index/layout/layout.h"
#include "index/snapshot.h"

namespace driftless {

// The union of a shard's existing snapshots: a row is visible in it if any of them sees the row. Later
// snapshots add no row before end_position, so a layout of these rows serves them all.
struct RetainedRows {
  std::vector<SegmentView> segments;  // Ordered by number.
  RowPosition end_position = 0;
  SpaceScorerPointer scorer;  // Null once the index and all its snapshots are gone.
};

// Thread-safe. No call waits for a layout or for the planning of one.
class LayoutMember {
 public:
  uint64_t get_id() const { return id_; }

  // The index passes each snapshot here before anybody else gets it, and always holds the newest.
  void add_snapshot(const IndexSnapshotPointer& snapshot);
  // Returns nothing if no snapshot has been added or destroyed since the last call.
  std::optional<RetainedRows> take_changed_rows();

  bool is_warming_up() const { return missing_row_count > 0 || flushed_end < warm_up_end; }

  // The index sets these.
  std::atomic<size_t> missing_row_count = 0;  // That a restore has yet to put.
  std::atomic<RowPosition> warm_up_end = 0;   // Where the restored rows end.
  // The layouts set these.
  std::atomic<RowPosition> flushed_end = 0;    // Raised after the LayoutSet that has those rows is installed.
  std::atomic<double> finished_row_count = 0;  // The progress of the flush of its restored rows.

 private:
  static uint64_t allocate_id();

  const uint64_t id_ = allocate_id();
  Mutex mutex_;
  std::vector<std::weak_ptr<const IndexSnapshot>> snapshots_ GUARDED_BY(mutex_);  // Oldest first.
  bool has_new_snapshot_ GUARDED_BY(mutex_) = false;
};

}  // namespace driftless
