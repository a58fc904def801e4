// Maps the keys of tokens and word pairs to rows of the weight table.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/result.h"

namespace driftless {

inline constexpr unsigned kRowIndexBits = 17;
inline constexpr uint32_t kMaxRowCount = uint32_t{1} << kRowIndexBits;
inline constexpr uint32_t kMaxHashedRowCount = 65536;

// Row i belongs to key i, and the stop words come first. The hashed rows follow, and are shared by all other
// tokens. Keys are compared without their low kRowIndexBits bits. Immutable.
class Vocabulary {
 public:
  static constexpr uint32_t kNoRow = kMaxRowCount - 1;

  // hashed_row_count must be positive, and keys.size() + hashed_row_count at most kMaxRowCount.
  // Fails with kCorruption if two keys are equal.
  [[nodiscard]] static Result<std::shared_ptr<const Vocabulary>> create(std::vector<uint64_t> keys,
                                                                        uint32_t stop_word_count,
                                                                        uint32_t hashed_row_count);

  // Returns kNoRow for a key outside the vocabulary.
  uint32_t find_row(uint64_t key) const {
    const uint64_t slot = slots_[compute_slot_index(key, multipliers_[key >> bucket_shift_])];
    return (slot ^ key) >> kRowIndexBits == 0 ? slot & kNoRow : kNoRow;
  }

  // The two differ also for equal keys, so that two words rarely share both of their hashed rows.
  uint32_t get_hashed_word_row(uint64_t key) const { return get_hashed_row(key >> 48); }
  uint32_t get_hashed_stem_row(uint64_t key) const { return get_hashed_row(key >> 32); }

  const std::vector<uint64_t>& get_keys() const { return keys_; }
  uint32_t get_stop_word_count() const { return stop_word_count_; }
  uint32_t get_hashed_row_count() const { return hashed_row_count_; }
  uint32_t get_row_count() const { return keys_.size() + hashed_row_count_; }
  uint64_t get_checksum() const { return checksum_; }

 private:
  Vocabulary(std::vector<uint64_t> keys, uint32_t stop_word_count, uint32_t hashed_row_count);

  uint32_t get_hashed_row(uint16_t hash) const { return keys_.size() + (hash * hashed_row_count_ >> 16); }
  size_t compute_slot_index(uint64_t key, uint8_t multiplier) const {
    return (key >> kRowIndexBits) * 0x9E3779B97F4A7C15 * (2 * multiplier + 1) >> slot_shift_;
  }
  // Both return false if some bucket has no multiplier that maps its keys to empty slots.
  bool build_table(unsigned slot_bits);
  bool insert_bucket(std::span<const uint64_t> entries);

  std::vector<uint64_t> keys_;
  uint32_t stop_word_count_;
  uint32_t hashed_row_count_;
  uint64_t checksum_;

  // A perfect hash table, by hash and displace (Pagh, 1999): a lookup reads one slot and has no branch.
  // The high bits of a key select a bucket, whose multiplier maps the bucket's keys to slots of their own.
  std::vector<uint8_t> multipliers_;
  std::vector<uint64_t> slots_;  // A key with its row in the low bits, or kNoRow.
  unsigned bucket_shift_ = 0;
  unsigned slot_shift_ = 0;
};

}  // namespace driftless
