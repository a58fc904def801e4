#include "index/cells/layout/partition.h"

#include "common/hash.h"

namespace driftless {

uint64_t Partition::compute_checksum() const {
  const uint64_t seed = hash_elements(ranges, hash_elements(word_ranges, std::bit_cast<uint32_t>(max_norm)));
  return hash_elements(bytes, hash_elements(list_word_cones(), seed));
}

bool Partition::verify_checksum() const {
  if (!is_damaged && compute_checksum() != checksum) {
    mark_damaged();
  }
  return !is_damaged;
}

// In this order, whoever sees is_damaged also finds it through the layout.
void Partition::mark_damaged() const {
  *is_layout_damaged = true;
  is_damaged = true;
}

}  // namespace driftless
