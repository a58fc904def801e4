// Up to 65,536 rows of a few cells, with everything that a search reads about them.
//
// Each cell's rows are ordered so that the 64 of a tile point in similar directions, and a tile's rows by
// their angle to its center. A search that barely reaches a tile then needs only its last rows.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "index/cells/layout/vector_fingerprint.h"
#include "index/cells/postings/posting_table.h"
#include "index/layout/layout.h"

namespace driftless {

// Four consecutive rows are a quad. With 16 axes, its coordinates fill a cache line.
inline constexpr size_t kQuadRowCount = 4;
inline constexpr size_t kTileQuadCount = kTileRowCount / kQuadRowCount;
// Most cells of a fitted model use only this many of their axes.
inline constexpr size_t kShortAxisCount = 8;
// A cone block is a cache line of 16 cones, and then their centers as the dot product instructions read them,
// with one line for every four axes. Each group of tiles has one, and so do the words of each cell range.
inline constexpr size_t kGroupTileCount = 16;
static_assert(kGroupTileCount == kMaxPartitionWordCount);
inline constexpr size_t kLineAxisCount = 4;

struct alignas(64) CacheLine : std::array<int8_t, 64> {};

// A cone around the center of a tile or a word that contains its rows.
struct TileCone {
  static constexpr float kCosineScale = 32767;
  static constexpr float kInverseNormScale = 1 << 22;  // Centers have a norm of about 127.

  uint16_t inverse_center_norm;
  int16_t min_cosine;  // Of a row's angle to the center, rounded down.
};

// For each quad of a tile, by how much its rows are nearer to the center than the cone's surface. It is in
// radians times kQuadAngleScale, and rounded down.
using QuadAngles = std::array<uint8_t, kTileQuadCount>;
inline constexpr float kQuadAngleScale = 256;

// The slots of one cell in a partition. They begin with a tile, and have no gap.
struct CellRange {
  uint32_t get_first_slot() const { return first_tile * kTileRowCount; }
  uint32_t get_end_tile() const { return first_tile + (slot_count + kTileRowCount - 1) / kTileRowCount; }
  // Returns a bit for each word that has slots of the range.
  uint32_t get_words() const {
    return (2U << (get_end_tile() - 1) / kWordTileCount) - (1U << first_tile / kWordTileCount);
  }
  // Returns the index of slot in the arrays of the partition, which pad a cell only to a whole quad.
  uint32_t get_element(uint32_t slot) const { return first_element + slot - get_first_slot(); }

  uint32_t cell;
  uint32_t first_tile;
  uint32_t first_element;
  uint32_t slot_count;
  uint32_t coordinate_offset = 0;  // In the partition's coordinates.
  uint32_t axis_count = 0;         // kShortAxisCount if the other coordinates of all its rows are zero.
};

inline constexpr size_t kMaxUnmixedRangeCount = kMaxCellCount / 2;

struct TileCell {
  uint8_t cell;
  uint8_t range_index;
};

// Immutable once built, except for its flags. The layout owns its word cones, and `bytes`, within which the
// other arrays lie.
struct Partition {
  // Returns null for a slot that does not exist.
  [[gnu::always_inline]] const CellRange* find_range(uint32_t slot) const {
    if (slot / kTileRowCount >= tile_count) {
      return nullptr;
    }
    // Unlike tile_cells, word_ranges stays in the cache.
    const CellRange* range = &ranges[is_mixed() ? tile_cells[slot / kTileRowCount].range_index
                                                : word_ranges[slot / kWordSlotCount]];
    // One condition is more predictable than two.
    for (const CellRange* const last = &ranges.back();
         (range != last) & (range[range != last ? 1 : 0].get_first_slot() <= slot);) {
      ++range;
    }
    return slot - range->get_first_slot() < range->slot_count ? range : nullptr;
  }
  // True in a small layout, where most cells have only a tile or a few. A search then goes by tiles, because
  // a loop over the ranges would cost more than all its other work there.
  bool is_mixed() const { return ranges.size() > kMaxUnmixedRangeCount; }
  size_t count_words() const { return (tile_count + kWordTileCount - 1) / kWordTileCount; }
  size_t get_block_line_count() const { return axis_count / kLineAxisCount + 1; }
  const CacheLine* get_group(size_t group) const { return groups + group * get_block_line_count(); }
  // Requires !is_mixed().
  const CacheLine* get_word_cones(size_t range_index) const {
    return word_cones + range_index * get_block_line_count();
  }
  std::span<const CacheLine> list_word_cones() const {
    return {word_cones, is_mixed() ? 0 : ranges.size() * get_block_line_count()};
  }
  const int8_t* locate_coordinates(const CellRange& range, uint32_t slot) const {
    return coordinates + range.coordinate_offset + size_t{slot - range.get_first_slot()} * range.axis_count;
  }
  CellCoordinates get_coordinates(const CellRange& range, uint32_t slot) const {
    CellCoordinates values{};
    std::copy_n(locate_coordinates(range, slot), range.axis_count, values.begin());
    return values;
  }
  // Returns the rows of a slot, ordered by ID.
  std::span<const LayoutEntry> get_rows(uint32_t element) const {
    const LayoutEntry& entry = entries[element];
    if (!entry.is_duplicate_list()) {
      return {&entry, 1};
    }
    return {duplicates + duplicate_offsets[entry.get_list_index()],
            duplicates + duplicate_offsets[entry.get_list_index() + 1]};
  }

  uint64_t compute_checksum() const;
  // After a mismatch, is_damaged is true, and the arrays must not be read.
  bool verify_checksum() const;
  void mark_damaged() const;

  // A scan reads the first two cache lines.
  alignas(64) std::vector<CellRange> ranges;
  const CacheLine* word_cones = nullptr;
  PostingTable postings;
  uint32_t axis_count = 0;
  uint32_t tile_count = 0;
  float max_norm = 0;                            // Of any row's coordinates.
  mutable std::atomic<bool> is_damaged = false;  // Only mark_damaged() sets it.
  mutable std::atomic<bool> is_vacated = false;  // It is damaged, and no snapshot sees any of its rows.

  std::array<uint8_t, kMaxPartitionWordCount> word_ranges{};  // The index of each word's first range.
  const CacheLine* groups = nullptr;
  const TileCell* tile_cells = nullptr;     // By tile, and padded with zeros to whole words.
  const QuadAngles* quad_angles = nullptr;  // By tile.
  const int8_t* coordinates = nullptr;      // By range and slot.
  const LayoutEntry* entries = nullptr;     // By element.
  uint32_t first_tile = 0;                  // In the layout. A multiple of kWordTileCount.
  FingerprintArray fingerprints;
  const uint32_t* duplicate_offsets = nullptr;
  const LayoutEntry* duplicates = nullptr;
  size_t duplicate_count = 0;
  std::span<const std::byte> bytes;
  uint64_t checksum = 0;
  std::atomic<bool>* is_layout_damaged = nullptr;  // See CellLayout::has_damaged_partition.
};

}  // namespace driftless
