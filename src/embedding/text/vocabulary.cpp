#include "embedding/text/vocabulary.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/hash.h"
#include "embedding/model/byte_view.h"

namespace driftless {
namespace {

constexpr unsigned kMinSlotBits = 8;
constexpr unsigned kSlotsPerBucketBits = 1;
// The first table is at most 7/8 full, and nearly always succeeds. Each further attempt doubles it.
constexpr unsigned kMaxAttemptCount = 4;

}  // namespace

Vocabulary::Vocabulary(std::vector<uint64_t> keys, uint32_t stop_word_count, uint32_t hashed_row_count,
                       uint64_t key_mask)
    : keys_(std::move(keys)),
      stop_word_count_(stop_word_count),
      hashed_row_count_(hashed_row_count),
      key_mask_(key_mask),
      checksum_(hash_bytes(view_array_bytes(keys_), uint64_t{stop_word_count} << 32 | hashed_row_count)) {}

Result<std::shared_ptr<const Vocabulary>> Vocabulary::create(std::vector<uint64_t> keys,
                                                             uint32_t stop_word_count,
                                                             uint32_t hashed_row_count, uint64_t key_mask) {
  const size_t key_count = keys.size();
  DRIFTLESS_CHECK(hashed_row_count > 0 && key_count + hashed_row_count <= kMaxRowCount);
  // A bundle of format 2 stores whole keys, and its space ID depends on them.
  if (key_mask == kShortKeyMask) {
    std::ranges::transform(keys, keys.begin(), [](uint64_t key) { return key & kShortKeyMask; });
  }
  Vocabulary vocabulary(std::move(keys), stop_word_count, hashed_row_count, key_mask);
  const unsigned slot_bits =
      std::max<unsigned>(std::countr_zero(std::bit_ceil(key_count * 8 / 7)), kMinSlotBits);
  for (unsigned attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (vocabulary.build_table(slot_bits + attempt)) {
      return std::make_shared<const Vocabulary>(std::move(vocabulary));
    }
  }
  return make_error(ErrorCode::kCorruption, "vocabulary keys are not distinct hashes: key_count={}",
                    key_count);
}

uint64_t Vocabulary::compute_table_checksum(uint64_t seed) const {
  const std::array<uint64_t, 7> fields = {keys_.size(),
                                          stop_word_count_,
                                          hashed_row_count_,
                                          key_mask_,
                                          bucket_shift_,
                                          slot_shift_,
                                          hash_bytes(view_array_bytes(multipliers_), seed)};
  return hash_bytes(view_array_bytes(slots_), hash_bytes(view_array_bytes(fields)));
}

bool Vocabulary::build_table(unsigned slot_bits) {
  slot_shift_ = 64 - slot_bits;
  bucket_shift_ = slot_shift_ + kSlotsPerBucketBits;
  slots_.assign(size_t{1} << slot_bits, kNoRow);
  multipliers_.assign(slots_.size() >> kSlotsPerBucketBits, 0);

  // A counting sort by bucket.
  std::vector<uint32_t> offsets(multipliers_.size() + 1);
  for (const uint64_t key : keys_) {
    ++offsets[key >> bucket_shift_];
  }
  std::vector<std::vector<uint32_t>> offsets_by_size(std::ranges::max(offsets) + 1);
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<uint64_t> entries(keys_.size());
  for (uint32_t row = 0; row < keys_.size(); ++row) {
    entries[--offsets[keys_[row] >> bucket_shift_]] = (keys_[row] & key_mask_) | row;
  }
  for (size_t bucket = 0; bucket < multipliers_.size(); ++bucket) {
    offsets_by_size[offsets[bucket + 1] - offsets[bucket]].push_back(offsets[bucket]);
  }
  // The largest buckets go first, while most slots are empty.
  for (size_t size = offsets_by_size.size() - 1; size > 0; --size) {
    for (const uint32_t offset : offsets_by_size[size]) {
      if (!insert_bucket(std::span(entries).subspan(offset, size))) {
        return false;
      }
    }
  }
  return true;
}

bool Vocabulary::insert_bucket(std::span<const uint64_t> entries) {
  for (unsigned multiplier = 0; multiplier <= UINT8_MAX; ++multiplier) {
    size_t inserted_count = 0;
    for (; inserted_count < entries.size(); ++inserted_count) {
      uint64_t& slot = slots_[compute_slot_index(entries[inserted_count], multiplier)];
      if (slot != kNoRow) {
        break;
      }
      slot = entries[inserted_count];
    }
    if (inserted_count == entries.size()) {
      multipliers_[entries.front() >> bucket_shift_] = multiplier;
      return true;
    }
    for (const uint64_t entry : entries.first(inserted_count)) {
      slots_[compute_slot_index(entry, multiplier)] = kNoRow;
    }
  }
  return false;
}

}  // namespace driftless
