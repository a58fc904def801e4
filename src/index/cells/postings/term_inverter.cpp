#include "index/cells/postings/term_inverter.h"

namespace driftless {
namespace {

constexpr TermKey kSmallKeyCount = 1 << 18;

}  // namespace

void TermInverter::reserve_rows(size_t row_count) {
  constexpr size_t kReservedChunksPerRow = 6;
  lists_.reserve_chunks(kReservedChunksPerRow * row_count);
}

void TermInverter::index_large_keys(std::span<TermKey> keys) {
  for (auto key = keys.rbegin(); key != keys.rend() && *key >= kSmallKeyCount; ++key) {
    const auto [entry, is_new] = large_key_indexes_.try_emplace(*key, kSmallKeyCount + large_keys_.size());
    if (is_new) {
      large_keys_.push_back(*key);
    }
    *key = entry->second;
  }
}

void TermInverter::add_tile(std::span<const std::string_view> rows) {
  decoder_.decode_rows(rows);
  for (size_t lane = 0; lane < rows.size(); ++lane) {
    const std::span<TermKey> keys = decoder_.get_keys(lane);
    index_large_keys(keys);
    lists_.grow_to(kSmallKeyCount + large_keys_.size());
    lists_.append_slot(tile_count_ * kTileRowCount + lane, keys);
  }
  ++tile_count_;
}

void TermInverter::write_lists(PostingTableWriter& writer) {
  const auto get_key = [this](uint32_t list_index) {
    return list_index < kSmallKeyCount ? list_index : large_keys_[list_index - kSmallKeyCount];
  };
  lists_.take_lists(
      [&](uint32_t list_index) { return PostingTable::hash_key(get_key(list_index)); },
      [&](uint32_t list_index, std::span<const Slot> slots) { writer.add_list(get_key(list_index), slots); });
  tile_count_ = 0;
  large_keys_.clear();
  large_key_indexes_.clear();
}

}  // namespace driftless
