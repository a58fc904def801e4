#include "index/cells/postings/posting_list.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

// word must have the tile.
[[gnu::always_inline]] inline LaneMask get_lanes(PostingWord word, size_t tile) {
  const uint8_t code = word.codes[count_bits_below(word.tiles, tile)];
  return decode_lanes(code, locate_lanes(code, word.codes, std::popcount(word.tiles)));
}

}  // namespace

[[DRIFTLESS_MULTIVERSIONED]] bool PostingList::contains(Slot slot) const {
  if (bytes == nullptr) {
    return false;
  }
  if (!is_tile_map) {
    uint16_t match_count = 0;
    for (size_t index = 0, count = get_slot_count(); index < count; ++index) {
      match_count += get_slot(index) == slot ? 1 : 0;
    }
    return match_count > 0;
  }
  const size_t word_index = slot / kTileRowCount / kWordTileCount;
  if ((get_words() >> word_index & 1) == 0) {
    return false;
  }
  const size_t tile = slot / kTileRowCount % kWordTileCount;
  const PostingWord word = get_word(count_bits_below(get_words(), word_index), std::popcount(get_words()));
  return (word.tiles >> tile & 1) != 0 && (get_lanes(word, tile) >> slot % kTileRowCount & 1) != 0;
}

[[DRIFTLESS_MULTIVERSIONED]] size_t PostingList::select_slots(const SlotSet& selection, Slot* output) const {
  size_t count = 0;
  if (bytes == nullptr) {
    return count;
  }
  if (!is_tile_map) {
    for (size_t index = 0, slot_count = get_slot_count(); index < slot_count; ++index) {
      output[count] = get_slot(index);
      count += selection.contains(get_slot(index)) ? 1 : 0;
    }
    return count;
  }
  const size_t word_count = std::popcount(get_words());
  size_t rank = 0;
  visit_bits(get_words(), [&](size_t word_index) {
    const PostingWord word = get_word(rank++, word_count);
    visit_bits(word.tiles & selection.tiles[word_index], [&](size_t word_tile) {
      const size_t tile = word_index * kWordTileCount + word_tile;
      visit_bits(get_lanes(word, word_tile) & selection.lanes[tile],
                 [&](size_t lane) { output[count++] = static_cast<Slot>(tile * kTileRowCount + lane); });
    });
  });
  return count;
}

}  // namespace driftless
