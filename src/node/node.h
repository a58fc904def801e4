// The node process: it hosts shard replicas, and serves their writes, reads and scans.
#pragma once

#include <condition_variable>
#include <memory>
#include <optional>
#include <thread>

#include "node/node_options.h"

#include "common/concurrency/mutex.h"

namespace driftless {

class NodeInstance;

// After a storage failure, such as a full disk or a corrupt file, it shuts all its parts down and starts them
// again, as a new process would.
class Node {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Node>> start(NodeOptions options);
  // Shuts down and joins all threads.
  ~Node();

  // Returns the bound RPC address.
  const std::string& get_address() const { return options_.listen_address; }

 private:
  explicit Node(NodeOptions options);
  [[nodiscard]] Result<std::string> start_instance(bool is_database_corrupt);
  void report_failure(const Error& error);
  void supervise_instances();

  NodeOptions options_;
  Mutex mutex_;
  std::condition_variable state_changed_;
  std::optional<Error> failure_ GUARDED_BY(mutex_);  // The first of the current instance.
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  std::unique_ptr<NodeInstance> instance_;
  std::thread supervisor_;
  std::jthread page_cache_warmer_;
};

}  // namespace driftless
