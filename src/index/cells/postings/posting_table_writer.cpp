#include "index/cells/postings/posting_table_writer.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

using Bucket = PostingTable::Bucket;

// A search reads a slot list whole, so a longer one is not used even if it is smaller.
constexpr size_t kMaxListedSlotCount = 96;
// At this mean occupancy, few entries are more than one bucket after their home.
constexpr size_t kEntriesPerTwoBuckets = 17;
// A list of so few slots is never larger than a tile map by more than a few bytes.
constexpr size_t kMaxShortListSlotCount = 10;
constexpr size_t kFlagBits = 2;
constexpr size_t kMaxTileMapBytes = PostingList::count_header_bytes(kMaxPartitionWordCount) +
                                    kMaxPartitionTileCount * (kFlagBits + kTileRowCount) / 8;
static_assert(kMaxTileMapBytes <= PostingTable::kMaxListBytes);

// What a tile takes in a body, by its lane count.
constexpr auto kTileBitCounts = [] {
  std::array<uint8_t, kTileRowCount + 1> counts{};
  for (size_t lane_count = 1; lane_count < counts.size(); ++lane_count) {
    const size_t is_multiple = lane_count > 1 && lane_count <= kMaxPackedLaneCount ? 1 : 0;
    const size_t is_wide = lane_count > 2 ? 1 : 0;
    counts[lane_count] = kFlagBits + count_lane_bits(1, is_multiple, is_wide, is_multiple & is_wide);
  }
  return counts;
}();

template <typename Value>
[[gnu::always_inline]] inline void store_unaligned(Value value, uint8_t* bytes, size_t index = 0) {
  std::memcpy(bytes + index * sizeof(Value), &value, sizeof(Value));
}

[[gnu::always_inline]] inline uint64_t pack_lanes(LaneMask lanes) {
  const LaneMask last_lane = std::bit_floor(lanes);
  uint64_t packed = 0;
  for (size_t index = 0; index < kMaxPackedLaneCount; ++index, lanes &= lanes - 1) {
    packed |= std::countr_zero(lanes | last_lane) << kLaneBits * index;
  }
  return packed;
}

// Encodes the body of one word, and clears the lanes of its tiles. Returns the body's end, and may overwrite
// 16 bytes beyond that.
[[gnu::always_inline]] inline uint8_t* encode_word(uint64_t tiles, LaneMask* word_lanes, uint8_t* body) {
  const size_t tile_count = std::popcount(tiles);
  uint64_t multiple = 0;
  uint64_t wide = 0;
  size_t bit_count = kFlagBits * tile_count;
  uint64_t pending_bits = 0;  // The incomplete 64 of the stream.
  store_unaligned(uint64_t{0}, body, 0);
  store_unaligned(uint64_t{0}, body, 1);
  for (uint64_t flag = 1; tiles != 0; tiles &= tiles - 1, flag *= 2) {
    const LaneMask lanes = std::exchange(word_lanes[std::countr_zero(tiles)], 0);
    const LaneMask later_lanes = lanes & (lanes - 1);
    uint64_t bits = lanes;
    size_t length = kTileRowCount;
    if ((later_lanes & (later_lanes - 1)) == 0) {
      const uint64_t pair_mask = -uint64_t{later_lanes != 0};
      bits = std::countr_zero(lanes) | (std::countr_zero(later_lanes) << kLaneBits & pair_mask);
      length = kLaneBits + (kLaneBits & pair_mask);
      multiple |= flag & pair_mask;
    } else {
      wide |= flag;
      if (static_cast<size_t>(std::popcount(lanes)) <= kMaxPackedLaneCount) {
        bits = pack_lanes(lanes);
        length = kMaxPackedLaneCount * kLaneBits;
        multiple |= flag;
      }
    }
    const size_t shift = bit_count % 64;
    pending_bits |= bits << shift;
    store_unaligned(pending_bits, body, bit_count / 64);
    pending_bits = (pending_bits & ((shift + length) / 64 - 1)) | bits >> 1 >> (63 - shift);
    bit_count += length;
  }
  store_unaligned(pending_bits, body, bit_count / 64);
  const unsigned __int128 flags = static_cast<unsigned __int128>(wide) << tile_count | multiple;
  for (const size_t index : {0, 1}) {
    store_unaligned(load_unaligned<uint64_t>(body, index) | static_cast<uint64_t>(flags >> 64 * index), body,
                    index);
  }
  return body + (bit_count + 7) / 8;
}

// Returns the size. It may overwrite 16 bytes beyond that.
[[gnu::always_inline]] inline size_t encode_tile_map(SlotSet& slots, unsigned words, uint8_t* output) {
  store_unaligned(static_cast<uint16_t>(words), output);
  const size_t word_count = std::popcount(words);
  uint8_t* const tile_words = output + sizeof(uint16_t);
  uint8_t* const offsets = tile_words + word_count * sizeof(uint64_t);
  uint8_t* body = output + PostingList::count_header_bytes(word_count);
  for (size_t rank = 0; rank < word_count; ++rank, words &= words - 1) {
    const size_t word = std::countr_zero(words);
    const uint64_t tiles = std::exchange(slots.tiles[word], 0);
    store_unaligned(tiles, tile_words, rank);
    store_unaligned(static_cast<uint16_t>(body - output), offsets, rank);
    body = encode_word(tiles, &slots.lanes[word * kWordTileCount], body);
  }
  store_unaligned(static_cast<uint16_t>(body - output), offsets, word_count);
  return body - output;
}

template <typename Visitor>
[[gnu::always_inline]] inline void visit_tiles(const SlotSet& slots, unsigned words, const Visitor& visit) {
  for (; words != 0; words &= words - 1) {
    const size_t word = std::countr_zero(words);
    for (uint64_t tiles = slots.tiles[word]; tiles != 0; tiles &= tiles - 1) {
      visit(word * kWordTileCount + std::countr_zero(tiles));
    }
  }
}

// get_body_bits returns the size of a tile map's bodies.
template <typename GetBodyBits>
[[gnu::always_inline]] inline bool prefers_slot_list(size_t slot_count, const unsigned& words,
                                                     const GetBodyBits& get_body_bits) {
  if (slot_count <= kMaxShortListSlotCount || slot_count > kMaxListedSlotCount) {
    return slot_count <= kMaxShortListSlotCount;
  }
  const size_t body_bits = get_body_bits();
  return slot_count * sizeof(Slot) <= PostingList::count_header_bytes(std::popcount(words)) + body_bits / 8;
}

struct ListForm {
  size_t size_bytes;
  bool is_tile_map;
};

[[DRIFTLESS_MULTIVERSIONED]] ListForm encode_set(SlotSet& slots, unsigned words, size_t slot_count,
                                                 uint8_t* output) {
  const auto count_body_bits = [&]() __attribute__((always_inline)) {
    size_t bit_count = 0;
    visit_tiles(
        slots, words, [&](size_t tile) __attribute__((always_inline)) {
          bit_count += kTileBitCounts[std::popcount(slots.lanes[tile])];
        });
    return bit_count;
  };
  if (!prefers_slot_list(slot_count, words, count_body_bits)) {
    return {encode_tile_map(slots, words, output), true};
  }
  size_t index = 0;
  visit_tiles(
      slots, words, [&](size_t tile) __attribute__((always_inline)) {
        LaneMask lanes = std::exchange(slots.lanes[tile], 0);
        do {
          store_unaligned(static_cast<Slot>(tile * kTileRowCount + std::countr_zero(lanes)), output, index++);
          lanes &= lanes - 1;
        } while (lanes != 0);
      });
  slots.tiles = {};
  return {slot_count * sizeof(Slot), false};
}

// Returns true only if encode_set() would choose a slot list.
[[DRIFTLESS_MULTIVERSIONED]] bool is_slot_list_certain(std::span<const Slot> slots) {
  unsigned words = 0;
  return prefers_slot_list(
      slots.size(), words, [&]() __attribute__((always_inline)) {
        unsigned tile_count = 1;
        unsigned word_bits = 1U << slots[0] / kWordSlotCount;
        for (size_t index = 1; index < slots.size(); ++index) {
          tile_count += (slots[index] ^ slots[index - 1]) >= kTileRowCount ? 1 : 0;
          word_bits |= 1U << slots[index] / kWordSlotCount;
        }
        words = word_bits;
        return tile_count * kTileBitCounts[1];
      });
}

// Returns the words of the set, which was empty. SlotSet::insert() would wait for its last store.
[[DRIFTLESS_MULTIVERSIONED]] unsigned fill_set(std::span<const Slot> slots, SlotSet& set) {
  constexpr uint64_t kByteGatheringFactor = 0x0102040810204080;  // Moves each byte's low bit to the top byte.
  std::array<uint8_t, kMaxPartitionTileCount> has_tile{};
#pragma GCC unroll 4
  for (const size_t slot : slots) {
    set.lanes[slot / kTileRowCount] |= LaneMask{1} << slot % kTileRowCount;
    has_tile[slot / kTileRowCount] = 1;
  }
  unsigned words = 0;
  for (size_t word = slots.front() / kWordSlotCount; word <= slots.back() / kWordSlotCount; ++word) {
    uint64_t tiles = 0;
    for (size_t index = 0; index < kWordTileCount / 8; ++index) {
      tiles |= load_unaligned<uint64_t>(&has_tile[word * kWordTileCount], index) * kByteGatheringFactor >>
               56 << 8 * index;
    }
    set.tiles[word] = tiles;
    words |= (tiles != 0 ? 1U : 0U) << word;
  }
  return words;
}

}  // namespace

uint8_t* PostingTableWriter::reserve_list(size_t size_bytes) {
  if (const size_t min_bytes = list_bytes_ + size_bytes; lists_.size() < min_bytes) {
    lists_.resize(2 * min_bytes);
  }
  return &lists_[list_bytes_];
}

void PostingTableWriter::add_bytes(TermKey key, std::span<const std::byte> bytes) {
  std::memcpy(reserve_list(bytes.size()), bytes.data(), bytes.size());
  DRIFTLESS_CHECK(!bytes.empty() && bytes.size() <= PostingTable::kMaxListBytes);
  entries_.push_back({key, static_cast<uint16_t>(2 * bytes.size())});
  list_bytes_ += bytes.size();
}

void PostingTableWriter::add_list(TermKey key, std::span<const Slot> slots) {
  if (is_slot_list_certain(slots)) {
    add_bytes(key, std::as_bytes(slots));
  } else {
    add_set(key, slot_set_, fill_set(slots, slot_set_), slots.size());
  }
}

void PostingTableWriter::add_set(TermKey key, SlotSet& slots, unsigned words, size_t slot_count) {
  const ListForm form =
      encode_set(slots, words, slot_count, reserve_list(kMaxTileMapBytes + 2 * sizeof(uint64_t)));
  entries_.push_back({key, static_cast<uint16_t>(2 * form.size_bytes + (form.is_tile_map ? 1 : 0))});
  list_bytes_ += form.size_bytes;
}

EncodedTable PostingTableWriter::finish_table() {
  const size_t home_bucket_count = 2 * entries_.size() / kEntriesPerTwoBuckets + 1;
  const auto find_position = [&](size_t free_position, TermKey key) {
    return std::max(free_position,
                    PostingTable::get_home_bucket(key, home_bucket_count) * Bucket::kEntryCount);
  };
  size_t end_position = 0;
  for (const Entry entry : entries_) {
    end_position = find_position(end_position, entry.key) + 1;
  }
  buckets_.assign(std::max(home_bucket_count, end_position / Bucket::kEntryCount + 1), {});
  const size_t bucket_bytes = std::span(buckets_).size_bytes();
  DRIFTLESS_CHECK(bucket_bytes + list_bytes_ <= UINT32_MAX);
  for (size_t position = 0, offset = bucket_bytes; const auto [key, form] : entries_) {
    position = find_position(position, key);
    Bucket& bucket = buckets_[position / Bucket::kEntryCount];
    const size_t entry = position++ % Bucket::kEntryCount;
    bucket.keys[entry] = key;
    bucket.forms[entry] = form;
    bucket.first_offset = entry == 0 ? offset : bucket.first_offset;
    offset += form / 2;
  }
  entries_.clear();
  return {buckets_, std::span(lists_).first(std::exchange(list_bytes_, 0)), home_bucket_count};
}

}  // namespace driftless
