// Divides the rows of an attribute table into runs: consecutive rows with equal attributes, as in one
// document.
#pragma once

#include <span>

#include "index/attributes/packed_array.h"
#include "index/attributes/row_bitmap.h"

namespace driftless {

class RowRuns {
 public:
  RowRuns() = default;
  // offsets has the first row of each run, and then the row count.
  explicit RowRuns(std::span<const uint32_t> offsets);

  uint32_t get_row_count() const { return row_count_; }
  uint32_t get_run_count() const { return run_count_; }
  // Returns the row count for the run after the last.
  uint32_t get_first_row(uint32_t run) const { return is_identity() ? run : offsets_[run]; }
  uint32_t find_run(uint32_t row) const;
  // These start the two successive cache misses of find_run(). Both require !is_identity().
  void prefetch_sample(uint32_t row) const { sampled_runs_.prefetch_element(row / kRowsPerSample); }
  void prefetch_offsets(uint32_t row) const {
    offsets_.prefetch_element(sampled_runs_[row / kRowsPerSample] + 1);
  }
  // Inserts the rows of runs, offset by first_row, and returns their count. Requires !is_identity().
  size_t expand_runs(const RowBitmap& runs, uint32_t first_row, RowBitmap& rows) const;
  // True if each row is a run. Both arrays are then empty.
  bool is_identity() const { return run_count_ == row_count_; }

  size_t get_size_bytes() const { return offsets_.get_size_bytes() + sampled_runs_.get_size_bytes(); }
  uint64_t compute_checksum() const;

 private:
  static constexpr uint32_t kRowsPerSample = 16;

  uint32_t row_count_ = 0;
  uint32_t run_count_ = 0;
  PackedArray offsets_;
  PackedArray sampled_runs_;  // The run of every kRowsPerSample-th row.
};

}  // namespace driftless
