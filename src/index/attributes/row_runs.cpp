#include "index/attributes/row_runs.h"

namespace driftless {

RowRuns::RowRuns(std::span<const uint32_t> offsets)
    : row_count_(offsets.back()), run_count_(offsets.size() - 1) {
  if (is_identity()) {
    return;
  }
  std::vector<uint32_t> sampled_runs;
  for (uint32_t run = 0; run < run_count_; ++run) {
    sampled_runs.resize((offsets[run + 1] + kRowsPerSample - 1) / kRowsPerSample, run);
  }
  offsets_ = PackedArray(offsets);
  sampled_runs_ = PackedArray(sampled_runs);
}

uint32_t RowRuns::find_run(uint32_t row) const {
  if (is_identity()) {
    return row;
  }
  uint32_t run = sampled_runs_[row / kRowsPerSample];
  while (offsets_[run + 1] <= row) {
    ++run;
  }
  return run;
}

size_t RowRuns::expand_runs(const RowBitmap& runs, uint32_t first_row, RowBitmap& rows) const {
  size_t row_count = 0;
  runs.visit_rows([&](uint32_t run) {
    const uint32_t begin = offsets_[run];
    const uint32_t end = offsets_[run + 1];
    rows.insert_range(first_row + begin, first_row + end);
    row_count += end - begin;
  });
  return row_count;
}

uint64_t RowRuns::compute_checksum() const {
  return offsets_.compute_checksum(sampled_runs_.compute_checksum(uint64_t{row_count_} << 32 | run_count_));
}

}  // namespace driftless
