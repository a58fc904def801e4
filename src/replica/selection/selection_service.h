// Serves SelectRequest, on threads of its own, so that scans and text reads never queue behind it.
#pragma once

#include "common/concurrency/memory_budget.h"
#include "common/concurrency/work_queue.h"
#include "proto/selection.pb.h"
#include "replica/replica_host.h"
#include "replica/selection/text_workers.h"

namespace driftless {

// Used on the loop's thread, except for stop().
class SelectionService {
 public:
  SelectionService(ReplicaHost& host, TextWorkers& text_workers, size_t scan_thread_count);

  void register_methods(RpcServer& server);
  void stop() { pool_.stop(); }

 private:
  void handle_request(proto::SelectRequest request, Responder<std::string> respond);

  ReplicaHost& host_;
  TextWorkers& text_workers_;
  const std::shared_ptr<MemoryBudget> request_budget_;
  WorkQueue pool_;
};

}  // namespace driftless
