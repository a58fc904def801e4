// The posting lists of one partition, and the hash table that finds them.
#pragma once

#include <absl/functional/function_ref.h>

#include "index/cells/postings/posting_list.h"
#include "index/prefetch.h"
#include "scoring/cell_vector.h"

namespace driftless {

// The location of a list in its PostingTable. Both fields are zero if the table has none.
struct [[gnu::packed]] ListReference {
  uint32_t offset;
  uint16_t form;
};

// A view of bytes that a PostingTableWriter wrote: the buckets, and then the lists. Both are ordered by the
// hash of the key, so that a merge reads its sources sequentially.
class PostingTable {
 public:
  // One cache line. Entries fill it from the start, and a full one overflows into the next. The last one is
  // never full.
  struct Bucket {
    static constexpr size_t kEntryCount = 10;

    std::array<TermKey, kEntryCount> keys;
    // Twice the list's size, plus 1 for a tile map. Zero marks a free entry.
    std::array<uint16_t, kEntryCount> forms;
    uint32_t first_offset;  // Of the first list in the table. The others follow it.
  };
  static_assert(sizeof(Bucket) == 64);
  static constexpr size_t kMaxListBytes = UINT16_MAX / 2;

  // Visits the terms by ascending hash.
  class Cursor {
   public:
    // Begins at the first term whose hash is at least min_hash.
    explicit Cursor(const PostingTable& table, uint32_t min_hash = 0)
        : table_(&table), bucket_index_(uint64_t{min_hash} * table.home_bucket_count_ >> 32) {
      skip_free_entries();
      offset_ = has_term() ? table.get_bucket(bucket_index_).first_offset : 0;
      while (has_term() && hash_key(get_key()) < min_hash) {
        advance();
      }
    }

    bool has_term() const { return bucket_index_ < table_->bucket_count_; }
    TermKey get_key() const { return table_->get_bucket(bucket_index_).keys[entry_]; }
    PostingList get_list() const { return {table_->bytes_ + offset_, get_form()}; }
    void advance() {
      offset_ += get_form() / 2;
      const bool is_last = ++entry_ == Bucket::kEntryCount;
      bucket_index_ += is_last ? 1 : 0;
      entry_ = is_last ? 0 : entry_;
      skip_free_entries();
    }

   private:
    uint16_t get_form() const { return table_->get_bucket(bucket_index_).forms[entry_]; }
    void skip_free_entries() {
      for (; has_term() && get_form() == 0; entry_ = 0) {
        ++bucket_index_;
      }
    }

    const PostingTable* table_;
    size_t bucket_index_;
    size_t offset_ = 0;
    size_t entry_ = 0;
  };

  // Different keys have different hashes.
  static uint32_t hash_key(TermKey key) {
    constexpr uint32_t kGoldenRatioMultiplier = 0x9E3779B9;
    return key * kGoldenRatioMultiplier;
  }
  static size_t get_home_bucket(TermKey key, size_t home_bucket_count) {
    return uint64_t{hash_key(key)} * home_bucket_count >> 32;
  }

  PostingTable() = default;
  // The buckets from home_bucket_count on hold only overflowing entries.
  PostingTable(const Bucket* buckets, size_t bucket_count, size_t home_bucket_count)
      : bytes_(reinterpret_cast<const uint8_t*>(buckets)),
        bucket_count_(bucket_count),
        home_bucket_count_(home_bucket_count) {}

  // Returns an upper bound on the number of terms.
  size_t get_capacity() const { return bucket_count_ * Bucket::kEntryCount; }

  // A fifth of the entries are in the bucket after their home.
  [[gnu::always_inline]] void prefetch_entry(TermKey key) const {
    const Bucket* const home = &get_bucket(get_home_bucket(key, home_bucket_count_));
    prefetch_line(home);
    prefetch_line(home + 1);
  }

  PostingList find_list(TermKey key) const;
  ListReference make_reference(PostingList list) const {
    return {static_cast<uint32_t>(list.bytes - bytes_), list.form};
  }
  PostingList get_list(ListReference reference) const {
    return {reference.form == 0 ? nullptr : bytes_ + reference.offset, reference.form};
  }

  // Calls visit for each term that some slots of selection have, with those slots.
  void visit_postings(const SlotSet& selection,
                      absl::FunctionRef<void(TermKey, std::span<const Slot>)> visit) const;

 private:
  const Bucket& get_bucket(size_t index) const { return reinterpret_cast<const Bucket*>(bytes_)[index]; }

  const uint8_t* bytes_ = nullptr;
  uint32_t bucket_count_ = 0;
  uint32_t home_bucket_count_ = 0;
};

}  // namespace driftless
