#include "node/bulk_admission.h"

namespace driftless {
namespace {

// Checking, logging, applying and flushing a batch, on three replicas. A node pays for those of its
// primaries.
constexpr Duration kProcessorTimePerByte = std::chrono::nanoseconds(100);
// Writes are admitted at least at the rate that would empty the queue in this time, which therefore bounds
// their mean wait. Later writes to the same shard wait too.
constexpr Duration kMaxDrainTime = std::chrono::milliseconds(2500);

}  // namespace

void BulkAdmission::add_write(size_t size_bytes) {
  const MutexLock lock(mutex_);
  queued_bytes_ += size_bytes;
}

void BulkAdmission::set_unsent_bytes(size_t size_bytes) {
  const MutexLock lock(mutex_);
  unsent_bytes_ = size_bytes;
}

TimePoint BulkAdmission::take_turn(size_t size_bytes, TimePoint now, TimePoint latest_time) {
  const MutexLock lock(mutex_);
  const double share = static_cast<double>(size_bytes) / static_cast<double>(queued_bytes_ + unsent_bytes_);
  queued_bytes_ -= size_bytes;
  return now + std::chrono::duration_cast<Duration>(share * std::min(kMaxDrainTime, latest_time - now));
}

void BulkAdmission::wait_for_turn(size_t size_bytes, TimePoint arrival_time, TimePoint deadline) {
  const MutexLock turn_lock(turn_mutex_);
  pacer_.wait_for_budget(WorkPriority::kBulkWrite, size_bytes * kProcessorTimePerByte,
                         take_turn(size_bytes, Clock::now(), arrival_time + (deadline - arrival_time) / 2));
}

}  // namespace driftless
