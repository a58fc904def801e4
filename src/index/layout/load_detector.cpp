#include "index/layout/load_detector.h"

#include <utility>

namespace driftless {
namespace {

constexpr auto kWindow = std::chrono::milliseconds(700);
constexpr double kMinLoadRowsPerSecond = 100;
// A saturated node applies batches seconds apart. Each pause taken for the end would start a large merge.
constexpr auto kMaxLoadPause = std::chrono::seconds(3);
constexpr auto kMinWritePause = std::chrono::milliseconds(150);

}  // namespace

WriteActivity LoadDetector::update_activity(TimePoint now) {
  // A search ends the load at once, because it and its successors pay for every row without a layout.
  if (was_searched_.exchange(false, std::memory_order_relaxed)) {
    has_window_search_ = true;
    activity_.is_loading = false;
    load_end_time_ = now;
  }
  if (const size_t count = write_count_; std::exchange(seen_write_count_, count) != count) {
    last_write_time_ = now;
  }
  activity_.is_paused = now - last_write_time_ >= kMinWritePause;
  if (const std::chrono::duration<double> elapsed = now - window_start_; elapsed >= kWindow) {
    activity_.rows_per_second = static_cast<double>(write_count_.exchange(0)) / elapsed.count();
    if (!std::exchange(has_window_search_, false) && activity_.rows_per_second > kMinLoadRowsPerSecond) {
      load_end_time_ = now + kMaxLoadPause;
    }
    activity_.is_loading = now < load_end_time_;
    window_start_ = now;
    seen_write_count_ = 0;
  }
  return activity_;
}

}  // namespace driftless
