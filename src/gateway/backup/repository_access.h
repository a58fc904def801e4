// What the requests of /v1/backups share. The tasks run on the cluster loop, and need a topology.
#pragma once

#include "backup/store/repository_location.h"
#include "gateway/gateway_context.h"

namespace driftless {

// A request starts no further work after this time, and its client continues with another request. All
// progress is in the repository and on the nodes, so any gateway can serve that one.
inline constexpr std::chrono::seconds kBackupStepDuration{10};

// The threads on which a gateway waits for repositories. Destroy it after the cluster loop has stopped.
class RepositoryThreads {
 public:
  ~RepositoryThreads() { stop_source_.request_stop(); }

  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

  template <typename Work>
  Task<std::invoke_result_t<Work>> run_blocking_work(const Work& work) {
    co_return co_await await_callback<std::invoke_result_t<Work>>([&](auto on_done) {
      pool_.submit([&work, on_done = std::move(on_done)]() mutable { on_done(work()); });
    });
  }

 private:
  std::stop_source stop_source_;
  ThreadPool pool_{"gateway-backup", 4, set_background_priority};
};

struct RepositoryAccess {
  const GatewayContext& context;
  RepositoryThreads& threads;
  const proto::RepositoryLocation& location;
  ObjectStore& store;
  TimePoint step_end_time;
  std::string key_name;  // Of the caller.
};

}  // namespace driftless
