#include "index/cells/row_signatures.h"

#include <cmath>
#include <numeric>

#include "index/cells/cell_column.h"

namespace driftless {
namespace {

constexpr size_t kBlockRowCount = SignatureBlock::kRowCount;

size_t count_block_rows(size_t block_index, uint32_t row_count) {
  return std::min(kBlockRowCount, row_count - block_index * kBlockRowCount);
}

float compute_norm(const CellCoordinates& coordinates) {
  return std::sqrt(
      static_cast<float>(std::inner_product(coordinates.begin(), coordinates.end(), coordinates.begin(), 0)));
}

// The caller is the only writer, so the atomics need no read-modify-write operation.
void add_row(SignatureBlock& block, size_t index, const CellPassage& passage) {
  block.cells[index] = passage.cell;
  block.coordinates[index] = passage.coordinates;
  block.max_norm.store(
      std::max(block.max_norm.load(std::memory_order_relaxed), compute_norm(passage.coordinates)),
      std::memory_order_relaxed);
  for (const TermKey key : passage.terms) {
    for (const uint16_t bucket : SignatureBlock::compute_buckets(key)) {
      std::atomic<LaneMask>& lanes = block.buckets[bucket][index / kTileRowCount];
      lanes.store(lanes.load(std::memory_order_relaxed) | LaneMask{1} << index % kTileRowCount,
                  std::memory_order_relaxed);
    }
  }
}

}  // namespace

const SignatureBlock* RowSignatures::find_block(size_t block_index, uint32_t row_count) const {
  const SignatureBlock* block = find_partial_block(block_index);
  return block != nullptr &&
                 block->row_count.load(std::memory_order_acquire) >= count_block_rows(block_index, row_count)
             ? block
             : nullptr;
}

size_t RowSignatures::extend_block(size_t block_index, const CellColumn& column, uint32_t row_count,
                                   const CellAxes& axes) {
  const auto add_missing_rows = [&](size_t index, std::unique_ptr<SignatureBlock>& block) {
    if (!block) {
      block = std::make_unique<SignatureBlock>();
      entries_[index].block = block.get();
    }
    const size_t begin = block->row_count;
    const size_t end = std::max(begin, count_block_rows(index, row_count));
    CellPassage passage;
    for (size_t row = begin; row < end; ++row) {
      // A column that was extracted from a layout lacks the deleted rows.
      if (const std::string_view vector = column.get_vector(index * kBlockRowCount + row); !vector.empty()) {
        DRIFTLESS_CHECK(decode_cell_passage(vector, axes, passage));
        add_row(*block, row, passage);
      }
    }
    block->row_count = end;
    return end - begin;
  };
  // After a load, all searches need the same blocks in the same order.
  for (size_t index = block_index; index * kBlockRowCount < row_count; ++index) {
    Entry& entry = entries_[index];
    if (index == block_index || find_block(index, row_count) == nullptr) {
      if (const MutexLock lock(entry.mutex, std::try_to_lock); lock) {
        return add_missing_rows(index, entry.owner);
      }
    }
  }
  Entry& entry = entries_[block_index];
  const MutexLock lock(entry.mutex);
  return add_missing_rows(block_index, entry.owner);
}

bool RowSignatures::agrees_with_passage(uint32_t row, const CellPassage& passage) const {
  const SignatureBlock* block = find_block(row / kBlockRowCount, row + 1);
  const size_t index = row % kBlockRowCount;
  const auto has_term = [&](TermKey key) {
    return (block->find_rows(SignatureBlock::compute_buckets(key), index / kTileRowCount) >>
                index % kTileRowCount &
            1) != 0;
  };
  return block == nullptr ||
         (block->cells[index] == passage.cell && block->coordinates[index] == passage.coordinates &&
          block->max_norm >= compute_norm(passage.coordinates) &&
          std::ranges::all_of(passage.terms, has_term));
}

}  // namespace driftless
