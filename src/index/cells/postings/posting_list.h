// The rows of one partition that have one term, in the form that takes the least memory.
//
// A row is addressed by its slot: 64 times its tile, plus its lane. All fields are unaligned.
//   Slot list:  u16 count; u16 slots[count], ascending.
//   Tile map:   u16 words, with a bit for each 64 tiles that have the term; u64 tiles[n] and u16
//   body_offsets[n]
//               for those n words; then their bodies. A body has one byte for each tile with the term. A byte
//               below 64 is the only lane, and any other is 64 plus an index among the u64 lane masks that
//               follow.
// So a tile map yields any tile's rows in constant time, and reading it never costs more than its tiles do,
// however frequent the term is.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

namespace driftless {

inline constexpr size_t kTileRowCount = 64;
inline constexpr size_t kWordTileCount = 64;
inline constexpr size_t kMaxPartitionWordCount = 16;
inline constexpr size_t kMaxPartitionTileCount = kMaxPartitionWordCount * kWordTileCount;

using Slot = uint16_t;
using LaneMask = uint64_t;

// A set of the slots of one partition.
struct SlotSet {
  void insert(Slot slot) {
    const size_t tile = slot / kTileRowCount;
    lanes[tile] |= LaneMask{1} << slot % kTileRowCount;
    tiles[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
  }
  bool contains(Slot slot) const { return (lanes[slot / kTileRowCount] >> slot % kTileRowCount & 1) != 0; }

  std::array<LaneMask, kMaxPartitionTileCount> lanes{};
  std::array<uint64_t, kMaxPartitionWordCount> tiles{};  // Those with a slot.
};

template <typename Value>
[[gnu::always_inline]] inline Value load_unaligned(const uint8_t* bytes, size_t index = 0) {
  Value value;
  std::memcpy(&value, bytes + index * sizeof(Value), sizeof(Value));
  return value;
}

// Calls visit with the index of each set bit, in order.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_bits(uint64_t bits, const Visitor& visit) {
  for (; bits != 0; bits &= bits - 1) {
    visit(static_cast<size_t>(std::countr_zero(bits)));
  }
}

// Counts the set bits below index, which is below 64.
[[gnu::always_inline]] inline size_t count_bits_below(uint64_t bits, size_t index) {
  return std::popcount(bits & ((uint64_t{1} << index) - 1));
}

// The part of a tile map for 64 tiles.
struct PostingWord {
  uint64_t tiles;
  const uint8_t* body;
};

// A view of encoded postings. It has no slots if bytes is null.
struct PostingList {
  size_t get_slot_count() const { return load_unaligned<uint16_t>(bytes); }
  Slot get_slot(size_t index) const { return load_unaligned<Slot>(bytes, 1 + index); }

  uint16_t get_words() const { return load_unaligned<uint16_t>(bytes); }
  // rank counts the words with the term, of which there are word_count.
  PostingWord get_word(size_t rank, size_t word_count) const {
    const uint8_t* tiles = bytes + sizeof(uint16_t);
    return {load_unaligned<uint64_t>(tiles, rank),
            bytes + load_unaligned<uint16_t>(tiles + word_count * sizeof(uint64_t), rank)};
  }

  // These two work for both forms.
  bool contains(Slot slot) const;
  // Writes the slots that are also in selection, in order, and returns their count. output must have room for
  // all of selection, plus one.
  size_t select_slots(const SlotSet& selection, Slot* output) const;

  const uint8_t* bytes = nullptr;
  bool is_tile_map = false;
};

}  // namespace driftless
