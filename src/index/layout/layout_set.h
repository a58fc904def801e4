// The layouts of one index, and the one that is being built.
#pragma once

#include <optional>

#include "index/layout/layout_builder.h"
#include "index/store/row_store.h"

namespace driftless {

// Not thread-safe.
class LayoutSet {
 public:
  // Both must outlive it.
  LayoutSet(const RowStore& rows, const ShardIndexOptions& options) : rows_(rows), options_(options) {}

  // Ordered by position.
  const std::vector<LayoutPointer>& get_layouts() const { return layouts_; }

  // See ShardIndex.
  void set_missing_row_count(size_t row_count);
  size_t get_missing_row_count() const { return missing_row_count_; }
  bool is_warming_up() const { return missing_row_count_ > 0 || warm_up_end_; }
  double get_warm_up_progress() const;

  // Returns the rows that should get a layout now, if any.
  std::optional<PositionRange> plan_next_layout();
  void record_build_step(const LayoutBuilder::StepResult& step);

  // These drop a layout together with the later ones, so that their rows are scanned until they have a new
  // one. They return the dropped layouts, for the caller to free.
  std::vector<LayoutPointer> drop_all_layouts() { return drop_layouts(layouts_.begin()); }
  // Drops a layout that has lost many rows.
  std::vector<LayoutPointer> drop_depleted_layouts();
  // A flipped bit in a sketch could hide a row. Verifies the checksum of the next cluster, if that is due.
  std::vector<LayoutPointer> drop_next_cluster_if_damaged();

 private:
  RowPosition get_covered_end() const { return layouts_.empty() ? 0 : layouts_.back()->positions.end; }
  std::optional<PositionRange> plan_restored_layout(std::span<const SegmentView> segments) const;
  void install_layout(const LayoutPointer& layout);
  std::vector<LayoutPointer> drop_layouts(std::vector<LayoutPointer>::iterator first);
  void end_warm_up_if_covered();

  const RowStore& rows_;
  const ShardIndexOptions& options_;
  std::vector<LayoutPointer> layouts_;
  size_t missing_row_count_ = 0;
  std::optional<RowPosition> warm_up_end_;  // Where the restored rows end, until they have layouts.
  double finished_row_count_ = 0;           // The progress of the layout that is being built.
  size_t checked_cluster_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace driftless
