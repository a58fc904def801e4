// Builds a layout's TermDirectory, in steps that each take a range of the terms' hashes.
#pragma once

#include "index/cells/layout/cell_layout.h"

namespace driftless {

class TermDirectoryBuilder {
 public:
  // Requires that the partitions of layout, which must outlive it, are complete.
  explicit TermDirectoryBuilder(CellLayout& layout);

  // Zero if the layout gets no directory.
  size_t get_step_count() const { return parts_.size(); }
  // Different steps may run at once.
  void run_step(size_t step);
  // Requires that all steps have run.
  void store_directory();

 private:
  struct Part {
    std::vector<std::pair<TermKey, uint32_t>> terms;  // With the length of each entry.
    std::vector<uint16_t> entries;
  };

  CellLayout& layout_;
  const size_t bitmap_length_;
  const size_t slice_bit_count_;
  std::vector<Part> parts_;
};

}  // namespace driftless
