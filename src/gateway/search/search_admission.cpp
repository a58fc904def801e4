#include "gateway/search/search_admission.h"

#include "gateway/search/search_metrics.h"

namespace driftless {

SearchAdmission::SearchAdmission(std::span<const std::unique_ptr<EventLoop>> loops,
                                 const SearchOptions& options)
    : loop_(*loops.front()),
      objective_(options.objective),
      utilization_(loops),
      ordinary_control_(options),
      large_control_(options),
      batch_admission_(derive_batch_options(options)) {}

AdmissionControl& SearchAdmission::select_control(const SearchRequest& request) {
  return request.count_max_hits() <= kMaxOrdinaryK ? ordinary_control_ : large_control_;
}

Task<Status> SearchAdmission::acquire(const SearchRequest& request, size_t gateway_count) {
  gateway_count_.store(gateway_count, std::memory_order_relaxed);
  if (request.is_batch) {
    return await_callback<Status>([this, &request](BatchAdmission::Waiter waiter) {
      enqueue_batch_search(request, std::move(waiter));
    });
  }
  const MutexLock lock(mutex_);
  Status status = select_control(request).acquire(gateway_count);
  if (!status && request.count_max_hits() <= kMaxOrdinaryK) {
    batch_pause_end_time_ = Clock::now() + objective_.get_stall_timeout();
  }
  return make_ready_task(std::move(status));
}

void SearchAdmission::enqueue_batch_search(const SearchRequest& request, BatchAdmission::Waiter waiter) {
  MutexLock lock(mutex_);
  Decisions decisions;
  if (batch_admission_.is_full()) {
    decisions.push_back(
        {std::move(waiter),
         make_error(ErrorCode::kOverloaded, "{} searches with priority batch are waiting at the gateway",
                    BatchAdmission::kMaxWaitingCount)});
  } else {
    batch_admission_.add_waiter(Clock::now() + Duration(request.timeout) / 2, request.cancellation,
                                std::move(waiter));
  }
  notify_waiters(lock, std::move(decisions));
}

void SearchAdmission::release(const SearchRequest& request, std::optional<Duration> latency,
                              Duration node_time) {
  const TimePoint now = Clock::now();
  const bool is_busy = get_utilization() >= AdmissionControl::kBusyUtilization;
  MutexLock lock(mutex_);
  if (request.is_batch) {
    batch_admission_.release(now, latency);
    notify_waiters(lock, {});
  } else {
    select_control(request).release(now, latency,
                                    latency && !is_busy ? *latency - node_time : Duration::zero());
    set_admission_gauges(ordinary_control_.get_limit(), get_utilization());
  }
}

void SearchAdmission::check_waiters() {
  MutexLock lock(mutex_);
  is_check_scheduled_ = false;
  Decisions decisions;
  batch_admission_.expire_waiters(Clock::now(), decisions);
  notify_waiters(lock, std::move(decisions));
}

void SearchAdmission::notify_waiters(MutexLock& lock, Decisions decisions) {
  if (Clock::now() >= batch_pause_end_time_) {
    batch_admission_.admit_waiters(gateway_count_.load(std::memory_order_relaxed), decisions);
  }
  const bool needs_check = batch_admission_.has_waiters() && !std::exchange(is_check_scheduled_, true);
  lock.unlock();
  if (needs_check) {
    loop_.post_after(objective_.get_step_timeout(), [this] { check_waiters(); });
  }
  for (BatchAdmission::Decision& decision : decisions) {
    decision.waiter(std::move(decision.status));
  }
}

}  // namespace driftless
