#pragma once

#include <algorithm>
#include <chrono>

#include "common/types.h"

namespace driftless {

inline constexpr Duration kHeartbeatTimeout = std::chrono::seconds(1);

// A heartbeat after a timeout is complete, and lists all members. If the controller cannot serve one of those
// for each member within the timeout, its queue never drains. So the timeout grows with the cluster.
constexpr Duration get_heartbeat_timeout(size_t member_count) {
  return std::max<Duration>(kHeartbeatTimeout, std::chrono::milliseconds(5 * member_count));
}

}  // namespace driftless
