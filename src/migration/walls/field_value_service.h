// Serves the stored values of the fields that legacy walls use.
#pragma once

#include "common/concurrency/thread_pool.h"

namespace driftless {

class ReplicaHost;
class RpcServer;

// Used on the loop's thread, except for stop().
class FieldValueService {
 public:
  explicit FieldValueService(ReplicaHost& host) : host_(host) {}

  void register_methods(RpcServer& server);
  void stop() { pool_.stop(); }

 private:
  ReplicaHost& host_;
  ThreadPool pool_{"field-values", 1};
};

}  // namespace driftless
