#include "index/store/row_sequence.h"

#include <utility>

namespace driftless {

void RowSequence::append_row(uint32_t row, RowId id, Version version, RowId previous_id) {
  if (std::exchange(last_version_, version) + 1 != version) {
    insert_row(&Block::starts_version_run, row);
  }
  if (!id.has_index() || id.index == 0) {
    return;
  }
  insert_row(&Block::continues_document, row);
  if (previous_id == RowId{id.stem, id.index - 1}) {
    insert_row(&Block::continues_previous_row, row);
  }
}

void RowSequence::insert_row(Property property, uint32_t row) {
  std::atomic<uint64_t>& bits = blocks_[row / kBlockRowCount].*property;
  bits.store(bits.load(std::memory_order_relaxed) | uint64_t{1} << (row % kBlockRowCount),
             std::memory_order_relaxed);
}

}  // namespace driftless
