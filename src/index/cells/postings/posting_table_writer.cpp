#include "index/cells/postings/posting_table_writer.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

using Bucket = PostingTable::Bucket;

// A search reads a slot list whole, so a longer one is not used even if it is smaller.
constexpr size_t kMaxListedSlotCount = 96;
// At this mean occupancy, about a third of the buckets are full.
constexpr size_t kEntriesPerBucket = 6;
constexpr size_t kWordHeaderBytes = sizeof(uint64_t) + sizeof(uint16_t);
constexpr size_t kMaxTileMapBytes = sizeof(uint16_t) + kMaxPartitionWordCount * kWordHeaderBytes +
                                    kMaxPartitionTileCount * (1 + sizeof(LaneMask));
static_assert(kMaxTileMapBytes <= UINT16_MAX);

// The bytes that a tile takes in a tile map, by its lane count.
constexpr auto kTileBytes = [] {
  std::array<uint8_t, kTileRowCount + 1> sizes{};
  for (size_t lane_count = 1; lane_count < sizes.size(); ++lane_count) {
    sizes[lane_count] =
        1 + (lane_count > 1 ? 2 : 0) + (lane_count > 2 ? 2 : 0) + (lane_count > kMaxPackedLaneCount ? 4 : 0);
  }
  return sizes;
}();

template <typename Value>
[[gnu::always_inline]] inline void store_unaligned(Value value, uint8_t* bytes, size_t index = 0) {
  std::memcpy(bytes + index * sizeof(Value), &value, sizeof(Value));
}

// Takes two to five lanes.
[[gnu::always_inline]] inline uint32_t pack_lanes(LaneMask lanes) {
  const LaneMask last_lane = std::bit_floor(lanes);
  uint32_t packed = std::popcount(lanes) > 2 ? 1 : 0;
  for (size_t index = 0; index < kMaxPackedLaneCount; ++index, lanes &= lanes - 1) {
    packed |= std::countr_zero(lanes | last_lane) << (1 + kLaneBits * index);
  }
  return packed;
}

struct PackedTile {
  LaneMask lanes;
  size_t unit_count;  // Of u16, from its lanes to the first code.
};

struct EncodedWord {
  uint64_t tiles;
  uint8_t* first_code;
  uint8_t* end;
};

// Encodes the body of the first word of `tiles`, and removes its tiles. It may overwrite kWordTileCount bytes
// beyond the end.
[[gnu::always_inline]] inline EncodedWord encode_word(std::span<const TileLanes>& tiles, uint8_t* output) {
  // The tiles are first sorted by the form of their lanes, so that no branch depends on that.
  std::array<uint8_t, kWordTileCount> codes;
  std::array<LaneMask, kWordTileCount> masks;
  std::array<PackedTile, kWordTileCount> packed_tiles;
  uint64_t tile_bits = 0;
  size_t code_count = 0;
  size_t mask_count = 0;
  size_t packed_count = 0;
  size_t packed_unit_count = 0;
  const size_t last_tile = tiles.front().tile | (kWordTileCount - 1);
  do {
    const LaneMask lanes = tiles[code_count].lanes;
    tile_bits |= uint64_t{1} << tiles[code_count].tile % kWordTileCount;
    const size_t lane_count = std::popcount(lanes);
    const size_t is_mask = lane_count > kMaxPackedLaneCount;
    const size_t is_packed = size_t{lane_count > 1} - is_mask;
    packed_unit_count += is_packed + (is_packed & size_t{lane_count > 2});
    codes[code_count++] = (std::countr_zero(lanes) & -size_t{lane_count == 1}) |
                          ((kFirstMaskCode + mask_count) & -is_mask) |
                          ((kFirstPackedCode + packed_unit_count - 1) & -is_packed);
    masks[mask_count] = lanes;
    mask_count += is_mask;
    packed_tiles[packed_count] = {lanes, packed_unit_count};
    packed_count += is_packed;
  } while (code_count < tiles.size() && tiles[code_count].tile <= last_tile);
  tiles = tiles.subspan(code_count);
  uint8_t* const first_code = output + packed_unit_count * sizeof(uint16_t);
  // In the order of their addresses, so that the next one overwrites the unused half of a short one.
  for (size_t index = packed_count; index-- > 0;) {
    const auto [lanes, unit_count] = packed_tiles[index];
    store_unaligned(pack_lanes(lanes), first_code - unit_count * sizeof(uint16_t));
  }
  std::memcpy(first_code, codes.data(), codes.size());
  uint8_t* const first_mask = first_code + code_count;
  if (mask_count > 0) {
    std::memcpy(first_mask, masks.data(), mask_count * sizeof(LaneMask));
  }
  return {tile_bits, first_code, first_mask + mask_count * sizeof(LaneMask)};
}

[[gnu::always_inline]] inline void encode_tile_map(std::span<const TileLanes> tiles, uint16_t words,
                                                   uint8_t* output) {
  store_unaligned(words, output);
  const size_t word_count = std::popcount(words);
  uint8_t* const tile_words = output + sizeof(words);
  uint8_t* body = tile_words + word_count * kWordHeaderBytes;
  for (size_t rank = 0; rank < word_count; ++rank) {
    const EncodedWord word = encode_word(tiles, body);
    store_unaligned(word.tiles, tile_words, rank);
    store_unaligned(static_cast<uint16_t>(word.first_code - output),
                    tile_words + word_count * sizeof(word.tiles), rank);
    body = word.end;
  }
}

[[gnu::always_inline]] inline void encode_slot_list(std::span<const TileLanes> tiles, uint8_t* output) {
  size_t slot_count = 0;
  for (const TileLanes tile : tiles) {
    LaneMask lanes = tile.lanes;
    do {
      store_unaligned(static_cast<Slot>(tile.tile * kTileRowCount + std::countr_zero(lanes)), output,
                      ++slot_count);
      lanes &= lanes - 1;
    } while (lanes != 0);
  }
  store_unaligned(static_cast<uint16_t>(slot_count), output);
}

struct ListForm {
  size_t size_bytes;
  bool is_tile_map;
};

[[DRIFTLESS_MULTIVERSIONED]] ListForm encode_list(std::span<const TileLanes> tiles, uint8_t* output) {
  unsigned words = 0;
  size_t slot_count = 0;
  size_t map_bytes = sizeof(uint16_t);
  for (const TileLanes tile : tiles) {
    words |= 1U << tile.tile / kWordTileCount;
    slot_count += std::popcount(tile.lanes);
    map_bytes += kTileBytes[std::popcount(tile.lanes)];
  }
  map_bytes += std::popcount(words) * kWordHeaderBytes;
  const size_t list_bytes = sizeof(uint16_t) + slot_count * sizeof(Slot);
  if (list_bytes > sizeof(uint16_t) + 2 * kWordHeaderBytes &&
      (map_bytes <= list_bytes || slot_count > kMaxListedSlotCount)) {
    encode_tile_map(tiles, words, output);
    return {map_bytes, true};
  }
  encode_slot_list(tiles, output);
  return {list_bytes, false};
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
  entries_.push_back({key, static_cast<uint32_t>(2 * list_bytes_)});
  list_bytes_ += bytes.size();
}

void PostingTableWriter::add_list(TermKey key, std::span<const TileLanes> tiles) {
  const ListForm form = encode_list(tiles, reserve_list(kMaxTileMapBytes + kWordTileCount));
  entries_.push_back({key, static_cast<uint32_t>(2 * list_bytes_ + (form.is_tile_map ? 1 : 0))});
  list_bytes_ += form.size_bytes;
}

EncodedTable PostingTableWriter::finish_table() {
  const size_t home_bucket_count = entries_.size() / kEntriesPerBucket + 1;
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
  DRIFTLESS_CHECK(bucket_bytes + list_bytes_ <= UINT32_MAX / 2);
  for (size_t position = 0; const auto [key, reference] : entries_) {
    position = find_position(position, key);
    Bucket& bucket = buckets_[position / Bucket::kEntryCount];
    bucket.keys[position % Bucket::kEntryCount] = key;
    bucket.references[position++ % Bucket::kEntryCount] = reference + 2 * bucket_bytes;
  }
  entries_.clear();
  return {buckets_, std::span(lists_).first(std::exchange(list_bytes_, 0)), home_bucket_count};
}

}  // namespace driftless
