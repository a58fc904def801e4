// The posting lists of a layout's attribute bins, in the order of its slots.
//
// They rule out nearly all rows that a filter rejects, at a cost per row of the selected bins. A row that
// they keep still has to be tested on its segment's attribute tables.
//
// A block is up to 65,536 positions. Each partition is a block whose positions are its slots, and there a
// duplicate list has the attributes of all its rows. Those rows also have positions of their own, in further
// blocks. A block stores its positions ordered by bin, so that a range of bins is one array.
//
// Where rows form long runs, as the passages of documents do, the last blocks have a position for each run. A
// condition has far fewer postings there, so a whole filter can be evaluated before the scan.
#pragma once

#include <atomic>

#include "index/attributes/attribute_bins.h"
#include "index/cells/postings/posting_list.h"
#include "index/layout/layout.h"

namespace driftless {

struct CellKernels;

// A cache line of a bitmap has this many tiles.
inline constexpr size_t kLineTileCount = 8;

// Consecutive rows of one segment that have the same bins.
struct RowRun {
  LayoutEntry first_row;
  uint32_t row_count;
};

size_t count_run_rows(std::span<const RowRun> runs);

// One condition in one FilterIndex.
struct IndexedCondition {
  BinSelection bins;
  absl::InlinedVector<uint32_t, 2> bitmaps;  // Of those bins that have one instead of a list.
  // Estimates of the share of the rows that it keeps, and of the list elements that it reads for each tile.
  double kept_share = 1;
  double listed_count_per_tile = 0;
};

// The positions of one block that remain. A tile is 64 positions.
struct BlockMask {
  void reset_tiles(size_t tile_count);
  void retain_words(uint32_t words) {
    for (size_t word = 0; word < tiles.size(); ++word) {
      tiles[word] &= -uint64_t{words >> word & 1};
    }
  }
  size_t count_tiles() const;
  // Returns a bit for each word with a tile.
  uint32_t get_words() const;
  bool has_tile(size_t tile) const {
    return (tiles[tile / kWordTileCount] >> tile % kWordTileCount & 1) != 0;
  }
  LaneMask get_lanes(size_t tile) const {
    return !has_tile(tile) ? 0 : has_lanes ? lanes[tile] : ~LaneMask{0};
  }
  // Keeps only the tiles of these candidates, which it has.
  template <typename Candidate>
  void assign_tiles(std::span<Candidate> candidates) {
    tiles = {};
    for (const Candidate& candidate : candidates) {
      tiles[candidate.tile / kWordTileCount] |= uint64_t{1} << candidate.tile % kWordTileCount;
    }
  }

  std::array<uint64_t, kMaxPartitionWordCount> tiles;
  bool has_lanes;        // Otherwise, all positions of the tiles remain.
  size_t applied_count;  // Of the search's conditions.
  alignas(64) std::array<LaneMask, kMaxPartitionTileCount> lanes;  // Valid only for the tiles.
};

// The positions of one block that a condition keeps: those in a list or a bitmap, or all others.
struct BlockCondition {
  absl::InlinedVector<std::span<const Slot>, 8> lists;
  absl::InlinedVector<const LaneMask*, 2> bitmaps;  // By tile, and padded to whole cache lines.
  // Set only if the condition is negated. The slots of duplicate lists stay, since those may have other rows.
  const LaneMask* duplicate_bitmap = nullptr;
};

// Immutable once built, except for is_damaged().
class FilterIndex {
 public:
  static constexpr size_t kBlockPositionCount = kMaxPartitionTileCount * kTileRowCount;

  // Loads what look_up_condition() will read into the cache, with the misses of all indexes overlapping.
  static void prefetch_lookups(std::span<const FilterIndex* const> indexes, const Condition& condition);
  // Returns nothing if the index has no postings for the condition's field.
  std::optional<IndexedCondition> look_up_condition(const Condition& condition) const;
  // Starts to load what locate_condition() reads, and the beginning of its lists.
  void prefetch_condition(const IndexedCondition& condition, size_t block) const;
  // Starts to load the condition's bitmaps for the tiles of mask.
  void prefetch_bitmaps(const IndexedCondition& condition, size_t block, const BlockMask& mask) const;
  BlockCondition locate_condition(const IndexedCondition& condition, size_t block) const;

  bool has_runs() const { return !runs_.empty(); }
  // Returns the runs that no condition rejects, or nothing if they have more than max_row_count rows.
  // Requires has_runs().
  std::optional<std::vector<RowRun>> select_runs(std::span<const IndexedCondition* const> conditions,
                                                 size_t max_row_count, const CellKernels& kernels) const;

  // The runs fill this many blocks.
  double get_run_block_count() const { return static_cast<double>(runs_.size()) / kBlockPositionCount; }

  double get_mean_tile_row_count() const {
    return static_cast<double>(row_count_) / static_cast<double>(tile_count_);
  }
  size_t get_tile_count(size_t block) const { return blocks_[block].tile_count; }
  // Returns the position of the partition's first duplicate, plus kBlockPositionCount times its block.
  size_t locate_duplicates(size_t partition) const { return duplicate_positions_[partition]; }

  size_t get_size_bytes() const;
  // Verifies the part that check_number selects. After a mismatch, is_damaged() is true, and no other method
  // may be called.
  void verify_part(size_t check_number) const;
  bool is_damaged() const { return is_damaged_.load(std::memory_order_relaxed); }

 private:
  friend class FilterIndexBuilder;
  friend class FilterIndexTestPeer;

  static constexpr uint32_t kGroupBinCount = 64;

  // The arrays lie within `bytes`, which the layout owns.
  struct Block {
    // A bitmap fills whole cache lines.
    static size_t count_bitmap_words(size_t tile_count) {
      return (tile_count + kLineTileCount - 1) / kLineTileCount * kLineTileCount;
    }
    const LaneMask* get_bitmap(size_t index) const {
      return bitmaps + index * count_bitmap_words(tile_count);
    }

    // After those of bitmap_bins_ follows one of the duplicate lists' slots.
    const LaneMask* bitmaps = nullptr;
    // For each bin, a zero bit for each of its positions, and then a one.
    const uint64_t* list_lengths = nullptr;
    const Slot* positions = nullptr;
    size_t tile_count = 0;
    std::span<const std::byte> bytes;
    uint64_t checksum = 0;
  };
  struct BitmapBin {
    uint32_t bin;
    uint32_t occurrence_count;
  };

  size_t get_group_index(size_t group, size_t block) const { return group * blocks_.size() + block; }
  // Returns where the bin begins in the block's positions. It may be the bin after the last.
  uint32_t find_list_offset(uint32_t bin, size_t block) const;
  uint64_t compute_checksum() const;

  AttributeBins bins_;
  size_t row_count_ = 0;
  size_t tile_count_ = 0;               // Of all blocks of rows.
  std::vector<BitmapBin> bitmap_bins_;  // Ascending.
  std::vector<Block> blocks_;
  // The list offset of every kGroupBinCount-th bin. A search reads those of all blocks, so they are adjacent.
  std::vector<uint32_t> group_offsets_;
  std::vector<size_t> duplicate_positions_;
  std::vector<RowRun> runs_;
  size_t first_run_block_ = 0;
  uint64_t checksum_ = 0;  // Of everything but the blocks.
  mutable std::atomic<bool> is_damaged_ = false;
};

}  // namespace driftless
