#include "storage/tables/bulk_mode.h"

#include <spdlog/spdlog.h>

#include "common/concurrency/thread_pool.h"
#include "storage/tables/table_erasure.h"

namespace driftless {
namespace {

constexpr auto kTimerInterval = std::chrono::milliseconds(50);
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
void BulkModeSwitch::follow_writes() {
  set_thread_name("bulk-mode");
  const std::future<void> stopped = stop_signal_.get_future();
  for (uint64_t iteration = 1; stopped.wait_for(kTimerInterval) == std::future_status::timeout; ++iteration) {
    limit_transient_space();
    if (iteration % (kSampleInterval / kTimerInterval) == 0) {
      sample_write_rate();
    }
  }
}

void BulkModeSwitch::sample_write_rate() {
  const uint64_t interval_bytes = tables_.get_written_bytes() - sampled_bytes_;
  sampled_bytes_ += interval_bytes;
  const bool was_bulk = burst_bytes_ >= kMinBulkBytes;
  burst_bytes_ = interval_bytes >= kMinBurstIntervalBytes ? burst_bytes_ + interval_bytes : 0;
  if (!was_bulk && burst_bytes_ >= kMinBulkBytes) {
    spdlog::info("entering bulk mode after a burst of {} MiB", burst_bytes_ >> 20);
    tables_.start_bulk_mode();
  } else if (was_bulk && burst_bytes_ == 0 && tables_.end_bulk_mode()) {
    std::ignore = reclaim_transient_space(tables_, is_cancelled_);
  }
}

// Recovery has to flush or repeat all unflushed writes, so they must stay well below the free space.
void BulkModeSwitch::limit_transient_space() {
  const uint64_t written_bytes = tables_.get_written_bytes();
  if (written_bytes - flushed_bytes_ < kMinBurstIntervalBytes) {
    return;
  }
  const std::optional<uint64_t> free_bytes = tables_.find_scarce_free_bytes();
  if (free_bytes && written_bytes - flushed_bytes_ > *free_bytes / 8 && tables_.flush_memtables()) {
    flushed_bytes_ = written_bytes;
    std::ignore = reclaim_transient_space(tables_, is_cancelled_);
  }
}

}  // namespace driftless
