// Collects the postings of one partition in any order, and encodes them as a PostingTable.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "index/cells/postings/posting_table.h"

namespace driftless {

// It keeps its memory from table to table. Not thread-safe.
class PostingTableBuilder {
 public:
  // No pair of a term and a slot may be added twice.
  void add_row(Slot slot, std::span<const TermKey> keys);
  // Adds target_slots[slot] for each of the slots.
  void add_term(TermKey key, std::span<const Slot> slots, const Slot* target_slots);

  struct EncodedTable {
    std::span<const uint8_t> bytes;  // Valid until the next call of any method.
    size_t bucket_count;
  };
  // Also removes the postings.
  EncodedTable encode_table();

 private:
  // The keys that a model knows are small, and most postings have those.
  static constexpr TermKey kSmallKeyCount = 1 << 18;

  // The postings of one call, which share a slot or a term.
  struct Run {
    uint32_t slot_or_term;
    uint32_t posting_count;
  };

  uint32_t find_or_add_term(TermKey key);
  // Sets sorted_slots_, and changes each term's count to the end of its slots there.
  void sort_postings();
  // Appends the list to bytes_, and returns its reference.
  uint32_t encode_list(std::span<const Slot> slots);
  void insert_entry(TermKey key, uint32_t reference, size_t bucket_count);

  // Both map a key to its term, which is 1 plus its index in keys_.
  std::vector<uint32_t> small_key_terms_ = std::vector<uint32_t>(kSmallKeyCount);
  absl::flat_hash_map<TermKey, uint32_t> large_key_terms_;
  std::vector<TermKey> keys_;
  std::vector<uint32_t> counts_ = {0};  // By term.
  std::vector<Run> row_runs_;           // From add_row, like the next.
  std::vector<uint32_t> posting_terms_;
  std::vector<Run> term_runs_;  // From add_term, like the next.
  std::vector<Slot> posting_slots_;
  std::vector<Slot> sorted_slots_;
  SlotSet slot_set_;  // Empty between lists.
  std::vector<uint8_t> bytes_;
};

}  // namespace driftless
