// Asks the processes of a local cluster whether they are ready.
#pragma once

#include <string>

#include "cli/local_cluster/manifest.h"
#include "common/concurrency/event_loop.h"
#include "rpc/client.h"

namespace driftless {

// The checks block, and return the first condition that does not hold yet, or an empty string.
class ReadinessProbe {
 public:
  explicit ReadinessProbe(const Manifest& manifest);
  ~ReadinessProbe() { loop_.stop(); }

  // Whether the process answers requests. It need not have reached any other process.
  std::string check_process(const ProcessEntry& process);

  // Whether every process answers and has applied the active controller's view, every gateway is ready, and
  // every replica is verified and in sync.
  std::string check_cluster();
  // As of the last successful check_cluster(). After a split it exceeds the count in the manifest.
  size_t get_shard_count() const { return shard_count_; }

 private:
  std::string check_http(const ProcessEntry& process, const std::string& target);

  const Manifest& manifest_;
  size_t shard_count_ = 0;
  TlsContextPointer tls_;
  EventLoop loop_{"readiness"};
  RpcClient rpc_{loop_, {.tls = tls_}};
};

}  // namespace driftless
