#include "index/cells/layout/partition.h"

#include "common/hash.h"
#include "common/value_digest.h"

namespace driftless {

VectorFingerprint VectorFingerprint::compute(std::string_view vector) {
  static const std::string salt = generate_random_bytes(sizeof(ValueDigest));
  thread_local std::string salted_vector;
  const ValueDigest digest = compute_value_digest(salted_vector.assign(salt).append(vector));
  return {(absl::Uint128Low64(digest) & ~kSizeMask) |
              std::min<uint64_t>(kSizeMask, vector.size() / kSizeUnitBytes),
          absl::Uint128High64(digest)};
}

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
