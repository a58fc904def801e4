#include "index/cells/postings/posting_list.h"

#include "index/multiversioned.h"

namespace driftless {

[[DRIFTLESS_MULTIVERSIONED]] bool PostingList::contains(Slot slot) const {
  if (bytes == nullptr) {
    return false;
  }
  if (!is_tile_map()) {
    return get_slot(find_slot_index(slot)) == slot;
  }
  return has_tile(slot / kTileRowCount) && (get_lanes(slot / kTileRowCount) >> slot % kTileRowCount & 1) != 0;
}

[[DRIFTLESS_MULTIVERSIONED]] size_t PostingList::select_slots(const SlotSet& selection, Slot* output) const {
  size_t count = 0;
  if (bytes == nullptr) {
    return count;
  }
  if (!is_tile_map()) {
    for (size_t index = 0, slot_count = get_slot_count(); index < slot_count; ++index) {
      output[count] = get_slot(index);
      count += selection.contains(get_slot(index)) ? 1 : 0;
    }
    return count;
  }
  for (size_t words = get_words(), rank = 0; words != 0; words &= words - 1, ++rank) {
    const size_t word_index = std::countr_zero(words);
    const PostingWord word(get_tiles(rank), get_body(rank).data());
    for (uint64_t tiles = get_tiles(rank) & selection.tiles[word_index]; tiles != 0; tiles &= tiles - 1) {
      const size_t tile = word_index * kWordTileCount + std::countr_zero(tiles);
      visit_bits(word.get_lanes(tile % kWordTileCount) & selection.lanes[tile],
                 [&](size_t lane) { output[count++] = static_cast<Slot>(tile * kTileRowCount + lane); });
    }
  }
  return count;
}

}  // namespace driftless
