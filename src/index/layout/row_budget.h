// Bounds the rows that a node's layouts, their builds and its compactions hold in memory at once.
#pragma once

#include <algorithm>
#include <limits>

namespace driftless {

// The state of one space on a node. All counts are rows.
struct RowBudget {
  // Returns what further builds may take, which is negative beyond the budget. The budget has room for the
  // live rows, for the build of one layout of the largest size, and for some deleted rows.
  double get_spare_count() const { return get_spare_count_without_builds() - building_count; }
  double get_spare_count_without_builds() const {
    return (1 + kDeletedShare) * live_count + std::min(live_count, max_layout_count) + min_piece_count -
           held_count;
  }
  // Builds of up to this size start whatever the budget, and compaction moves this many rows at a time.
  double get_piece_count() const {
    constexpr double kPieceShare = 1.0 / 16;
    return std::max(min_piece_count, kPieceShare * live_count);
  }
  // Returns the largest build for which the machine has memory.
  double get_allocatable_count() const { return std::max(get_piece_count(), free_count - building_count); }
  // Bulk writes have buffers of their own, so this is less than get_spare_count().
  double get_spare_count_beside_writes() const {
    constexpr double kMaxUsedFactor = 1.5;
    return std::min(get_spare_count(),
                    kMaxUsedFactor * live_count + min_piece_count - held_count - building_count);
  }
  // Returns the largest merge that may start.
  double get_mergeable_count() const {
    const bool has_bulk_updates = has_bulk_writes && held_count > (1 + kDeletedShare) * live_count;
    return std::clamp(has_bulk_updates ? get_spare_count_beside_writes() : get_spare_count(),
                      get_piece_count(), get_allocatable_count());
  }

  static constexpr double kDeletedShare = 0.15;

  bool has_bulk_writes = false;
  double live_count = 0;      // Including those that restores have yet to put.
  double held_count = 0;      // The live rows, and the deleted ones that are still in layouts.
  double building_count = 0;  // Of the running flushes and merges.
  double max_layout_count = 0;
  double min_piece_count = 0;
  double free_count = std::numeric_limits<double>::infinity();  // That fit in the free memory.
};

}  // namespace driftless
