// The layouts of one index, and the progress of its warm-up.
#pragma once

#include <optional>

#include "index/layout/layout.h"
#include "index/store/row_store.h"

namespace driftless {

struct WarmUpLimits {
  size_t min_row_count;        // A smaller index needs no warm-up.
  double max_uncovered_share;  // Of the restored rows, when it ends.
};

// Not thread-safe.
class LayoutSet {
 public:
  // rows must outlive it.
  LayoutSet(const RowStore& rows, WarmUpLimits limits) : rows_(rows), limits_(limits) {}

  // Ordered by position.
  const std::vector<LayoutPointer>& get_layouts() const { return layouts_; }
  RowPosition get_covered_end() const { return layouts_.empty() ? 0 : layouts_.back()->positions.end; }

  // See ShardIndex.
  void set_missing_row_count(size_t row_count);
  size_t get_missing_row_count() const { return missing_row_count_; }
  bool is_warming_up() const { return missing_row_count_ > 0 || warm_up_end_; }
  double get_warm_up_progress() const;
  // For when no further layout is due.
  void end_warm_up() { warm_up_end_.reset(); }

  void record_progress(double finished_row_count) { finished_row_count_ += finished_row_count; }
  void discard_progress() { finished_row_count_ = 0; }
  // Replaces the layouts that begin within its positions.
  void install_layout(const LayoutPointer& layout);
  // Removes the layouts [begin, end), and returns them for the caller to free. Unless they are the last
  // ones, all their rows must be deleted.
  std::vector<LayoutPointer> drop_layouts(size_t begin, size_t end);

 private:
  void end_warm_up_if_covered();

  const RowStore& rows_;
  const WarmUpLimits limits_;
  std::vector<LayoutPointer> layouts_;
  size_t missing_row_count_ = 0;
  std::optional<RowPosition> warm_up_end_;  // Where the restored rows end, until they have layouts.
  double finished_row_count_ = 0;           // The progress of the layout that is being built.
};

}  // namespace driftless
