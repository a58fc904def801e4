#include "rpc/host_resolver.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <thread>

#include "common/concurrency/thread_pool.h"

namespace driftless {
namespace {

namespace asio = boost::asio;

// After this long, a name's last known addresses are used. Its lookup goes on, and updates them.
constexpr auto kSlowLookupTime = std::chrono::milliseconds(100);

Result<HostResolver::Addresses> look_up_host(const std::string& name) {
  asio::io_context context;
  boost::system::error_code error;
  HostResolver::Addresses addresses;
  for (const auto& entry :
       asio::ip::tcp::resolver(context).resolve(name, "0", asio::ip::tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (error) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", name, error.message());
  }
  return addresses;
}

}  // namespace

void HostResolver::resolve_host(const std::string& host, Callback<void(Result<Addresses>)> on_resolved) {
  boost::system::error_code error;
  if (const auto address = asio::ip::make_address(host, error); !error) {
    asio::post(get_io_context(), std::bind_front(std::move(on_resolved), Addresses{address}));
    return;
  }
  Host& state = hosts_[host];
  state.waiters.push_back(std::move(on_resolved));
  if (!std::exchange(state.is_lookup_running, true)) {
    try {
      start_lookup(host);
    } catch (const std::system_error& failure) {
      post_result(host, make_error(ErrorCode::kUnavailable, "cannot start a thread to resolve {}: {}", host,
                                   failure.what()));
    }
  }
  if (!state.addresses.empty() && state.waiters.size() == 1) {
    const auto timer = std::make_shared<asio::steady_timer>(get_io_context(), kSlowLookupTime);
    timer->async_wait([timer, &state](boost::system::error_code) { notify_waiters(state, state.addresses); });
  }
}

void HostResolver::start_lookup(const std::string& name) {
  std::thread([this, name, lifetime = lifetime_] {
    set_thread_name("resolver");
    Result<Addresses> result = look_up_host(name);
    const MutexLock lock(lifetime->mutex);
    if (!lifetime->has_ended) {
      post_result(name, std::move(result));
    }
  }).detach();
}

void HostResolver::post_result(const std::string& name, Result<Addresses> result) {
  asio::post(get_io_context(), [this, name, result = std::move(result)] {
    Host& host = hosts_.at(name);
    host.is_lookup_running = false;
    host.addresses = result.value_or(host.addresses);
    notify_waiters(host, host.addresses.empty() ? result : host.addresses);
  });
}

void HostResolver::notify_waiters(Host& host, const Result<Addresses>& result) {
  for (auto& waiter : std::exchange(host.waiters, {})) {
    waiter(result);
  }
}

void HostResolver::shutdown() {
  hosts_.clear();
  const MutexLock lock(lifetime_->mutex);
  lifetime_->has_ended = true;
}

}  // namespace driftless
