#include "membership/node_resources.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace driftless {
namespace {

uint64_t compute_shortage_bytes(uint64_t required_bytes, uint64_t free_bytes) {
  return required_bytes - std::min(required_bytes, free_bytes);
}

}  // namespace

uint64_t compute_memory_reserve_bytes(const proto::NodeResources& resources) {
  constexpr uint64_t kMemoryReserveDivisor = 8;
  constexpr uint64_t kMaxMemoryReserveBytes = uint64_t{1} << 30;
  return std::min((resources.memory_used_bytes() + resources.memory_free_bytes()) / kMemoryReserveDivisor,
                  kMaxMemoryReserveBytes);
}

bool is_disk_full(const proto::NodeResources& resources) {
  return resources.disk_free_bytes() < compute_disk_reserve_bytes(resources.disk_size_bytes());
}

bool is_disk_low(const proto::NodeResources& resources) {
  constexpr uint64_t kReserveFactor = 6;
  return resources.disk_free_bytes() <
         kReserveFactor * compute_disk_reserve_bytes(resources.disk_size_bytes());
}

uint64_t get_upgrade_disk_shortage_bytes(const proto::NodeResources& resources) {
  return compute_shortage_bytes(2 * compute_disk_reserve_bytes(resources.disk_size_bytes()),
                                resources.disk_free_bytes());
}

uint64_t get_upgrade_memory_shortage_bytes(const proto::NodeResources& resources) {
  return compute_shortage_bytes(compute_memory_reserve_bytes(resources), resources.memory_free_bytes());
}

std::string format_byte_size(uint64_t size_bytes) {
  const double size_mib = std::ceil(static_cast<double>(size_bytes) / (1 << 20));
  return size_mib < 1024 ? fmt::format("{} MiB", static_cast<uint64_t>(size_mib))
                         : fmt::format("{:.1f} GiB", std::ceil(10 * size_mib / 1024) / 10);
}

}  // namespace driftless
