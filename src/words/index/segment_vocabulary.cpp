#include "words/index/segment_vocabulary.h"

#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace driftless {
namespace {

constexpr size_t kMaxShortWordBytes = sizeof(uint64_t) + sizeof(uint32_t);

}  // namespace

SegmentVocabulary::ShortWord SegmentVocabulary::load_short_word(std::string_view word) {
  // The 12 bytes from index 12 - n on keep n bytes.
  static constexpr std::array<uint8_t, 2 * kMaxShortWordBytes> kMasks{255, 255, 255, 255, 255, 255,
                                                                      255, 255, 255, 255, 255, 255};
  const auto load_bytes = [](const void* bytes) {
    ShortWord loaded;
    std::memcpy(&loaded.head, bytes, sizeof(loaded.head));
    std::memcpy(&loaded.tail, static_cast<const char*>(bytes) + sizeof(loaded.head), sizeof(loaded.tail));
    return loaded;
  };
  const ShortWord bytes = load_bytes(word.data());
  const ShortWord mask = load_bytes(&kMasks[kMaxShortWordBytes - std::min(word.size(), kMaxShortWordBytes)]);
  return {bytes.head & mask.head, bytes.tail & mask.tail};
}

size_t SegmentVocabulary::get_first_slot(const ShortWord& word) const {
  const auto product =
      static_cast<unsigned __int128>(word.head ^ 0xA0761D6478BD642F) * (word.tail ^ 0xE7037ED1A0B428DB);
  return (static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product) >> 32) & (slots_.size() - 1);
}

SegmentVocabulary::ShortWord& SegmentVocabulary::find_slot(const ShortWord& word) {
  size_t index = get_first_slot(word);
  while (((slots_[index].head ^ word.head) | (slots_[index].tail ^ word.tail)) != 0 &&
         slots_[index].head != 0) {
    index = (index + 1) & (slots_.size() - 1);
  }
  return slots_[index];
}

WordId SegmentVocabulary::add_word(const ShortWord& key, std::string_view word) {
  const ShortWord& slot = find_slot(key);
  return slot.head != 0 && word.size() <= kMaxShortWordBytes ? slot.id : insert_word(key, word);
}

WordId SegmentVocabulary::insert_word(const ShortWord& key, std::string_view word) {
  const WordId id = words_.size();
  if (word.size() > kMaxShortWordBytes) {
    const auto entry = long_word_ids_.find(absl::string_view(word.data(), word.size()));
    if (entry != long_word_ids_.end()) {
      return entry->second;
    }
  }
  words_.emplace_back(word);
  text_bytes_ += word.size();
  if (word.size() > kMaxShortWordBytes) {
    long_word_ids_.emplace(words_.back(), id);
    return id;
  }
  find_slot(key) = {key.head, key.tail, id};
  if (2 * words_.size() > slots_.size()) {
    grow_slots();
  }
  return id;
}

// The frequent words tend to have the first IDs. In this order they get their first slot.
void SegmentVocabulary::grow_slots() {
  std::vector<ShortWord> by_id(words_.size());
  for (const ShortWord& word : slots_) {
    if (word.head != 0) {
      by_id[word.id] = word;
    }
  }
  slots_.assign(2 * slots_.size(), {});
  for (const ShortWord& word : by_id) {
    if (word.head != 0) {
      find_slot(word) = word;
    }
  }
}

WordId SegmentVocabulary::add_word(std::string_view word) {
  token_bytes_.assign(word).append(kMaxShortWordBytes, '\0');
  return add_word(load_short_word({token_bytes_.data(), word.size()}), word);
}

void SegmentVocabulary::add_tokens(const TokenGraph& graph, std::vector<WordId>& ids) {
  const TokenNode token_count = graph.get_last_node();
  if (token_count == 0) {
    return;
  }
  const char* const begin = graph.get_token(0).data();
  token_bytes_.assign(begin, graph.get_token(token_count - 1).end()).append(kMaxShortWordBytes, '\0');
  token_keys_.resize(std::max<size_t>(token_keys_.size(), token_count));
  ids.resize(ids.size() + token_count);
  // Locals, which the stores cannot alias.
  WordId* const output = &*(ids.end() - token_count);
  ShortWord* const keys = token_keys_.data();
  const char* bytes = token_bytes_.data();
  for (TokenNode node = 0; node < token_count; ++node) {
    const size_t size_bytes = graph.get_token(node).size();
    ShortWord key = load_short_word({std::exchange(bytes, bytes + size_bytes), size_bytes});
    key.id = get_first_slot(key);
    __builtin_prefetch(&slots_[key.id]);
    // A long word matches no slot, since only an empty one has such a head, and none has a tail too.
    keys[node] = size_bytes <= kMaxShortWordBytes ? key : ShortWord{0, 1, key.id};
  }
  for (TokenNode node = 0; node < token_count; ++node) {
    const ShortWord& slot = slots_[keys[node].id];
    output[node] = slot.id;
    if (((slot.head ^ keys[node].head) | (slot.tail ^ keys[node].tail)) != 0) [[unlikely]] {
      const std::string_view token = graph.get_token(node);
      output[node] = keys[node].head != 0 ? add_word(keys[node], token) : insert_word({}, token);
    }
  }
}

}  // namespace driftless
