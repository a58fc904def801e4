#include "index/cells/layout/term_directory.h"

#include "common/hash.h"
#include "index/attributes/packed_array.h"
#include "index/layout/layout.h"
#include "index/multiversioned.h"

namespace driftless {

const uint8_t* TermDirectory::find_entry(TermKey key) const {
  constexpr size_t kPrefetchedBytes = 160;
  const uint8_t* const entry = table_.find_list(key).bytes;
  if (entry != nullptr) {
    prefetch_bytes(entry, kPrefetchedBytes);
  }
  return entry;
}

[[DRIFTLESS_MULTIVERSIONED]] const ListReference* TermDirectory::decode_entry(
    const uint8_t* entry, WordMask* partition_words) const {
  const size_t count = load_unaligned<uint16_t>(entry);
  if (count == 0) {
    const uint8_t* const masks = entry + sizeof(uint16_t);
    std::memcpy(partition_words, masks, partition_count_ * sizeof(WordMask));
    return reinterpret_cast<const ListReference*>(masks + partition_count_ * sizeof(WordMask));
  }
  if (count <= bitmap_length_) {
    for (size_t index = 1; index <= count; ++index) {
      partition_words[load_unaligned<uint16_t>(entry, index)] =
          load_unaligned<WordMask>(entry, count + index);
    }
    return nullptr;
  }
  for (size_t unit = 0, index = 1 + bitmap_length_; unit < bitmap_length_; ++unit) {
    visit_bits(load_unaligned<uint16_t>(entry, 1 + unit), [&](size_t bit) {
      partition_words[unit * kUnitBits + bit] = load_unaligned<WordMask>(entry, index++);
    });
  }
  return nullptr;
}

void TermDirectory::verify_checksum() const {
  if (!bytes_.empty() && hash_elements(bytes_, 0) != checksum_) {
    is_damaged_.store(true, std::memory_order_relaxed);
  }
}

}  // namespace driftless
