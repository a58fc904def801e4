// How each row of a segment relates to the row before it.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <vector>

#include "common/types.h"
#include "index/store/row_id.h"

namespace driftless {

// One thread at a time appends. Any thread reads the rows that a SegmentView covers.
class RowSequence {
 public:
  explicit RowSequence(size_t capacity) : blocks_(capacity / kBlockRowCount + 1) {}

  // previous_id is that of the row before, or empty.
  void append_row(uint32_t row, RowId id, Version version, RowId previous_id);

  // True if the row's ID is X#N with N > 0.
  bool continues_document(uint32_t row) const { return has_row(&Block::continues_document, row); }
  // True if, moreover, the ID of the row before is X#(N-1).
  bool continues_previous_row(uint32_t row) const { return has_row(&Block::continues_previous_row, row); }

  // A document run is a maximal range of rows in which each but the first continues the previous row. These
  // return the bounds of the one that has row, among the rows below row_count.
  uint32_t find_document_run_begin(uint32_t row) const;
  uint32_t find_document_run_end(uint32_t row, uint32_t row_count) const;
  // Returns the first row from `row` on that continues a document, or row_count.
  uint32_t find_continuing_row(uint32_t row, uint32_t row_count) const;

  // Calls visit(begin, end) for each maximal range of rows below row_count that has consecutive versions.
  template <typename Visitor>
  void visit_version_runs(uint32_t row_count, const Visitor& visit) const {
    uint32_t begin = 0;
    const uint32_t end = std::min(row_count, last_version_run_begin_.load(std::memory_order_relaxed) + 1);
    for (uint32_t first_row = 0; first_row < end; first_row += kBlockRowCount) {
      uint64_t bits = blocks_[first_row / kBlockRowCount].starts_version_run.load(std::memory_order_relaxed);
      for (; bits != 0; bits &= bits - 1) {
        if (const uint32_t row = first_row + std::countr_zero(bits); row > begin && row < row_count) {
          visit(begin, row);
          begin = row;
        }
      }
    }
    if (begin < row_count) {
      visit(begin, row_count);
    }
  }

 private:
  static constexpr uint32_t kBlockRowCount = 64;

  // One bit for each row.
  struct Block {
    std::atomic<uint64_t> starts_version_run;
    std::atomic<uint64_t> continues_document;
    std::atomic<uint64_t> continues_previous_row;
  };
  using Property = std::atomic<uint64_t> Block::*;

  bool has_row(Property property, uint32_t row) const {
    return ((blocks_[row / kBlockRowCount].*property).load(std::memory_order_relaxed) >>
                (row % kBlockRowCount) &
            1) != 0;
  }
  uint32_t find_next_row(Property property, bool is_set, uint32_t row, uint32_t row_count) const;
  void insert_row(Property property, uint32_t row);

  std::vector<Block> blocks_;
  Version last_version_ = 0;
  std::atomic<uint32_t> last_version_run_begin_ = 0;
};

}  // namespace driftless
