#include "gateway/limits/admission_queue.h"

#include <algorithm>
#include <boost/asio/redirect_error.hpp>

#include "gateway/limits/request_scope.h"

namespace driftless {
namespace {

constexpr std::chrono::milliseconds kDisconnectCheckInterval{100};
// A request of up to this fraction of the capacity, such as a plain search, never waits behind another.
constexpr size_t kNegligibleRequestDivisor = 256;

}  // namespace

Task<Status> AdmissionQueue::acquire_memory(size_t byte_count) {
  const bool overtakes_waiter =
      std::ranges::any_of(waiters_, [](const Waiter* waiter) { return !waiter->is_admitted; });
  if (try_admit(byte_count, overtakes_waiter)) {
    co_return Status();
  }
  const TaskExecutor executor = co_await boost::asio::this_coro::executor;
  const TimePoint deadline = Clock::now() + timeout_;
  Waiter waiter{byte_count, boost::asio::steady_timer(executor)};
  const auto entry = waiters_.insert(waiters_.end(), &waiter);
  while (!waiter.is_admitted && Clock::now() < deadline && check_client_connected(executor)) {
    waiter.timer.expires_after(kDisconnectCheckInterval);
    boost::system::error_code ignored;
    co_await waiter.timer.async_wait(boost::asio::redirect_error(boost::asio::use_awaitable, ignored));
  }
  waiters_.erase(entry);
  if (waiter.is_admitted) {
    co_return Status();
  }
  admit_waiters();
  co_return make_error(ErrorCode::kOverloaded,
                       "the requests in progress on this path exceed their memory budget of {} bytes",
                       capacity_bytes_);
}

void AdmissionQueue::release_memory(size_t byte_count) {
  used_bytes_ -= compute_charge(byte_count);
  small_request_bytes_ -= is_large(byte_count) ? 0 : byte_count;
  admit_waiters();
}

void AdmissionQueue::admit_waiters() {
  bool overtakes_waiter = false;
  for (Waiter* waiter : waiters_) {
    if (!waiter->is_admitted && try_admit(waiter->byte_count, overtakes_waiter)) {
      waiter->is_admitted = true;
      waiter->timer.cancel();
    }
    overtakes_waiter = overtakes_waiter || !waiter->is_admitted;
  }
}

bool AdmissionQueue::try_admit(size_t byte_count, bool overtakes_waiter) {
  const bool may_overtake = byte_count <= capacity_bytes_ / kNegligibleRequestDivisor ||
                            !is_large(small_request_bytes_ + byte_count);
  if (used_bytes_ + compute_charge(byte_count) > capacity_bytes_ || (overtakes_waiter && !may_overtake)) {
    return false;
  }
  used_bytes_ += compute_charge(byte_count);
  small_request_bytes_ += is_large(byte_count) ? 0 : byte_count;
  return true;
}

}  // namespace driftless
