// Decides when each search of a gateway may start.
#pragma once

#include "common/concurrency/coroutine.h"
#include "common/concurrency/mutex.h"
#include "gateway/search/gateway_utilization.h"
#include "search/batch_admission.h"
#include "search/search_types.h"

namespace driftless {

// Thread-safe. No batch search starts while interactive ones are being refused.
class SearchAdmission {
 public:
  // The first loop is the search loop.
  SearchAdmission(std::span<const std::unique_ptr<EventLoop>> loops, const SearchOptions& options);

  // Fails with kOverloaded. A batch search may wait for half of its timeout. Each success needs one release.
  Task<Status> acquire(const SearchRequest& request, size_t gateway_count);
  // latency counts from the admission. It is unset if it does not reflect the load. node_time is the part
  // of it that was spent on the slowest node.
  void release(const SearchRequest& request, std::optional<Duration> latency, Duration node_time);
  double get_utilization() const { return utilization_.get_max_utilization(); }

 private:
  using Decisions = std::vector<BatchAdmission::Decision>;

  AdmissionControl& select_control(const SearchRequest& request) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void enqueue_batch_search(const SearchRequest& request, BatchAdmission::Waiter waiter);
  void check_waiters();
  // Admits what the limit allows, unlocks, and runs the waiters.
  void notify_waiters(MutexLock& lock, Decisions decisions) NO_THREAD_SAFETY_ANALYSIS;

  EventLoop& loop_;
  const LatencyObjective objective_;
  GatewayUtilization utilization_;
  std::atomic<size_t> gateway_count_ = 1;
  Mutex mutex_;
  // Searches for many hits have a limit of their own, so that they cannot cause the refusal of ordinary ones.
  AdmissionControl ordinary_control_ GUARDED_BY(mutex_);
  AdmissionControl large_control_ GUARDED_BY(mutex_);
  BatchAdmission batch_admission_ GUARDED_BY(mutex_);
  TimePoint batch_pause_end_time_ GUARDED_BY(mutex_);
  bool is_check_scheduled_ GUARDED_BY(mutex_) = false;
};

}  // namespace driftless
