// Applies a filter's conditions to the mask of a block. stages.inc includes it.

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void insert_position(size_t position, LaneMask* lanes) {
  lanes[position / kTileRowCount] |= LaneMask{1} << position % kTileRowCount;
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void insert_positions(std::span<const Slot> positions, LaneMask* lanes) {
#pragma GCC unroll 4
  for (const size_t position : positions) {
    insert_position(position, lanes);
  }
}

// Inserts at least the positions that lie in the tiles of mask.
[[DRIFTLESS_KERNEL, DRIFTLESS_NOINLINE]] void insert_masked_positions(std::span<const Slot> positions,
                                                                      const BlockMask& mask, LaneMask* lanes) {
  constexpr size_t kChunkPositionCount = 64;
  constexpr size_t kPrefetchedPositionCount = 512;
  constexpr size_t kUnrolledPositionCount = 4;
  const TileLookup lookup(mask.tiles.data());
  for (; positions.size() > kChunkPositionCount; positions = positions.subspan(kChunkPositionCount)) {
    const Slot* const later_positions = positions.data() + std::min(kPrefetchedPositionCount, positions.size() - kChunkPositionCount);
    prefetch_address(later_positions);
    prefetch_address(later_positions + kChunkPositionCount / 2);
    // The count of bits is unpredictable. Without a bit, this inserts the position after the chunk.
    uint64_t bits = lookup.test_slots(positions.data());
    do {
#pragma GCC unroll 4
      for (size_t index = 0; index < kUnrolledPositionCount; ++index) {
        insert_position(positions[std::countr_zero(bits)], lanes);
        bits &= bits - 1;
      }
    } while (bits != 0);
  }
  insert_positions(positions, lanes);
}

// Keeps only the positions of the lists. Requires !mask.has_lanes.
[[DRIFTLESS_KERNEL]] void retain_few_positions(std::span<const std::span<const Slot>> lists, BlockMask& mask) {
  std::array<uint64_t, kMaxPartitionWordCount> listed_tiles{};
  for (const std::span<const Slot> positions : lists) {
    for (const size_t position : positions) {
      const size_t tile = position / kTileRowCount;
      listed_tiles[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
      mask.lanes[tile] = 0;
    }
  }
  for (const std::span<const Slot> positions : lists) {
    insert_positions(positions, mask.lanes.data());
  }
  for (size_t word = 0; word < listed_tiles.size(); ++word) {
    mask.tiles[word] &= listed_tiles[word];
  }
}

// Returns the indexes of the cache lines of a bitmap that have a tile of mask. The result lies in buffer.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline std::span<const uint8_t> list_mask_lines(const BlockMask& mask,
    std::array<uint8_t, kMaxPartitionTileCount / kLineTileCount>& buffer) {
  size_t count = 0;
  for (size_t first_line = 0; first_line < buffer.size(); first_line += sizeof(CacheLine)) {
    uint64_t lines = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      lines |= compare_at_least(load<Bytes>(&mask.tiles, first_line / sizeof(Bytes) + part), Bytes{} + 1) << part * sizeof(Bytes);
    }
    for (; lines != 0; lines &= lines - 1) {
      buffer[count++] = first_line + std::countr_zero(lines);
    }
  }
  return {buffer.data(), count};
}

// In those lines, first inverts the bits of inverted_lanes.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline void insert_bitmap(const LaneMask* bitmap, std::span<const uint8_t> lines,
    LaneMask inverted_lanes, LaneMask* lanes) {
  for (const size_t line : lines) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const size_t index = line * kPartCount + part;
      store((load<LaneMasks>(lanes, index) ^ inverted_lanes) | load<LaneMasks>(bitmap, index), lanes, index);
    }
  }
}

[[DRIFTLESS_KERNEL]] void restrict_mask(const BlockCondition& condition, BlockMask& mask) {
  // Up to here, visiting the positions twice is faster than visiting the mask's lines.
  constexpr size_t kMaxFewPositionCount = 200;
  size_t position_count = 0;
  for (const std::span<const Slot> positions : condition.lists) {
    position_count += positions.size();
  }
  if (!mask.has_lanes && condition.bitmaps.empty() && condition.duplicate_bitmap == nullptr &&
      position_count <= kMaxFewPositionCount) {
    retain_few_positions(condition.lists, mask);
    mask.has_lanes = true;
    return;
  }
  std::array<uint8_t, kMaxPartitionTileCount / kLineTileCount> line_buffer;
  const std::span<const uint8_t> lines = list_mask_lines(mask, line_buffer);
  // Only those lines are initialized, and only they affect the result.
  alignas(64) std::array<LaneMask, kMaxPartitionTileCount> lanes;
  for (const size_t line : lines) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      store(LaneMasks{}, &lanes, line * kPartCount + part);
    }
  }
  const bool is_sparse = position_count > 0 && mask.count_tiles() <= kMaxSparseMaskTileCount;
  for (const std::span<const Slot> positions : condition.lists) {
    is_sparse ? insert_masked_positions(positions, mask, lanes.data()) : insert_positions(positions, lanes.data());
  }
  for (const LaneMask* const bitmap : condition.bitmaps) {
    insert_bitmap(bitmap, lines, 0, lanes.data());
  }
  if (condition.duplicate_bitmap != nullptr) {
    insert_bitmap(condition.duplicate_bitmap, lines, ~LaneMask{0}, lanes.data());
  }
  const LaneMask initial_lanes = mask.has_lanes ? 0 : ~LaneMask{0};
  static_assert(std::endian::native == std::endian::little);
  auto* const line_tiles = reinterpret_cast<uint8_t*>(mask.tiles.data());
  for (const size_t line : lines) {
    uint32_t tiles = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      const size_t index = line * kPartCount + part;
      const LaneMasks kept_lanes = (load<LaneMasks>(&mask.lanes, index) | initial_lanes) & load<LaneMasks>(&lanes, index);
      store(kept_lanes, &mask.lanes, index);
      tiles |= find_nonzero_masks(kept_lanes) << part * kLineTileCount / kPartCount;
    }
    line_tiles[line] &= tiles;
  }
  mask.has_lanes = true;
}
