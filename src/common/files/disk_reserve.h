// The part of a node's disk that writes do not fill.
#pragma once

#include <algorithm>
#include <cstdint>

namespace driftless {

// Returns the free space that is kept for deletes, commands and restarts.
inline uint64_t compute_disk_reserve_bytes(uint64_t disk_size_bytes) {
  constexpr uint64_t kReserveDivisor = 16;
  constexpr uint64_t kMaxReserveBytes = uint64_t{512} << 20;
  return std::min(disk_size_bytes / kReserveDivisor, kMaxReserveBytes);
}

}  // namespace driftless
