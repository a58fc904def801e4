#include "index/cells/postings/posting_table_builder.h"

#include <numeric>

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

template <typename Value>
void store_unaligned(Value value, uint8_t* bytes, size_t index = 0) {
  std::memcpy(bytes + index * sizeof(Value), &value, sizeof(Value));
}

// Takes two to five lanes.
[[gnu::always_inline]] inline uint32_t pack_lanes(LaneMask lanes, bool is_long) {
  const LaneMask last_lane = std::bit_floor(lanes);
  uint32_t packed = is_long ? 1 : 0;
  for (size_t index = 0; index < kMaxPackedLaneCount; ++index, lanes &= lanes - 1) {
    packed |= std::countr_zero(lanes | last_lane) << (1 + kLaneBits * index);
  }
  return packed;
}

struct PackedTile {
  LaneMask lanes;
  size_t unit_count;  // Of u16, from its lanes to the first code.
};

struct BodySize {
  size_t packed_bytes;
  size_t total_bytes;
};

// Encodes the body of one word, whose lanes it clears.
[[gnu::always_inline]] inline BodySize encode_body(uint64_t tiles, LaneMask* word_lanes, uint8_t* output) {
  // The tiles are first sorted by the form of their lanes, so that no branch depends on that.
  std::array<uint8_t, kWordTileCount> codes;
  std::array<LaneMask, kWordTileCount> masks;
  std::array<PackedTile, kWordTileCount> packed_tiles;
  size_t code_count = 0;
  size_t mask_count = 0;
  size_t packed_count = 0;
  size_t packed_unit_count = 0;
  visit_bits(tiles, [&](size_t tile) {
    const LaneMask lanes = std::exchange(word_lanes[tile], 0);
    const size_t lane_count = std::popcount(lanes);
    const size_t is_mask = lane_count > kMaxPackedLaneCount;
    const size_t is_packed = size_t{lane_count > 1} - is_mask;
    packed_unit_count += is_packed + (is_packed & size_t{lane_count > 2});
    codes[code_count++] = std::countr_zero(lanes) * size_t{lane_count == 1} +
                          (kFirstMaskCode + mask_count) * is_mask +
                          (kFirstPackedCode + packed_unit_count - 1) * is_packed;
    masks[mask_count] = lanes;
    mask_count += is_mask;
    packed_tiles[packed_count] = {lanes, packed_unit_count};
    packed_count += is_packed;
  });
  uint8_t* const first_code = output + packed_unit_count * sizeof(uint16_t);
  // In the order of their addresses, so that the next one overwrites the unused half of a short one.
  for (size_t index = packed_count; index-- > 0;) {
    const auto [lanes, unit_count] = packed_tiles[index];
    store_unaligned(pack_lanes(lanes, std::popcount(lanes) > 2), first_code - unit_count * sizeof(uint16_t));
  }
  std::memcpy(first_code, codes.data(), codes.size());
  std::memcpy(first_code + code_count, masks.data(), mask_count * sizeof(LaneMask));
  const size_t packed_bytes = first_code - output;
  return {packed_bytes, packed_bytes + code_count + mask_count * sizeof(LaneMask)};
}

// Empties slots, and returns the size of the tile map.
[[DRIFTLESS_MULTIVERSIONED]] size_t encode_tile_map(SlotSet& slots, uint8_t* output) {
  uint16_t words = 0;
  for (size_t word = 0; word < kMaxPartitionWordCount; ++word) {
    words |= (slots.tiles[word] != 0 ? 1 : 0) << word;
  }
  store_unaligned(words, output);
  const size_t word_count = std::popcount(words);
  uint8_t* const tile_words = output + sizeof(words);
  uint8_t* body = tile_words + word_count * kWordHeaderBytes;
  size_t rank = 0;
  visit_bits(words, [&](size_t word) {
    const uint64_t tiles = std::exchange(slots.tiles[word], 0);
    store_unaligned(tiles, tile_words, rank);
    const BodySize size = encode_body(tiles, &slots.lanes[word * kWordTileCount], body);
    store_unaligned(static_cast<uint16_t>(body + size.packed_bytes - output),
                    tile_words + word_count * sizeof(tiles), rank++);
    body += size.total_bytes;
  });
  return body - output;
}

}  // namespace

inline uint32_t PostingTableBuilder::find_or_add_term(TermKey key) {
  uint32_t& term = key < kSmallKeyCount ? small_key_terms_[key] : large_key_terms_[key];
  if (term == 0) [[unlikely]] {
    term = counts_.size();
    keys_.push_back(key);
    counts_.push_back(0);
  }
  return term;
}

void PostingTableBuilder::add_row(Slot slot, std::span<const TermKey> keys) {
  const size_t first_index = posting_terms_.size();
  row_runs_.push_back({slot, static_cast<uint32_t>(keys.size())});
  posting_terms_.resize(first_index + keys.size());
  for (uint32_t* term = posting_terms_.data() + first_index; const TermKey key : keys) {
    *term = find_or_add_term(key);
    ++counts_[*term++];
  }
}

void PostingTableBuilder::add_term(TermKey key, std::span<const Slot> slots, const Slot* target_slots) {
  const uint32_t term = find_or_add_term(key);
  counts_[term] += slots.size();
  term_runs_.push_back({term, static_cast<uint32_t>(slots.size())});
  const size_t first_index = posting_slots_.size();
  posting_slots_.resize(first_index + slots.size());
  std::ranges::transform(slots, &posting_slots_[first_index], [=](Slot slot) { return target_slots[slot]; });
}

void PostingTableBuilder::sort_postings() {
  std::exclusive_scan(counts_.begin(), counts_.end(), counts_.begin(), uint32_t{0});
  sorted_slots_.resize(std::max(sorted_slots_.size(), posting_terms_.size() + posting_slots_.size()));
  for (const uint32_t* terms = posting_terms_.data(); const auto [slot, posting_count] : row_runs_) {
    for (const uint32_t term : std::span(std::exchange(terms, terms + posting_count), posting_count)) {
      sorted_slots_[counts_[term]++] = slot;
    }
  }
  for (const Slot* slots = posting_slots_.data(); const auto [term, posting_count] : term_runs_) {
    std::copy_n(std::exchange(slots, slots + posting_count), posting_count,
                sorted_slots_.data() + counts_[term]);
    counts_[term] += posting_count;
  }
  row_runs_.clear();
  term_runs_.clear();
  posting_terms_.clear();
  posting_slots_.clear();
}

uint32_t PostingTableBuilder::encode_list(std::span<const Slot> slots) {
  const size_t offset = bytes_.size();
  DRIFTLESS_CHECK(offset <= UINT32_MAX / 2);
  const size_t list_bytes = sizeof(uint16_t) + slots.size_bytes();
  if (list_bytes > sizeof(uint16_t) + 2 * kWordHeaderBytes) {
    for (const Slot slot : slots) {
      slot_set_.insert(slot);
    }
    std::array<uint8_t, kMaxTileMapBytes> map;
    if (const size_t map_bytes = encode_tile_map(slot_set_, map.data());
        map_bytes <= list_bytes || slots.size() > kMaxListedSlotCount) {
      bytes_.insert(bytes_.end(), map.data(), map.data() + map_bytes);
      return 2 * offset + 1;
    }
  }
  std::array<Slot, 1 + kMaxListedSlotCount> list;
  list[0] = slots.size();
  std::sort(&list[1], std::ranges::copy(slots, &list[1]).out);
  const auto* list_begin = reinterpret_cast<const uint8_t*>(list.data());
  bytes_.insert(bytes_.end(), list_begin, list_begin + list_bytes);
  return 2 * offset;
}

void PostingTableBuilder::insert_entry(TermKey key, uint32_t reference, size_t bucket_count) {
  for (size_t index = PostingTable::get_home_bucket(key, bucket_count);; index = (index + 1) % bucket_count) {
    Bucket& bucket = reinterpret_cast<Bucket*>(bytes_.data())[index];
    if (bucket.references.back() == 0) {
      const size_t entry = Bucket::kEntryCount - std::ranges::count(bucket.references, 0);
      bucket.keys[entry] = key;
      bucket.references[entry] = reference;
      return;
    }
  }
}

PostingTableBuilder::EncodedTable PostingTableBuilder::encode_table() {
  sort_postings();
  const size_t bucket_count = keys_.size() / kEntriesPerBucket + 1;
  bytes_.assign(bucket_count * sizeof(Bucket), 0);
  for (size_t index = 0; index < keys_.size(); ++index) {
    const auto slots = std::span(sorted_slots_).subspan(counts_[index], counts_[index + 1] - counts_[index]);
    insert_entry(keys_[index], encode_list(slots), bucket_count);
    if (keys_[index] < kSmallKeyCount) {
      small_key_terms_[keys_[index]] = 0;
    }
  }
  large_key_terms_.clear();
  keys_.clear();
  counts_ = {0};
  return {bytes_, bucket_count};
}

}  // namespace driftless
