#include "node/suspension_monitor.h"

#include <spdlog/spdlog.h>

namespace driftless {

SuspensionMonitor::SuspensionMonitor() {
  loop_.post_periodically(SuspensionDetector::kTickInterval, [this] { record_tick(); });
}

void SuspensionMonitor::record_tick() {
  detector_.record_tick(Clock::now());
  const bool is_slow = detector_.is_slow();
  if (is_slow_.exchange(is_slow) == is_slow) {
    return;
  }
  if (is_slow) {
    spdlog::warn(
        "this process is suspended for over a third of the time, so its replicas ask to be evicted: check "
        "its processor quota, swapping and the host's load");
  } else {
    spdlog::info("this process runs at full speed again");
  }
}

}  // namespace driftless
