// An amount of disk space and memory: what a replica takes, or what a node has room for.
#pragma once

#include <algorithm>
#include <cstdint>

namespace driftless {

struct Footprint {
  Footprint& operator+=(const Footprint& other) {
    disk_bytes += other.disk_bytes;
    memory_bytes += other.memory_bytes;
    return *this;
  }
  Footprint& operator-=(const Footprint& other) { return *this += {-other.disk_bytes, -other.memory_bytes}; }

  // Returns what room lacks for this. Neither member is negative, and a zero amount fits anywhere.
  Footprint compute_shortage(const Footprint& room) const {
    const auto subtract = [](int64_t size_bytes, int64_t room_bytes) {
      return size_bytes == 0 ? 0 : std::max<int64_t>(0, size_bytes - room_bytes);
    };
    return {subtract(disk_bytes, room.disk_bytes), subtract(memory_bytes, room.memory_bytes)};
  }
  bool fits_in(const Footprint& room) const { return compute_shortage(room) == Footprint(); }
  bool operator==(const Footprint&) const = default;

  int64_t disk_bytes = 0;
  int64_t memory_bytes = 0;
};

// The room of a node that has not reported its resources. Sums over all nodes do not overflow.
inline constexpr Footprint kUnknownRoom{int64_t{1} << 48, int64_t{1} << 48};

}  // namespace driftless
