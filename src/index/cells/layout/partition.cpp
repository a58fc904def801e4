#include "index/cells/layout/partition.h"

#include "common/hash.h"

namespace driftless {

CellCoordinates read_block_vector(const CacheLine* block, size_t lane, size_t axis_count) {
  CellCoordinates coordinates{};
  for (size_t axis = 0; axis < axis_count; axis += kLineAxisCount) {
    std::memcpy(&coordinates[axis], &block[axis / kLineAxisCount][lane * kLineAxisCount], kLineAxisCount);
  }
  return coordinates;
}

void write_block_vector(CacheLine* block, size_t lane, size_t axis_count,
                        const CellCoordinates& coordinates) {
  for (size_t axis = 0; axis < axis_count; axis += kLineAxisCount) {
    std::memcpy(&block[axis / kLineAxisCount][lane * kLineAxisCount], &coordinates[axis], kLineAxisCount);
  }
}

VectorFingerprint VectorFingerprint::compute(std::string_view vector) {
  return {(compute_vector_digest(vector) & ~kSizeMask) |
          std::min<uint64_t>(kSizeMask, vector.size() / kSizeUnitBytes)};
}

const CellRange* Partition::find_range(uint32_t slot) const {
  const auto next = std::ranges::upper_bound(ranges, slot, {}, &CellRange::get_first_slot);
  const CellRange& range = *std::prev(next);
  return slot - range.get_first_slot() < range.slot_count ? &range : nullptr;
}

uint64_t Partition::compute_checksum() const {
  return hash_bytes({reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                    std::bit_cast<uint32_t>(max_norm));
}

bool Partition::verify_checksum() const {
  if (!is_damaged && compute_checksum() != checksum) {
    is_damaged = true;
  }
  return !is_damaged;
}

}  // namespace driftless
