// The rows of one partition that have one term, in the form that takes the least memory.
//
// A row is addressed by its slot: 64 times its tile, plus its lane. All fields are unaligned.
//   Slot list:  u16 count; u16 slots[count], ascending.
//   Tile map:   u16 words, with a bit for each 64 tiles that have the term; u64 tiles[n] and u16
//   code_offsets[n]
//               for those n words; then their bodies. A body is packed lanes, one code byte for each tile
//               with the term, and u64 lane masks. A code's high two bits select what its low bits are:
//                 0      the only lane;
//                 1      the index of a lane mask;
//                 2, 3   with the lower of those bits, how many u16 before the first code the packed lanes
//                 begin, less 1.
//               Packed lanes are a flag bit and then six bits a lane: two in a u16, or if the flag is set
//               five in a u32, which may repeat.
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
inline constexpr size_t kWordSlotCount = kWordTileCount * kTileRowCount;
inline constexpr size_t kMaxPartitionWordCount = 16;
inline constexpr size_t kMaxPartitionTileCount = kMaxPartitionWordCount * kWordTileCount;
inline constexpr size_t kMaxPartitionSlotCount = kMaxPartitionTileCount * kTileRowCount;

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

inline constexpr size_t kLaneBits = 6;
inline constexpr size_t kMaxPackedLaneCount = 5;
inline constexpr uint8_t kFirstMaskCode = 64;
inline constexpr uint8_t kFirstPackedCode = 128;

// The part of a tile map for 64 tiles.
struct PostingWord {
  uint64_t tiles;
  const uint8_t* codes;
};

inline constexpr auto kSingleLaneMasks = [] {
  std::array<LaneMask, kTileRowCount> masks{};
  for (size_t lane = 0; lane < masks.size(); ++lane) {
    masks[lane] = LaneMask{1} << lane;
  }
  return masks;
}();

// Returns the address of the eight bytes that decode_lanes() takes. Neither function has a branch, since
// codes are unpredictable.
[[gnu::always_inline]] inline const uint8_t* locate_lanes(uint8_t code, const uint8_t* codes,
                                                          size_t code_count) {
  const size_t mask_offset = code % kTileRowCount * sizeof(LaneMask);
  const uint8_t* packed =
      codes - sizeof(uint16_t) * (code % kFirstPackedCode + 1) * (code / kFirstPackedCode);
  const std::array<const uint8_t*, 4> addresses = {
      reinterpret_cast<const uint8_t*>(kSingleLaneMasks.data()) + mask_offset,
      codes + code_count + mask_offset, packed, packed};
  return addresses[code / kTileRowCount];
}

[[gnu::always_inline]] inline LaneMask decode_lanes(uint8_t code, const uint8_t* address) {
  const auto bits = load_unaligned<uint64_t>(address);
  const auto get_lane = [bits](size_t index) {
    return LaneMask{1} << (bits >> (1 + kLaneBits * index)) % kTileRowCount;
  };
  const LaneMask unpacked =
      get_lane(0) | get_lane(1) | ((get_lane(2) | get_lane(3) | get_lane(4)) & -(bits & 1));
  return bits ^ ((bits ^ unpacked) & -(uint64_t{code} / kFirstPackedCode));
}

// A view of encoded postings. It has no slots if bytes is null.
struct PostingList {
  size_t get_slot_count() const { return load_unaligned<uint16_t>(bytes); }
  Slot get_slot(size_t index) const { return load_unaligned<Slot>(bytes, 1 + index); }

  uint16_t get_words() const { return load_unaligned<uint16_t>(bytes); }
  // rank counts the words with the term, of which there are word_count.
  uint64_t get_tiles(size_t rank) const { return load_unaligned<uint64_t>(bytes + sizeof(uint16_t), rank); }
  PostingWord get_word(size_t rank, size_t word_count) const {
    return {get_tiles(rank),
            bytes + load_unaligned<uint16_t>(bytes + sizeof(uint16_t) + word_count * sizeof(uint64_t), rank)};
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
