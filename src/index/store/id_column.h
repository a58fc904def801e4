// The IDs and versions of one segment's rows.
#pragma once

#include <atomic>
#include <bit>
#include <cstring>
#include <vector>

#include "common/types.h"
#include "index/prefetch.h"
#include "index/store/mapped_array.h"
#include "index/store/row_id.h"

namespace driftless {

// A run is a range of rows within a block of 64 whose IDs have one stem, and whose indexes and versions are
// consecutive. Only its first row's ID and version are stored.
//
// One thread at a time appends. Any thread reads the rows that a SegmentView covers.
class IdColumn {
 public:
  explicit IdColumn(size_t capacity);

  void append_row(uint32_t row, RowId id, Version version);

  RowId get_id(uint32_t row) const {
    const Block& block = get_block(row);
    const auto [run, offset] = locate_row(row);
    const std::string_view bytes(&bytes_[block.byte_offset + get_run_begin(block, run)],
                                 runs_[run].end - get_run_begin(block, run));
    if (!has_bit(block.has_index, row - offset)) {
      return {bytes};
    }
    uint32_t first_index = 0;
    std::memcpy(&first_index, bytes.data(), kIndexBytes);
    return {{bytes.data() + kIndexBytes, bytes.size() - kIndexBytes}, first_index + offset};
  }
  Version get_version(uint32_t row) const {
    const auto [run, offset] = locate_row(row);
    const Version high_bits = has_high_versions_.load(std::memory_order_relaxed) ? high_versions_[run] : 0;
    return ((high_bits << 32 | runs_[run].low_version) ^ first_version_) + offset;
  }
  bool starts_run(uint32_t row) const { return has_bit(get_block(row).starts_run, row); }

  // Each starts to load a part of what get_id() reads. The second reads the first one's part.
  void prefetch_block(uint32_t row) const { prefetch_address(&get_block(row)); }
  void prefetch_run(uint32_t row) const {
    prefetch_address(&runs_[locate_row(row).run]);
    prefetch_address(&bytes_[get_block(row).byte_offset]);
  }

  // False if damage would make the getters read outside the arrays.
  bool is_readable(uint32_t row) const;

 private:
  static_assert(std::endian::native == std::endian::little);
  static constexpr uint32_t kBlockRowCount = 64;
  static constexpr size_t kIndexBytes = 3;

  struct Block {
    // One bit for each row. has_index is set only in the first row of a run.
    std::atomic<uint64_t> starts_run;
    std::atomic<uint64_t> has_index;
    uint32_t first_run;
    uint32_t byte_offset;
  };
  struct [[gnu::packed]] Run {
    uint32_t low_version;
    uint16_t end;  // Of its bytes, relative to its block. They are the index, if it has one, and the stem.
  };
  struct RunPosition {
    uint32_t run;
    uint32_t offset;  // Of the row in the run.
  };

  const Block& get_block(uint32_t row) const { return blocks_[row / kBlockRowCount]; }
  static bool has_bit(const std::atomic<uint64_t>& bits, uint32_t row) {
    return (bits.load(std::memory_order_relaxed) >> row % kBlockRowCount & 1) != 0;
  }
  RunPosition locate_row(uint32_t row) const {
    const Block& block = get_block(row);
    // A block's first row starts a run, even if its bit is damaged.
    const uint64_t starts = (block.starts_run.load(std::memory_order_relaxed) | 1)
                            << (kBlockRowCount - 1 - row % kBlockRowCount);
    return {block.first_run + std::popcount(starts) - 1, static_cast<uint32_t>(std::countl_zero(starts))};
  }
  size_t get_run_begin(const Block& block, uint32_t run) const {
    return run == block.first_run ? 0 : runs_[run - 1].end;
  }

  const size_t capacity_;
  std::vector<Block> blocks_;
  MappedArray<Run> runs_;
  // Versions are stored as their XOR with the first, so the high halves are zero and take no memory as a
  // rule.
  MappedArray<uint32_t> high_versions_;
  Version first_version_ = 0;
  std::atomic<bool> has_high_versions_ = false;
  MappedArray<char> bytes_;
  uint32_t run_count_ = 0;
  uint32_t byte_count_ = 0;
};

}  // namespace driftless
