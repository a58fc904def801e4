#include "controller/takeover_monitor.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr Duration kMinRefusalPeriod = std::chrono::seconds(3);
// Between two calls, a node may wait for the heartbeat timeout of two silent controllers.
constexpr Duration kMaxRefusalGap = std::chrono::milliseconds(2500);
constexpr Duration kMinLeaderSilence = std::chrono::seconds(1);

}  // namespace

void TakeoverMonitor::record_refused_heartbeat(const std::string& node, TimePoint now) {
  const MutexLock lock(mutex_);
  RefusalPeriod& period = periods_.try_emplace(node, RefusalPeriod{now, now}).first->second;
  period = {now - period.end > kMaxRefusalGap ? now : period.start, now};
}

void TakeoverMonitor::clear_refusals() {
  const MutexLock lock(mutex_);
  periods_.clear();
}

bool TakeoverMonitor::RefusalPeriod::is_sustained(TimePoint now) const {
  return end - start >= kMinRefusalPeriod && now - end <= kMaxRefusalGap;
}

bool TakeoverMonitor::is_calling(const std::string& node, TimePoint now) const {
  const MutexLock lock(mutex_);
  const auto found = periods_.find(node);
  return found != periods_.end() && found->second.is_sustained(now);
}

bool TakeoverMonitor::should_take_over(size_t node_count, TimePoint now) const {
  const MutexLock lock(mutex_);
  const auto calling_count =
      std::ranges::count_if(periods_, [&](const auto& entry) { return entry.second.is_sustained(now); });
  return static_cast<size_t>(calling_count) > node_count / 2;
}

void TakeoverMonitor::record_leader_contact(TimePoint time) {
  const MutexLock lock(mutex_);
  leader_contact_time_ = std::max(leader_contact_time_, time);
}

bool TakeoverMonitor::has_zone_failed(const ClusterView& view, const std::string& leader_zone,
                                      TimePoint now) const {
  const MutexLock lock(mutex_);
  if (leader_zone.empty() || now - leader_contact_time_ < kMinLeaderSilence) {
    return false;
  }
  size_t node_count = 0;
  size_t calling_count = 0;
  for (const auto& [name, member] : view.members) {
    const auto period = periods_.find(name);
    const bool is_calling = period != periods_.end() && period->second.end > leader_contact_time_ &&
                            now - period->second.end <= kMaxRefusalGap;
    if (is_calling && member.zone() == leader_zone) {
      return false;
    }
    node_count += member.role() == proto::ROLE_NODE ? 1 : 0;
    calling_count += is_calling ? 1 : 0;
  }
  return calling_count > node_count / 2;
}

}  // namespace driftless
