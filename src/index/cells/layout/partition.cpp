#include "index/cells/layout/partition.h"

#include "common/hash.h"

namespace driftless {

uint64_t Partition::compute_checksum() const {
  return hash_bytes({reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                    hash_elements(ranges, hash_elements(word_ranges, std::bit_cast<uint32_t>(max_norm))));
}

bool Partition::verify_checksum() const {
  if (!is_damaged && compute_checksum() != checksum) {
    is_damaged = true;
  }
  return !is_damaged;
}

}  // namespace driftless
