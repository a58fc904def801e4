// Numbers the distinct words of a segment while it is built.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "words/text/token_graph.h"

namespace driftless {

using WordId = uint32_t;

// IDs count from zero, in the order of the words' first occurrences.
class SegmentVocabulary {
 public:
  WordId add_word(std::string_view word);
  // Appends the ID of the token from each node of graph to the next. It is faster than a call for each.
  void add_tokens(const TokenGraph& graph, std::vector<WordId>& ids);

  size_t get_word_count() const { return words_.size(); }
  size_t get_text_bytes() const { return text_bytes_; }
  std::string_view get_word(WordId id) const { return words_[id]; }

 private:
  // A word of up to 12 bytes, padded with zeros, which no token has. A lookup then reads one cache line.
  struct ShortWord {
    uint64_t head = 0;  // Zero in an empty slot.
    uint32_t tail = 0;
    WordId id = 0;
  };

  // 12 bytes must be readable from word on.
  static ShortWord load_short_word(std::string_view word);
  size_t get_first_slot(const ShortWord& word) const;
  ShortWord& find_slot(const ShortWord& word);
  WordId add_word(const ShortWord& key, std::string_view word);
  WordId insert_word(const ShortWord& key, std::string_view word);
  void grow_slots();

  std::deque<std::string> words_;
  size_t text_bytes_ = 0;  // Of words_.
  std::vector<ShortWord> slots_ = std::vector<ShortWord>(256);
  absl::flat_hash_map<absl::string_view, WordId> long_word_ids_;
  std::string token_bytes_;
  std::vector<ShortWord> token_keys_;  // Each has the index of its first slot in place of an ID.
};

}  // namespace driftless
