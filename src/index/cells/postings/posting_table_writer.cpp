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

struct LaneForm {
  uint8_t is_multiple;
  uint8_t is_wide;
  uint8_t bit_count;
};

// By the lane count.
constexpr auto kLaneForms = [] {
  std::array<LaneForm, kTileRowCount + 1> forms{};
  for (size_t lane_count = 1; lane_count < forms.size(); ++lane_count) {
    const uint8_t is_multiple = lane_count > 1 && lane_count <= kMaxPackedLaneCount;
    const uint8_t is_wide = lane_count > 2;
    forms[lane_count] = {
        is_multiple, is_wide,
        static_cast<uint8_t>(count_lane_bits(1, is_multiple, is_wide, is_multiple & is_wide))};
  }
  return forms;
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

// Overwrites the stream from first_bit on, and up to 16 bytes in all.
[[gnu::always_inline]] inline void store_bits(uint64_t bits, uint8_t* stream, size_t first_bit) {
  uint8_t* const bytes = stream + first_bit / 8;
  const size_t shift = first_bit % 8;
  store_unaligned((*bytes & ((uint64_t{1} << shift) - 1)) | bits << shift, bytes);
  store_unaligned(bits >> 1 >> (63 - shift), bytes, 1);
}

// Encodes the body of the first word of `tiles`, and removes its tiles. Returns those, and advances body.
[[gnu::always_inline]] inline uint64_t encode_word(std::span<const TileLanes>& tiles, uint8_t*& body) {
  uint64_t tile_bits = 0;
  uint64_t multiple = 0;
  uint64_t wide = 0;
  size_t count = 0;
  const size_t last_tile = tiles.front().tile | (kWordTileCount - 1);
  do {
    const LaneForm form = kLaneForms[std::popcount(tiles[count].lanes)];
    tile_bits |= uint64_t{1} << tiles[count].tile % kWordTileCount;
    multiple |= uint64_t{form.is_multiple} << count;
    wide |= uint64_t{form.is_wide} << count;
    ++count;
  } while (count < tiles.size() && tiles[count].tile <= last_tile);
  store_unaligned(multiple, body);
  store_bits(wide, body, count);
  size_t bit_count = kFlagBits * count;
  for (const TileLanes tile : tiles.first(count)) {
    const size_t lane_count = std::popcount(tile.lanes);
    const uint64_t packed = pack_lanes(tile.lanes);
    store_bits(packed ^ ((packed ^ tile.lanes) & -uint64_t{lane_count > kMaxPackedLaneCount}), body,
               bit_count);
    bit_count += kLaneForms[lane_count].bit_count;
  }
  tiles = tiles.subspan(count);
  body += (bit_count + 7) / 8;
  return tile_bits;
}

// Returns the size. It may overwrite 16 bytes beyond that.
[[gnu::always_inline]] inline size_t encode_tile_map(std::span<const TileLanes> tiles, uint16_t words,
                                                     uint8_t* output) {
  store_unaligned(words, output);
  const size_t word_count = std::popcount(words);
  uint8_t* const tile_words = output + sizeof(words);
  uint8_t* const offsets = tile_words + word_count * sizeof(uint64_t);
  uint8_t* body = output + PostingList::count_header_bytes(word_count);
  for (size_t rank = 0; rank < word_count; ++rank) {
    store_unaligned(static_cast<uint16_t>(body - output), offsets, rank);
    store_unaligned(encode_word(tiles, body), tile_words, rank);
  }
  store_unaligned(static_cast<uint16_t>(body - output), offsets, word_count);
  return body - output;
}

[[gnu::always_inline]] inline void encode_slot_list(std::span<const TileLanes> tiles, uint8_t* output) {
  size_t slot_count = 0;
  for (const TileLanes tile : tiles) {
    LaneMask lanes = tile.lanes;
    do {
      store_unaligned(static_cast<Slot>(tile.tile * kTileRowCount + std::countr_zero(lanes)), output,
                      slot_count++);
      lanes &= lanes - 1;
    } while (lanes != 0);
  }
}

struct ListForm {
  size_t size_bytes;
  bool is_tile_map;
};

[[DRIFTLESS_MULTIVERSIONED]] ListForm encode_list(std::span<const TileLanes> tiles, uint8_t* output) {
  unsigned words = 0;
  size_t slot_count = 0;
  size_t body_bits = 0;
  for (const TileLanes tile : tiles) {
    words |= 1U << tile.tile / kWordTileCount;
    slot_count += std::popcount(tile.lanes);
    body_bits += kFlagBits + kLaneForms[std::popcount(tile.lanes)].bit_count;
  }
  const size_t list_bytes = slot_count * sizeof(Slot);
  if (slot_count > kMaxListedSlotCount ||
      (slot_count > kMaxShortListSlotCount &&
       PostingList::count_header_bytes(std::popcount(words)) + body_bits / 8 < list_bytes)) {
    return {encode_tile_map(tiles, words, output), true};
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
  DRIFTLESS_CHECK(!bytes.empty() && bytes.size() <= PostingTable::kMaxListBytes);
  entries_.push_back({key, static_cast<uint16_t>(2 * bytes.size())});
  list_bytes_ += bytes.size();
}

void PostingTableWriter::add_list(TermKey key, std::span<const TileLanes> tiles) {
  const ListForm form = encode_list(tiles, reserve_list(kMaxTileMapBytes + 2 * sizeof(uint64_t)));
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
