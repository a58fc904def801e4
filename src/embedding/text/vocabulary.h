// Maps the keys of tokens and word pairs to rows of the weight table.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/result.h"
#include "embedding/kernels/padded_loop.h"
#include "embedding/kernels/prefetch.h"
#include "embedding/model/huge_page_allocator.h"
#include "embedding/split_mix.h"

namespace driftless {

inline constexpr unsigned kRowIndexBits = 17;
inline constexpr uint32_t kMaxRowCount = (uint32_t{1} << kRowIndexBits) - 1;
inline constexpr uint32_t kMaxHashedRowCount = 65536;

// The bits of a key that a vocabulary keeps and compares. The long mask, of formats 1 and 2, leaves enough to
// compute a word from its key. With the short one, each key fits about 50 strings of eight letters, and one
// in 37,000 unknown words reads a row of a full vocabulary.
inline constexpr uint64_t kLongKeyMask = UINT64_MAX << kRowIndexBits;
inline constexpr uint64_t kShortKeyMask = UINT64_MAX << 32;

// Row i belongs to key i, and the stop words come first. The hashed rows follow, and are shared by all other
// tokens. Immutable.
class Vocabulary {
 public:
  static constexpr uint32_t kNoRow = kMaxRowCount;

  // hashed_row_count must be positive, and keys.size() + hashed_row_count at most kMaxRowCount.
  // Fails with kCorruption if two keys are equal.
  [[nodiscard]] static Result<std::shared_ptr<const Vocabulary>> create(std::vector<uint64_t> keys,
                                                                        uint32_t stop_word_count,
                                                                        uint32_t hashed_row_count,
                                                                        uint64_t key_mask = kLongKeyMask);

  // Returns kNoRow for a key outside the vocabulary.
  uint32_t find_row(uint64_t key) const { return match_slot(slots_[find_slot_index(key)], key); }

  // The two halves of find_row for many keys. The first starts to fetch the slots from memory. All arrays
  // have kLoopPaddingCount further elements.
  void prefetch_slots(std::span<const uint64_t> keys, uint32_t* __restrict slot_indexes) const {
    visit_padded_indexes(keys.size(), [&](size_t index) {
      const size_t slot_index = find_slot_index(keys.data()[index]);
      slot_indexes[index] = slot_index;
      prefetch_cache_line(&slots_[slot_index]);
    });
  }
  void read_rows(std::span<const uint64_t> keys, const uint32_t* slot_indexes,
                 uint32_t* __restrict rows) const {
    visit_padded_indexes(keys.size(), [&](size_t index) {
      rows[index] = match_slot(slots_[slot_indexes[index]], keys.data()[index]);
    });
  }

  // The two differ also for equal keys, so that two words rarely share both of their hashed rows.
  uint32_t get_hashed_word_row(uint64_t key) const { return get_hashed_row(key >> 48); }
  uint32_t get_hashed_stem_row(uint64_t key) const { return get_hashed_row(key >> 32); }

  // With kShortKeyMask, the other bits are zero.
  const std::vector<uint64_t>& get_keys() const { return keys_; }
  uint32_t get_stop_word_count() const { return stop_word_count_; }
  uint32_t get_hashed_row_count() const { return hashed_row_count_; }
  uint32_t get_row_count() const { return keys_.size() + hashed_row_count_; }
  // False for format 1 and for an unfitted model.
  bool has_content_terms() const { return keys_.size() > stop_word_count_; }
  uint64_t get_checksum() const { return checksum_; }
  // Of everything that a lookup reads, as it is in memory.
  uint64_t compute_table_checksum(uint64_t seed) const;

 private:
  static constexpr std::array<uint64_t, 256> kMultipliers = [] {
    std::array<uint64_t, 256> multipliers{};
    for (uint64_t index = 0; index < multipliers.size(); ++index) {
      multipliers[index] = mix_bits(index + 1) | 1;
    }
    return multipliers;
  }();

  Vocabulary(std::vector<uint64_t> keys, uint32_t stop_word_count, uint32_t hashed_row_count,
             uint64_t key_mask);

  uint32_t get_hashed_row(uint16_t hash) const { return keys_.size() + (hash * hashed_row_count_ >> 16); }
  size_t compute_slot_index(uint64_t key, uint8_t multiplier) const {
    return (key & key_mask_) * kMultipliers[multiplier] >> slot_shift_;
  }
  size_t find_slot_index(uint64_t key) const {
    return compute_slot_index(key, multipliers_[key >> bucket_shift_]);
  }
  uint32_t match_slot(uint64_t slot, uint64_t key) const {
    return std::min<uint64_t>(slot ^ (key & key_mask_), kNoRow);
  }
  // Both return false if some bucket has no multiplier that maps its keys to empty slots.
  bool build_table(unsigned slot_bits);
  bool insert_bucket(std::span<const uint64_t> entries);

  std::vector<uint64_t> keys_;
  uint32_t stop_word_count_;
  uint32_t hashed_row_count_;
  uint64_t key_mask_;
  uint64_t checksum_;

  // A perfect hash table, by hash and displace (Pagh, 1999): a lookup reads one slot and has no branch.
  // The high bits of a key select a bucket, whose multiplier maps the bucket's keys to slots of their own.
  std::vector<uint8_t> multipliers_;  // Indexes into kMultipliers.
  std::vector<uint64_t, HugePageAllocator<uint64_t>>
      slots_;  // A key with its row in the low bits, or kNoRow.
  size_t bucket_shift_ = 0;
  size_t slot_shift_ = 0;
};

}  // namespace driftless
