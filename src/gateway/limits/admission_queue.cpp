#include "gateway/limits/admission_queue.h"

#include <boost/asio/redirect_error.hpp>

#include "gateway/limits/request_scope.h"

namespace driftless {
namespace {

constexpr std::chrono::milliseconds kDisconnectCheckInterval{100};

}  // namespace

Task<Status> AdmissionQueue::acquire_memory(size_t byte_count) {
  if (try_admit(byte_count)) {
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
  co_return make_error(ErrorCode::kOverloaded,
                       "the requests in progress on this path exceed their memory budget of {} bytes",
                       capacity_bytes_);
}

void AdmissionQueue::release_memory(size_t byte_count) {
  used_bytes_ -= compute_charge(byte_count);
  for (Waiter* waiter : waiters_) {
    if (!waiter->is_admitted && try_admit(waiter->byte_count)) {
      waiter->is_admitted = true;
      waiter->timer.cancel();
    }
  }
}

bool AdmissionQueue::try_admit(size_t byte_count) {
  const bool has_room = used_bytes_ + compute_charge(byte_count) <= capacity_bytes_;
  used_bytes_ += has_room ? compute_charge(byte_count) : 0;
  return has_room;
}

}  // namespace driftless
