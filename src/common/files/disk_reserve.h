// The part of a node's disk that writes do not fill.
#pragma once

#include <algorithm>
#include <cstdint>

namespace driftless {

// Returns the free space that is kept for deletes, commands and restarts.
inline uint64_t compute_disk_reserve_bytes(uint64_t disk_size_bytes) {
  constexpr uint64_t kReserveDivisor = 16;
  constexpr uint64_t kMaxReserveBytes = uint64_t{512} << 20;
  // The flushes, compactions and packs that follow the last accepted write do not shrink with the disk.
  constexpr uint64_t kMinReserveBytes = uint64_t{64} << 20;
  constexpr uint64_t kSmallDiskDivisor = 4;
  return std::clamp(disk_size_bytes / kReserveDivisor,
                    std::min(kMinReserveBytes, disk_size_bytes / kSmallDiskDivisor), kMaxReserveBytes);
}

}  // namespace driftless
