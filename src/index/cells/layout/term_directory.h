// For each term of a layout, the words of 64 tiles in which it occurs.
//
// A search bounds the term scores of all partitions with one lookup for each term, and then reads the posting
// tables of only those partitions that can reach its limit.
#pragma once

#include <atomic>

#include "index/cells/postings/posting_table.h"

namespace driftless {

// A bit for each word of a partition.
using WordMask = uint16_t;
static_assert(8 * sizeof(WordMask) == kMaxPartitionWordCount);

// A PostingTable whose lists are entries of u16: the number of partitions with the term; their indexes, or a
// bitmap of them if that is smaller; and their word masks. A frequent term has a dense entry instead: a zero,
// the word masks of all partitions, and their ListReferences, which save a cache miss for each list.
// Immutable once built, except for is_damaged().
class TermDirectory {
 public:
  // With fewer partitions, the directory would take about as much memory and time as their own tables.
  static constexpr size_t kMinPartitionCount = 4;
  static constexpr size_t kUnitBits = 8 * sizeof(uint16_t);  // Of a bitmap of partitions.

  // The next three methods require it.
  bool is_usable() const { return !bytes_.empty() && !is_damaged(); }
  void prefetch_term(TermKey key) const { table_.prefetch_entry(key); }
  // Returns null if no row has the term. Starts to load the entry.
  const uint8_t* find_entry(TermKey key) const;
  // Sets the element of each partition that has the entry's term. Returns the term's lists by partition, or
  // null if the entry is not dense.
  const ListReference* decode_entry(const uint8_t* entry, WordMask* partition_words) const;

  size_t get_size_bytes() const { return bytes_.size(); }
  // After a mismatch, is_damaged() is true.
  void verify_checksum() const;
  bool is_damaged() const { return is_damaged_.load(std::memory_order_relaxed); }

 private:
  friend class TermDirectoryBuilder;
  friend class TermDirectoryTestPeer;

  PostingTable table_;
  size_t partition_count_ = 0;
  size_t bitmap_length_ = 0;  // In u16.
  std::span<const std::byte> bytes_;
  uint64_t checksum_ = 0;
  mutable std::atomic<bool> is_damaged_ = false;
};

}  // namespace driftless
