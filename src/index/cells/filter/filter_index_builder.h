// Builds the FilterIndex of a layout whose partitions are complete.
#pragma once

#include "index/attributes/row_binning.h"
#include "index/cells/layout/cell_layout.h"

namespace driftless {

// Its phases are like those of a BuildJob: it samples each segment, bins each segment, and builds each block.
class FilterIndexBuilder {
 public:
  // segments has a view for each range of the layout, which must outlive the builder.
  FilterIndexBuilder(CellLayout& layout, std::span<const SegmentView> segments);

  // Returns the step count of the next phase, or zero at the end. No step is running meanwhile.
  size_t start_next_phase();
  void run_phase_step(size_t step);

 private:
  enum class Phase { kNone, kSample, kBin, kBuild };
  struct BlockRows;

  void choose_bins();
  // Adds the blocks of the runs, if those are long enough.
  void add_run_blocks();
  BlockRows list_block_rows(size_t block) const;
  // Returns a bin above a position in each element.
  std::vector<uint64_t> list_postings(const BlockRows& rows) const;
  void build_block(size_t block);

  CellLayout& layout_;
  FilterIndex& index_;
  std::vector<OrdinalRange> segment_rows_;
  std::vector<LayoutEntry> duplicates_;  // Of all partitions.
  std::optional<RowBinning> binning_;
  std::vector<bool> has_bitmap_;  // By bin.
  Phase phase_ = Phase::kNone;
};

}  // namespace driftless
