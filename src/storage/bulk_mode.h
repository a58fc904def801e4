// Switches Tables to unlogged writes during a sustained load. Private to this module.
//
// That halves the bytes written to the disk. Otherwise the write-ahead log stays in use, because a crash then
// repeats no work, and a sync needs no flush. See journal/write-path.md.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "storage/tables.h"

namespace driftless {

class BulkModeSwitch {
 public:
  explicit BulkModeSwitch(Tables& tables) : tables_(tables) {}
  ~BulkModeSwitch();

 private:
  void follow_write_rate();

  Tables& tables_;
  std::atomic<bool> is_cancelled_ = false;
  std::promise<void> stop_signal_;
  std::jthread thread_{[this] { follow_write_rate(); }};
};

}  // namespace driftless
