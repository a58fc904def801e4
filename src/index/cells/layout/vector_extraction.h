// Encodes the vectors of some segments again from the layouts, so that compaction can move their rows.
#pragma once

#include "index/cells/cell_column.h"
#include "index/cells/layout/cell_layout.h"
#include "index/layout/build_job.h"

namespace driftless {

// It takes one step for each partition.
class VectorExtraction : public BuildJob {
 public:
  // The layouts cover the segments, which are ordered by position.
  VectorExtraction(std::vector<SegmentView> segments, std::vector<LayoutPointer> layouts);

  // Requires that the last step has run. Returns the vectors of the segment's visible rows, or null if it is
  // not one of the job's segments, or if a layout is damaged.
  std::shared_ptr<VectorColumn> find_column(const Segment& segment) const;

 private:
  size_t start_next_phase() override;
  double run_phase_step(size_t step) override;

  const std::vector<SegmentView> segments_;
  const std::vector<LayoutPointer> layouts_;
  std::vector<std::pair<const CellLayout*, const Partition*>> partitions_;
  bool has_started_ = false;
  std::atomic<bool> has_failed_ = false;
  Mutex mutex_;
  std::vector<std::shared_ptr<CellColumn>> columns_;  // By segment. Steps write to them under mutex_.
};

}  // namespace driftless
