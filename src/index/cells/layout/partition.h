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
// A group of tiles is a cache line of their cones, and then their centers as the dot product instructions
// read them, with one line for every four axes.
inline constexpr size_t kGroupTileCount = 16;
inline constexpr size_t kLineAxisCount = 4;

struct alignas(64) CacheLine : std::array<int8_t, 64> {};

// A cone around a tile's center that contains its rows.
struct TileCone {
  static constexpr float kCosineScale = 32767;
  static constexpr float kInverseNormScale = 1 << 22;  // Centers have a norm of about 127.

  uint16_t inverse_center_norm;
  int16_t min_cosine;  // Of a row's angle to the center, rounded down.
};

// The same cosine for each quad of a tile, times kQuadCosineScale. Zero stands for any angle.
using QuadCosines = std::array<uint8_t, kTileQuadCount>;
inline constexpr float kQuadCosineScale = 255;

// The slots of one cell in a partition. They begin with a tile, and have no gap.
struct CellRange {
  uint32_t get_first_slot() const { return first_tile * kTileRowCount; }
  uint32_t get_end_tile() const { return first_tile + (slot_count + kTileRowCount - 1) / kTileRowCount; }
  // Returns the index of slot in the arrays of the partition, which pad a cell only to a whole quad.
  uint32_t get_element(uint32_t slot) const { return first_element + slot - get_first_slot(); }

  uint32_t cell;
  uint32_t first_tile;
  uint32_t first_element;
  uint32_t slot_count;
  uint32_t coordinate_offset = 0;  // In the partition's coordinates.
  uint32_t axis_count = 0;         // kShortAxisCount if the other coordinates of all its rows are zero.
};

struct TileCell {
  uint8_t cell;
  uint8_t range_index;
};

// Immutable once built, except for its flags. The other arrays lie within `bytes`, which the layout owns.
struct Partition {
  // Returns null for a slot that does not exist.
  const CellRange* find_range(uint32_t slot) const;
  // True in a small layout, where most cells have only a tile or a few. A search then goes by tiles, because
  // a loop over the ranges would cost more than all its other work there.
  bool is_mixed() const { return ranges.size() > kMaxCellCount / 2; }
  const CacheLine* get_group(size_t group) const {
    return groups + group * (axis_count / kLineAxisCount + 1);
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

  PostingTable postings;
  std::vector<CellRange>
      ranges;  // Every search reads these, and the heap keeps those of all partitions close.
  const CacheLine* groups = nullptr;
  const TileCell* tile_cells = nullptr;       // By tile, and padded with zeros to whole words.
  const QuadCosines* quad_cosines = nullptr;  // By tile.
  const int8_t* coordinates = nullptr;        // By range and slot.
  const LayoutEntry* entries = nullptr;       // By element.
  uint32_t axis_count = 0;
  uint32_t tile_count = 0;
  uint32_t first_tile = 0;  // In the layout. A multiple of kWordTileCount.
  float max_norm = 0;       // Of any row's coordinates.
  mutable std::atomic<bool> is_damaged = false;
  mutable std::atomic<bool> is_vacated = false;  // It is damaged, and a search has seen all its rows deleted.

  FingerprintArray fingerprints;
  const uint32_t* duplicate_offsets = nullptr;
  const LayoutEntry* duplicates = nullptr;
  size_t duplicate_count = 0;
  std::span<const std::byte> bytes;
  uint64_t checksum = 0;
};

}  // namespace driftless
