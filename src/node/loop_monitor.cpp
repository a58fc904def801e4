#include "node/loop_monitor.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

// Below the interval of the heartbeats, so that gateways learn of the delay before a second of silence.
constexpr Duration kMinOverloadDelay = 150ms;
constexpr Duration kMaxOverloadDelay = 20s;
// The peers' evidence outlasts the delay, and each change of the result changes the cluster view.
constexpr Duration kOverloadRetention = 5s;

}  // namespace

bool LoopMonitor::detect_overload(TimePoint now) {
  if (!is_probe_pending_.exchange(true)) {
    probe_time_ = now;
    loop_.post([this] { is_probe_pending_ = false; });
  }
  if (const Duration delay = now - probe_time_; delay >= kMinOverloadDelay && delay < kMaxOverloadDelay) {
    overload_end_time_ = now + kOverloadRetention;
  }
  return now < overload_end_time_;
}

}  // namespace driftless
