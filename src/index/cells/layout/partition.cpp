#include "index/cells/layout/partition.h"

#include "common/hash.h"

namespace driftless {

const CellRange* Partition::find_range(uint32_t slot) const {
  const auto next = std::ranges::upper_bound(ranges, slot, {}, &CellRange::get_first_slot);
  const CellRange& range = *std::prev(next);
  return slot - range.get_first_slot() < range.slot_count ? &range : nullptr;
}

uint64_t Partition::compute_checksum() const {
  return hash_bytes({reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                    hash_elements(ranges, std::bit_cast<uint32_t>(max_norm)));
}

bool Partition::verify_checksum() const {
  if (!is_damaged && compute_checksum() != checksum) {
    is_damaged = true;
  }
  return !is_damaged;
}

}  // namespace driftless
