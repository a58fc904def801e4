// Tells the process's Pacer how long this node's searches wait for the event loop and for a scan thread.
#pragma once

#include "common/concurrency/event_loop.h"
#include "index/scan_engine.h"

namespace driftless {

// Stop the loop before destroying this object.
class SearchDelayMonitor {
 public:
  SearchDelayMonitor(EventLoop& loop, ScanEngine& engine) : loop_(loop), engine_(engine) {}

  void start(size_t core_count);
  // Ends all pauses of background work. Any thread.
  static void stop();

 private:
  void schedule_measurement();
  void measure_delay(TimePoint due_time);

  EventLoop& loop_;
  ScanEngine& engine_;
  // Used on the loop's thread.
  ScanStatistics last_statistics_;
};

}  // namespace driftless
