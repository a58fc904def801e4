// Tells whether rows have lately been written to a node in bulk, with no search among the writes.
#pragma once

#include <atomic>

#include "common/types.h"

namespace driftless {

struct WriteActivity {
  double rows_per_second = 0;
  // Rows arrive in bulk, and nobody searches, so a small layout would be obsolete before it is used.
  bool is_loading = false;
  // No row has arrived for a moment. The cores are then free, and a load may have ended.
  bool is_paused = false;
};

class LoadDetector {
 public:
  // These two are thread-safe.
  void record_writes(size_t row_count) { write_count_.fetch_add(row_count, std::memory_order_relaxed); }
  void record_search() {
    // A store by every search would move the cache line between the cores.
    if (!was_searched_.load(std::memory_order_relaxed)) {
      was_searched_.store(true, std::memory_order_relaxed);
    }
  }

  WriteActivity update_activity(TimePoint now);

 private:
  TimePoint window_start_ = Clock::now();
  TimePoint load_end_time_;
  TimePoint last_write_time_;
  size_t seen_write_count_ = 0;  // write_count_ at the last call of update_activity.
  std::atomic<size_t> write_count_ = 0;
  std::atomic<bool> was_searched_ = false;  // Since the last call of update_activity.
  bool has_window_search_ = false;
  WriteActivity activity_{.is_loading = true};
};

}  // namespace driftless
