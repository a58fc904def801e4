#include "index/store/row_sequence.h"

#include <utility>

#include "common/passages/document_id.h"

namespace driftless {

void RowSequence::append_row(uint32_t row, std::string_view id, Version version,
                             std::string_view previous_id) {
  if (std::exchange(last_version_, version) + 1 != version) {
    insert_row(&Block::starts_version_run, row);
  }
  const std::optional<PassageLocation> location = parse_passage_id(id);
  if (!location || location->index == 0) {
    return;
  }
  insert_row(&Block::continues_document, row);
  if (const std::optional<PassageLocation> previous = parse_passage_id(previous_id);
      previous && previous->index + 1 == location->index && previous->document_id == location->document_id) {
    insert_row(&Block::continues_previous_row, row);
  }
}

void RowSequence::insert_row(Property property, uint32_t row) {
  std::atomic<uint64_t>& bits = blocks_[row / kBlockRowCount].*property;
  bits.store(bits.load(std::memory_order_relaxed) | uint64_t{1} << (row % kBlockRowCount),
             std::memory_order_relaxed);
}

}  // namespace driftless
