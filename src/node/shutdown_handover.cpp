#include "node/shutdown_handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "replication/configuration.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHandoverTimeout = 1s;
constexpr Duration kMaxViewAge = 400ms;  // Two heartbeat intervals.
// For the gateways' next heartbeat, and the searches that they have sent until then.
constexpr Duration kDrainDuration = 250ms;
constexpr Duration kPollInterval = 5ms;

size_t count_evictable_replicas(const ClusterViewPointer& view, std::string_view node_name) {
  return std::ranges::count_if(view->assignments, [&](const auto& entry) {
    const MemberList& members = entry.second.configuration().members();
    const proto::ShardMember* member = find_member(members, node_name);
    const size_t in_sync_count = std::ranges::count_if(members, &proto::ShardMember::is_in_sync);
    return member != nullptr && member->is_in_sync() && in_sync_count > compute_majority(members);
  });
}

}  // namespace

void ShutdownHandover::hand_over_shards(ControlClient& control, std::string_view node_name) {
  const size_t initial_count =
      control.get_view() ? count_evictable_replicas(control.get_view(), node_name) : 0;
  if (initial_count == 0) {
    return;
  }
  is_started_ = true;
  control.request_heartbeat();
  const TimePoint deadline = Clock::now() + kHandoverTimeout;
  size_t remaining_count = initial_count;
  while (remaining_count > 0 && Clock::now() < std::min(deadline, view_time_.load() + kMaxViewAge)) {
    std::this_thread::sleep_for(kPollInterval);
    remaining_count = count_evictable_replicas(control.get_view(), node_name);
  }
  if (remaining_count < initial_count) {
    spdlog::info("handed over {} of {} shards", initial_count - remaining_count, initial_count);
    control.request_heartbeat();  // Reports the new epochs, whose activation then needs no floor.
    std::this_thread::sleep_for(kDrainDuration);
  }
}

}  // namespace driftless
