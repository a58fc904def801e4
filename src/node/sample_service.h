// Serves the vectors and metadata from which gateways build their search samples.
#pragma once

#include "common/concurrency/thread_pool.h"

namespace driftless {

class ErasureService;
class ReplicaHost;
class RpcServer;

// Used on the loop's thread, except for stop().
class SampleService {
 public:
  SampleService(ReplicaHost& host, ErasureService& erasure) : host_(host), erasure_(erasure) {}

  void register_methods(RpcServer& server);
  void stop() { pool_.stop(); }

 private:
  ReplicaHost& host_;
  ErasureService& erasure_;
  // Each gateway has at most one request open.
  ThreadPool pool_{"sample", 1, set_background_priority};
};

}  // namespace driftless
