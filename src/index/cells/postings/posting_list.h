// The rows of one partition that have one term, in the form that takes the least memory.
//
// A row is addressed by its slot: 64 times its tile, plus its lane. All fields are unaligned.
//   Slot list:  u16 slots[], ascending.
//   Tile map:   u16 words, with a bit for each 64 tiles that have the term; u64 tiles[n] for those n words;
//               u16 offsets[n + 1] of their bodies, and of the end; and the bodies.
//   Body:       A bit stream for the m tiles of a word: m bits `multiple`, m bits `wide`, and the lanes of
//   each
//               tile. Those two bits select the form of the lanes:
//                 neither     one lane of 6 bits
//                 multiple    two lanes
//                 both        four lanes, of which the last may repeat
//                 wide        a mask of 64 bits
// So a tile map yields any tile's rows in constant time, and reading it never costs more than its tiles do,
// however frequent the term is.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "index/prefetch.h"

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

// Returns 64 bits. It reads the 16 bytes from the first of them on.
[[gnu::always_inline]] inline uint64_t load_bits(const uint8_t* bytes, size_t first_bit) {
  return load_unaligned<unsigned __int128>(bytes + first_bit / 8) >> first_bit % 8;
}

inline constexpr size_t kLaneBits = 6;
inline constexpr size_t kMaxPackedLaneCount = 4;

// Returns the bits that the lanes of tile_count tiles take, given how many have each flag and both.
constexpr size_t count_lane_bits(size_t tile_count, size_t multiple_count, size_t wide_count,
                                 size_t both_count) {
  return kLaneBits * (tile_count + multiple_count + 2 * both_count) +
         (kTileRowCount - kLaneBits) * (wide_count - both_count);
}

// The part of a tile map for 64 tiles.
class PostingWord {
 public:
  [[gnu::always_inline]] PostingWord(uint64_t tiles, const uint8_t* body)
      : tiles_(tiles),
        body_(body),
        tile_count_(std::popcount(tiles)),
        multiple_(load_unaligned<uint64_t>(body)),
        wide_(load_bits(body, tile_count_)) {}

  // The word must have the tile. It has no branch, since the forms are unpredictable.
  [[gnu::always_inline]] LaneMask get_lanes(size_t tile) const {
    const size_t rank = count_bits_below(tiles_, tile);
    const uint64_t earlier_multiple = multiple_ & ((uint64_t{1} << rank) - 1);
    const uint64_t bits =
        load_bits(body_, 2 * tile_count_ + count_lane_bits(rank, std::popcount(earlier_multiple),
                                                           count_bits_below(wide_, rank),
                                                           std::popcount(earlier_multiple & wide_)));
    // Unlike a shift, a rotation needs no copy of its operand.
    const auto move_to_lane = [bits](uint64_t bit, int index) {
      return bit << std::rotr(bits, static_cast<int>(kLaneBits) * index) % kTileRowCount;
    };
    const uint64_t is_multiple = multiple_ >> rank & 1;
    const uint64_t is_wide = wide_ >> rank & 1;
    const LaneMask lanes = move_to_lane(1, 0) | move_to_lane(is_multiple, 1) | move_to_lane(is_wide, 2) |
                           move_to_lane(is_wide, 3);
    return lanes ^ ((lanes ^ bits) & -(is_wide & ~is_multiple));
  }

 private:
  uint64_t tiles_;
  const uint8_t* body_;
  size_t tile_count_;
  uint64_t multiple_;  // By rank, like the next. The bits from tile_count_ on are arbitrary.
  uint64_t wide_;
};

// A view of encoded postings. It has no slots if bytes is null.
struct PostingList {
  bool is_tile_map() const { return form % 2 != 0; }
  size_t get_slot_count() const { return form / 2 / sizeof(Slot); }
  Slot get_slot(size_t index) const { return load_unaligned<Slot>(bytes, index); }
  // Returns the index of the first slot from min_slot on, or of the last if there is none.
  [[gnu::always_inline]] size_t find_slot_index(size_t min_slot) const {
    size_t index = 0;
    for (size_t count = get_slot_count(); count > 1; count -= count / 2) {
      index += count / 2 & -size_t{get_slot(index + count / 2 - 1) < min_slot};
    }
    return index;
  }

  uint16_t get_words() const { return load_unaligned<uint16_t>(bytes); }
  const uint8_t* get_tile_words() const { return bytes + sizeof(uint16_t); }
  // rank counts the words with the term.
  uint64_t get_tiles(size_t rank) const { return load_unaligned<uint64_t>(get_tile_words(), rank); }
  [[gnu::always_inline]] std::span<const uint8_t> get_body(size_t rank) const {
    const uint8_t* const offsets = get_tile_words() + std::popcount(get_words()) * sizeof(uint64_t);
    return {bytes + load_unaligned<uint16_t>(offsets, rank),
            bytes + load_unaligned<uint16_t>(offsets, rank + 1)};
  }
  static constexpr size_t count_header_bytes(size_t word_count) {
    return 2 * sizeof(uint16_t) + word_count * (sizeof(uint64_t) + sizeof(uint16_t));
  }

  [[gnu::always_inline]] bool has_tile(size_t tile) const {
    // Without the word, it reads other bytes of the list or after it.
    const size_t word = tile / kWordTileCount;
    return (get_words() >> word & get_tiles(count_bits_below(get_words(), word)) >> tile % kWordTileCount &
            1) != 0;
  }
  // These two require has_tile(). The first guesses where in the body the lanes are.
  [[gnu::always_inline]] void prefetch_lanes(size_t tile) const {
    const std::span<const uint8_t> body = get_body(count_bits_below(get_words(), tile / kWordTileCount));
    prefetch_line(body.data());
    prefetch_line(body.data() + body.size() * (tile % kWordTileCount + 1) / kWordTileCount);
  }
  [[gnu::always_inline]] LaneMask get_lanes(size_t tile) const {
    const size_t rank = count_bits_below(get_words(), tile / kWordTileCount);
    return PostingWord(get_tiles(rank), get_body(rank).data()).get_lanes(tile % kWordTileCount);
  }

  // The rest work for both forms.
  [[gnu::always_inline]] void prefetch_header() const {
    constexpr size_t kLineBytes = 64;
    if (bytes != nullptr) {
      const size_t last_byte = std::min<size_t>(form / 2, count_header_bytes(kMaxPartitionWordCount)) - 1;
      prefetch_line(bytes);
      prefetch_line(bytes + std::min(kLineBytes, last_byte));
      prefetch_line(bytes + std::min(2 * kLineBytes, last_byte));
    }
  }
  bool contains(Slot slot) const;
  // Writes the slots that are also in selection, in order, and returns their count. output must have room for
  // all of selection, plus one.
  size_t select_slots(const SlotSet& selection, Slot* output) const;

  const uint8_t* bytes;
  uint16_t form;  // As in PostingTable::Bucket.
};

}  // namespace driftless
