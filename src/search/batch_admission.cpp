#include "search/batch_admission.h"

#include <algorithm>

namespace driftless {
namespace {

// Of the limit. The other searches keep the nodes busy meanwhile.
constexpr double kBurstShare = 1.0 / 3;
// Reading the cancellation of each of thousands of waiters misses the cache.
constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(100);

}  // namespace

void BatchAdmission::add_waiter(TimePoint deadline, std::stop_token cancellation, Waiter waiter) {
  waiting_.push_back({deadline, std::move(cancellation), std::move(waiter)});
}

void BatchAdmission::admit_waiters(size_t gateway_count, std::vector<Decision>& decisions) {
  // Searches that start together share their requests to the nodes, so they wait until many can.
  const double free_count = control_.get_limit() - static_cast<double>(control_.get_running_count());
  if (free_count < std::min(static_cast<double>(waiting_.size()), kBurstShare * control_.get_limit())) {
    return;
  }
  for (; !waiting_.empty() && control_.acquire(gateway_count); waiting_.pop_front()) {
    decisions.push_back({std::move(waiting_.front().waiter), Status()});
  }
}

void BatchAdmission::expire_waiters(TimePoint now, std::vector<Decision>& decisions) {
  const bool checks_cancellations = now >= next_cancellation_check_time_;
  if (checks_cancellations) {
    next_cancellation_check_time_ = now + kCancellationCheckInterval;
  }
  size_t expired_count = 0;
  for (WaitingSearch& search : waiting_) {
    if (now >= search.deadline || (checks_cancellations && search.cancellation.stop_requested())) {
      ++expired_count;
      decisions.push_back(
          {std::exchange(search.waiter, nullptr),
           make_error(ErrorCode::kOverloaded,
                      "a search with priority batch could not start within half of timeout_ms")});
    }
  }
  // Usually the oldest have expired, and the others need not move.
  for (; expired_count != 0 && !waiting_.front().waiter; --expired_count) {
    waiting_.pop_front();
  }
  if (expired_count != 0) {
    std::erase_if(waiting_, [](const WaitingSearch& search) { return !search.waiter; });
  }
}

}  // namespace driftless
