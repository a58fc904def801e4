// Encodes the posting lists of one partition, and the hash table that finds them.
#pragma once

#include <vector>

#include "index/cells/postings/posting_table.h"
#include "index/store/scratch_vector.h"

namespace driftless {

// A PostingTable reads the concatenation of the buckets and the lists.
struct EncodedTable {
  std::span<const PostingTable::Bucket> buckets;
  std::span<const uint8_t> lists;
  size_t home_bucket_count;
};

// It keeps its memory from table to table. Not thread-safe.
class PostingTableWriter {
 public:
  // Terms must ascend by PostingTable::hash_key(). slots is ascending and not empty.
  void add_list(TermKey key, std::span<const Slot> slots);
  // The same for slot_count slots. `words` has a bit for each element of slots.tiles that is not zero. It
  // empties the set.
  void add_set(TermKey key, SlotSet& slots, unsigned words, size_t slot_count);
  // The same for a list in a format of the caller's, of 1 to PostingTable::kMaxListBytes bytes.
  void add_bytes(TermKey key, std::span<const std::byte> bytes);
  // Begins the next table. The result is valid until the next call of any method.
  EncodedTable finish_table();

 private:
  struct Entry {
    TermKey key;
    uint16_t form;
  };

  // Returns the end of the used part of lists_, after which size_bytes may be written.
  uint8_t* reserve_list(size_t size_bytes);

  SlotSet slot_set_;  // Empty between calls.
  ScratchVector<Entry> entries_;
  ScratchVector<uint8_t> lists_;
  size_t list_bytes_ = 0;  // The used part of lists_.
  std::vector<PostingTable::Bucket> buckets_;
};

}  // namespace driftless
