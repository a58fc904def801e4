#include "search/batch_admission.h"

namespace driftless {

void BatchAdmission::add_waiter(TimePoint deadline, std::stop_token cancellation, Waiter waiter) {
  waiting_.push_back({deadline, std::move(cancellation), std::move(waiter)});
}

void BatchAdmission::admit_waiters(size_t gateway_count, std::vector<Decision>& decisions) {
  for (; !waiting_.empty() && control_.acquire(gateway_count); waiting_.pop_front()) {
    decisions.push_back({std::move(waiting_.front().waiter), Status()});
  }
}

void BatchAdmission::expire_waiters(TimePoint now, std::vector<Decision>& decisions) {
  for (WaitingSearch& search : waiting_) {
    if (now >= search.deadline || search.cancellation.stop_requested()) {
      decisions.push_back(
          {std::exchange(search.waiter, nullptr),
           make_error(ErrorCode::kOverloaded,
                      "a search with priority batch could not start within half of timeout_ms")});
    }
  }
  std::erase_if(waiting_, [](const WaitingSearch& search) { return !search.waiter; });
}

}  // namespace driftless
