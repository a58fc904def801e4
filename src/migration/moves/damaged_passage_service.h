// Deletes a passage whose damaged text blocks the migration, which accepts no other write.
#pragma once

#include "common/concurrency/thread_pool.h"

namespace driftless {

class EventLoop;
class ReplicaHost;
class RpcServer;

// Used on the loop's thread, except for stop().
class DamagedPassageService {
 public:
  DamagedPassageService(ReplicaHost& host, EventLoop& loop) : host_(host), loop_(loop) {}

  void register_methods(RpcServer& server);
  void stop() { pool_.stop(); }

 private:
  ReplicaHost& host_;
  EventLoop& loop_;
  ThreadPool pool_{"damaged-passages", 1};
};

}  // namespace driftless
