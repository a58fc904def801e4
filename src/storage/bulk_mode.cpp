#include "storage/bulk_mode.h"

#include <spdlog/spdlog.h>

#include "common/thread_pool.h"
#include "storage/table_erasure.h"

namespace driftless {
namespace {

constexpr auto kSampleInterval = std::chrono::seconds(1);
// A burst lasts while each interval writes this much.
constexpr uint64_t kMinBurstIntervalBytes = uint64_t{2} << 20;
constexpr uint64_t kMinBulkBytes = uint64_t{64} << 20;

}  // namespace

BulkModeSwitch::~BulkModeSwitch() {
  is_cancelled_ = true;
  stop_signal_.set_value();
}

// Tables reports the errors.
void BulkModeSwitch::follow_write_rate() {
  set_thread_name("bulk-mode");
  const std::future<void> stopped = stop_signal_.get_future();
  uint64_t written_bytes = 0;
  uint64_t burst_bytes = 0;
  while (stopped.wait_for(kSampleInterval) == std::future_status::timeout) {
    const uint64_t interval_bytes = tables_.get_written_bytes() - written_bytes;
    written_bytes += interval_bytes;
    if (interval_bytes >= kMinBurstIntervalBytes) {
      if (std::exchange(burst_bytes, burst_bytes + interval_bytes) < kMinBulkBytes &&
          burst_bytes >= kMinBulkBytes) {
        spdlog::info("entering bulk mode after a burst of {} MiB", burst_bytes >> 20);
        tables_.start_bulk_mode();
      }
    } else if (std::exchange(burst_bytes, 0) >= kMinBulkBytes && tables_.end_bulk_mode()) {
      std::ignore = reclaim_transient_space(tables_, is_cancelled_);
    }
  }
}

}  // namespace driftless
