// A node's part in the migration of protocol.h: carries out the controller's commands on its primaries.
#pragma once

#include <memory>

#include "rpc/server.h"

namespace driftless {

class ReplicaHost;

// Thread-safe. It stores nothing, and is idle until a command arrives.
class MigrationService {
 public:
  // host is used on the loop's thread.
  MigrationService(ReplicaHost& host, EventLoop& loop, RpcCredentials credentials);
  ~MigrationService();

  // Serves MigrationCommand and MigrationCopyRequest.
  void register_methods(RpcServer& server);
  // Joins the worker thread. Call it from another thread while the loop runs, and destroy this object after
  // the loop has stopped.
  void stop();

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace driftless
