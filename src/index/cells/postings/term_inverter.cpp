#include "index/cells/postings/term_inverter.h"

#include "index/cells/postings/radix_sort.h"

namespace driftless {
namespace {

constexpr TermKey kSmallKeyCount = 1 << 18;
// A list takes about 130 bytes. A partition of tables of numbers has millions of large keys.
constexpr size_t kMaxLargeKeyListCount = 400'000;

}  // namespace

void TermInverter::reserve_rows(size_t row_count) {
  constexpr size_t kReservedChunksPerRow = 6;
  lists_.reserve_chunks(kReservedChunksPerRow * row_count);
}

std::span<const uint32_t> TermInverter::index_large_keys(Slot slot, std::span<TermKey> keys) {
  for (size_t index = keys.size(); index > 0 && keys[index - 1] >= kSmallKeyCount; --index) {
    TermKey& key = keys[index - 1];
    if (large_keys_.size() >= kMaxLargeKeyListCount && !large_key_indexes_.contains(key)) {
      unlisted_occurrences_.push_back({std::exchange(key, keys.back()), slot});
      keys = keys.first(keys.size() - 1);
      continue;
    }
    const auto [entry, is_new] = large_key_indexes_.try_emplace(key, kSmallKeyCount + large_keys_.size());
    if (is_new) {
      large_keys_.push_back(key);
    }
    key = entry->second;
  }
  return keys;
}

void TermInverter::add_tile(std::span<const std::string_view> rows) {
  decoder_.decode_rows(rows);
  for (size_t lane = 0; lane < rows.size(); ++lane) {
    const auto slot = static_cast<Slot>(tile_count_ * kTileRowCount + lane);
    const std::span<const uint32_t> list_indexes = index_large_keys(slot, decoder_.get_keys(lane));
    lists_.grow_to(kSmallKeyCount + large_keys_.size());
    lists_.append_slot(slot, list_indexes);
  }
  ++tile_count_;
}

void TermInverter::write_lists(PostingTableWriter& writer) {
  const auto get_rank = [](Occurrence occurrence) { return PostingTable::hash_key(occurrence.key); };
  ScratchVector<Occurrence> occurrences = std::exchange(unlisted_occurrences_, {});
  if (!occurrences.empty()) {
    ScratchVector<Occurrence> spare_occurrences;
    sort_by_rank(occurrences, spare_occurrences, get_rank);
  }
  auto next = occurrences.cbegin();
  std::vector<Slot> unlisted_slots;
  const auto write_unlisted_keys = [&](uint64_t end_rank) {
    while (next != occurrences.cend() && get_rank(*next) < end_rank) {
      const TermKey key = next->key;
      for (unlisted_slots.clear(); next != occurrences.cend() && next->key == key; ++next) {
        unlisted_slots.push_back(next->slot);
      }
      writer.add_list(key, unlisted_slots);
    }
  };
  const auto get_key = [this](uint32_t list_index) {
    return list_index < kSmallKeyCount ? list_index : large_keys_[list_index - kSmallKeyCount];
  };
  lists_.take_lists([&](uint32_t list_index) { return PostingTable::hash_key(get_key(list_index)); },
                    [&](uint32_t list_index, std::span<const Slot> slots) {
                      const TermKey key = get_key(list_index);
                      write_unlisted_keys(PostingTable::hash_key(key));
                      writer.add_list(key, slots);
                    });
  write_unlisted_keys(UINT64_MAX);
  tile_count_ = 0;
  large_keys_.clear();
  large_key_indexes_.clear();
}

}  // namespace driftless
