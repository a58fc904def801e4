// Name resolution in which a slow name delays no other. Private to this module.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/concurrency/mutex.h"
#include "common/result.h"
#include "common/types.h"

namespace driftless {

// Asio's resolver runs all lookups of a context on one thread. This one gives each name a thread while its
// lookup runs. Get it with boost::asio::use_service, and use it on the context's thread.
class HostResolver : public boost::asio::io_context::service {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;

  static inline boost::asio::io_context::id id;

  explicit HostResolver(boost::asio::io_context& context) : service(context) {}

  // Runs on_resolved later. If the lookup is slow or fails, it gets the name's last known addresses, if any.
  void resolve_host(const std::string& host, Callback<void(Result<Addresses>)> on_resolved);

 private:
  struct Host {
    Addresses addresses;
    std::vector<Callback<void(Result<Addresses>)>> waiters;
    bool is_lookup_running = false;
  };
  // A lookup cannot be cancelled, so its thread may outlive the context.
  struct Lifetime {
    Mutex mutex;
    bool has_ended GUARDED_BY(mutex) = false;
  };

  void shutdown() override;
  void start_lookup(const std::string& name);
  void post_result(const std::string& name, Result<Addresses> result);
  static void notify_waiters(Host& host, const Result<Addresses>& result);

  std::map<std::string, Host> hosts_;
  const std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
};

}  // namespace driftless
