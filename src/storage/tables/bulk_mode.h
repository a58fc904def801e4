// Switches Tables to unlogged writes during a sustained load, and limits its disk space. Private to this
// module.
//
// That halves the bytes written to the disk. Otherwise the write-ahead log stays in use, because a crash then
// repeats no work, and a sync needs no flush. See journal/write-path.md.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "storage/tables/tables.h"

namespace driftless {

class BulkModeSwitch {
 public:
  explicit BulkModeSwitch(Tables& tables) : tables_(tables) {}
  ~BulkModeSwitch();

 private:
  void follow_writes();
  void sample_write_rate();
  void limit_transient_space();

  Tables& tables_;
  // Tables::get_written_bytes at the last sample, and at the last flush for lack of space.
  uint64_t sampled_bytes_ = 0;
  uint64_t flushed_bytes_ = 0;
  uint64_t burst_bytes_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::promise<void> stop_signal_;
  std::jthread thread_{[this] { follow_writes(); }};
};

}  // namespace driftless
