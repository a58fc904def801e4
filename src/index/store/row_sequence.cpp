#include "index/store/row_sequence.h"

#include <algorithm>
#include <utility>

namespace driftless {

void RowSequence::append_row(uint32_t row, RowId id, Version version, RowId previous_id) {
  if (std::exchange(last_version_, version) + 1 != version) {
    insert_row(&Block::starts_version_run, row);
    last_version_run_begin_.store(row, std::memory_order_relaxed);
  }
  if (!id.has_index() || id.index == 0) {
    return;
  }
  insert_row(&Block::continues_document, row);
  if (previous_id == RowId{id.stem, id.index - 1}) {
    insert_row(&Block::continues_previous_row, row);
  }
}

uint32_t RowSequence::find_document_run_begin(uint32_t row) const {
  for (; row > 0; row = row / kBlockRowCount * kBlockRowCount - 1) {
    const uint64_t starts =
        ~blocks_[row / kBlockRowCount].continues_previous_row.load(std::memory_order_relaxed)
        << (kBlockRowCount - 1 - row % kBlockRowCount);
    if (starts != 0 || row < kBlockRowCount) {
      return row - std::min<uint32_t>(row, std::countl_zero(starts));
    }
  }
  return 0;
}

uint32_t RowSequence::find_document_run_end(uint32_t row, uint32_t row_count) const {
  return find_next_row(&Block::continues_previous_row, /*is_set=*/false, row + 1, row_count);
}

uint32_t RowSequence::find_continuing_row(uint32_t row, uint32_t row_count) const {
  return find_next_row(&Block::continues_document, /*is_set=*/true, row, row_count);
}

uint32_t RowSequence::find_next_row(Property property, bool is_set, uint32_t row, uint32_t row_count) const {
  for (; row < row_count; row = (row / kBlockRowCount + 1) * kBlockRowCount) {
    const uint64_t bits = (blocks_[row / kBlockRowCount].*property).load(std::memory_order_relaxed);
    if (const uint64_t rest = (is_set ? bits : ~bits) >> row % kBlockRowCount; rest != 0) {
      return std::min(row_count, row + std::countr_zero(rest));
    }
  }
  return row_count;
}

void RowSequence::insert_row(Property property, uint32_t row) {
  std::atomic<uint64_t>& bits = blocks_[row / kBlockRowCount].*property;
  bits.store(bits.load(std::memory_order_relaxed) | uint64_t{1} << (row % kBlockRowCount),
             std::memory_order_relaxed);
}

}  // namespace driftless
