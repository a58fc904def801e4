#include "index/store/id_column.h"

#include "common/limits.h"

namespace driftless {
namespace {

// The stored index replaces at least the two bytes "#N".
constexpr size_t kMaxRunBytes = kMaxIdBytes + 1;

}  // namespace

IdColumn::IdColumn(size_t capacity)
    : capacity_(capacity),
      blocks_(capacity / kBlockRowCount + 1),
      runs_(capacity),
      high_versions_(capacity),
      bytes_(capacity * kMaxRunBytes) {
  static_assert(kBlockRowCount * kMaxRunBytes <= UINT16_MAX);
  static_assert(kMaxDocumentPassageCount <= size_t{1} << 8 * kIndexBytes);
}

void IdColumn::append_row(uint32_t row, RowId id, Version version) {
  Block& block = blocks_[row / kBlockRowCount];
  if (row % kBlockRowCount == 0) {
    block.first_run = run_count_;
    block.byte_offset = byte_count_;
  } else if (id.has_index() && id.index > 0 && get_id(row - 1) == RowId{id.stem, id.index - 1} &&
             get_version(row - 1) + 1 == version) {
    return;
  }
  const auto set_bit = [row](std::atomic<uint64_t>& bits) {
    bits.store(bits.load(std::memory_order_relaxed) | uint64_t{1} << row % kBlockRowCount,
               std::memory_order_relaxed);
  };
  DRIFTLESS_CHECK(id.stem.size() + (id.has_index() ? kIndexBytes : 0) <= kMaxRunBytes);
  set_bit(block.starts_run);
  if (id.has_index()) {
    set_bit(block.has_index);
    std::memcpy(&bytes_[byte_count_], &id.index, kIndexBytes);
    byte_count_ += kIndexBytes;
  }
  byte_count_ += id.stem.copy(&bytes_[byte_count_], id.stem.size());
  if (row == 0) {
    first_version_ = version;
  }
  const Version version_bits = version ^ first_version_;
  if (version_bits >> 32 != 0) {
    high_versions_[run_count_] = version_bits >> 32;
    has_high_versions_.store(true, std::memory_order_relaxed);
  }
  runs_[run_count_++] = {static_cast<uint32_t>(version_bits),
                         static_cast<uint16_t>(byte_count_ - block.byte_offset)};
}

bool IdColumn::is_readable(uint32_t row) const {
  const Block& block = get_block(row);
  const auto [run, offset] = locate_row(row);
  return run >= block.first_run && run < capacity_ &&
         size_t{block.byte_offset} + runs_[run].end <= capacity_ * kMaxRunBytes &&
         get_run_begin(block, run) + (has_bit(block.has_index, row - offset) ? kIndexBytes : 0) <=
             runs_[run].end;
}

}  // namespace driftless
