// Detects from another thread that an event loop runs its tasks late.
#pragma once

#include <atomic>

#include "common/concurrency/event_loop.h"

namespace driftless {

// A loop that gets little processor time is silent to its peers, like that of a failed process. The heartbeat
// thread needs far less of it, so it can report the difference. See journal/bug-4-10-healthy-shards.md.
class LoopMonitor {
 public:
  // Stop loop before destroying this object.
  explicit LoopMonitor(EventLoop& loop) : loop_(loop) {}

  // Posts a probe unless one is pending, and returns whether a probe has recently been late. A loop that has
  // not run its probe for very long is hung, and not overloaded. Call it periodically, on one thread.
  bool detect_overload(TimePoint now);

 private:
  EventLoop& loop_;
  std::atomic<bool> is_probe_pending_ = false;
  TimePoint probe_time_;
  TimePoint overload_end_time_;
};

}  // namespace driftless
