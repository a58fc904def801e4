// Drives a SuspensionDetector on a thread of its own.
#pragma once

#include <atomic>

#include "common/concurrency/event_loop.h"
#include "replication/suspension_detector.h"

namespace driftless {

class SuspensionMonitor {
 public:
  SuspensionMonitor();
  ~SuspensionMonitor() { loop_.stop(); }

  // Thread-safe.
  bool is_slow() const { return is_slow_; }

 private:
  void record_tick();

  SuspensionDetector detector_;  // Used on the thread of loop_.
  std::atomic<bool> is_slow_ = false;
  EventLoop loop_{"suspensions"};
};

}  // namespace driftless
