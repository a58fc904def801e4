// The posting lists of one partition, and the hash table that finds them.
#pragma once

#include <absl/functional/function_ref.h>

#include "index/cells/postings/posting_list.h"
#include "scoring/cell_vector.h"

namespace driftless {

// A view of bytes that a PostingTableBuilder wrote: the buckets, and then the lists.
class PostingTable {
 public:
  // One cache line. Entries fill it from the start, and a full one overflows into the next.
  struct Bucket {
    static constexpr size_t kEntryCount = 8;

    std::array<TermKey, kEntryCount> keys;
    // Twice the list's offset in the table, plus 1 for a tile map. Zero marks a free entry.
    std::array<uint32_t, kEntryCount> references;
  };

  static size_t get_home_bucket(TermKey key, size_t bucket_count) {
    constexpr uint32_t kGoldenRatioMultiplier = 0x9E3779B9;
    return uint64_t{key * kGoldenRatioMultiplier} * bucket_count >> 32;
  }

  PostingTable() = default;
  PostingTable(const uint8_t* bytes, size_t bucket_count) : bytes_(bytes), bucket_count_(bucket_count) {}

  void prefetch_entry(TermKey key) const {
    __builtin_prefetch(&get_bucket(get_home_bucket(key, bucket_count_)));
  }

  // Returns zero if no row has the term.
  uint32_t find_reference(TermKey key) const {
    for (size_t index = get_home_bucket(key, bucket_count_);;
         index = index + 1 == bucket_count_ ? 0 : index + 1) {
      const Bucket& bucket = get_bucket(index);
      uint32_t reference = 0;
#pragma GCC unroll 1  // Unrolled, it would not be vectorized.
      for (size_t entry = 0; entry < Bucket::kEntryCount; ++entry) {
        reference |= bucket.references[entry] & -uint32_t{bucket.keys[entry] == key};
      }
      if ((reference != 0) | (bucket.references.back() == 0)) {
        return reference;
      }
    }
  }
  PostingList get_list(uint32_t reference) const {
    return {reference == 0 ? nullptr : bytes_ + reference / 2, reference % 2 != 0};
  }
  PostingList find_list(TermKey key) const {
    return get_list(find_reference(key));
  }

  // Calls visit for each term that some slots of selection have, with those slots.
  void visit_postings(const SlotSet& selection,
                      absl::FunctionRef<void(TermKey, std::span<const Slot>)> visit) const;

 private:
  const Bucket& get_bucket(size_t index) const {
    return reinterpret_cast<const Bucket*>(bytes_)[index];
  }

  const uint8_t* bytes_ = nullptr;
  size_t bucket_count_ = 0;
};

}  // namespace driftless
