#include "index/layout/layout_member.h"

namespace driftless {
namespace {

bool has_expired(const std::weak_ptr<const IndexSnapshot>& snapshot) {
  return snapshot.expired();
}

// snapshots are ordered from the oldest on, so a segment's first view has the fewest deletions, and its last
// one the most rows.
RetainedRows unite_snapshots(std::span<const IndexSnapshotPointer> snapshots) {
  if (snapshots.empty()) {
    return {};
  }
  struct Views {
    const SegmentView* first;
    const SegmentView* last;
  };
  std::vector<Views> segments;
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    size_t index = 0;
    for (const SegmentView& view : snapshot->get_segments()) {
      while (index < segments.size() && segments[index].first->segment_number < view.segment_number) {
        ++index;
      }
      // A segment that no older snapshot has is newer than all of theirs.
      (index < segments.size() ? segments[index] : segments.emplace_back(Views{&view})).last = &view;
    }
  }
  RetainedRows rows{.end_position = snapshots.back()->get_end_position(),
                    .scorer = snapshots.back()->get_scorer()};
  rows.segments.reserve(segments.size());
  for (const auto [first, last] : segments) {
    rows.segments.emplace_back(*last).deletion_count = first->deletion_count;
  }
  return rows;
}

}  // namespace

uint64_t LayoutMember::allocate_id() {
  static std::atomic<uint64_t> next_id = 0;
  return next_id++;
}

void LayoutMember::add_snapshot(const IndexSnapshotPointer& snapshot) {
  const MutexLock lock(mutex_);
  std::erase_if(snapshots_, has_expired);
  snapshots_.push_back(snapshot);
  has_new_snapshot_ = true;
}

std::optional<RetainedRows> LayoutMember::take_changed_rows() {
  std::vector<IndexSnapshotPointer> snapshots;
  MutexLock lock(mutex_);
  const bool has_lost_snapshot = std::erase_if(snapshots_, has_expired) > 0;
  if (!std::exchange(has_new_snapshot_, false) && !has_lost_snapshot) {
    return std::nullopt;
  }
  for (const std::weak_ptr<const IndexSnapshot>& reference : snapshots_) {
    if (IndexSnapshotPointer snapshot = reference.lock()) {
      snapshots.push_back(std::move(snapshot));
    }
  }
  lock.unlock();
  return unite_snapshots(snapshots);
}

}  // namespace driftless
