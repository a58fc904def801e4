// Serves the reads with which a gateway prepares and follows an update or delete by filter.
#pragma once

#include "common/concurrency/memory_budget.h"
#include "common/concurrency/work_queue.h"
#include "proto/filter_change_status.pb.h"
#include "replica/replica_host.h"

namespace driftless {

// Used on the loop's thread, except for stop().
class ChangeService {
 public:
  ChangeService(ReplicaHost& host, EventLoop& loop, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop() { readers_.stop(); }

 private:
  template <typename Response>
  void run_after_fence(uint32_t shard, ReadScope scope, Responder<Response> respond,
                       Callback<void(ReplicaDataPointer, Responder<Response>)> on_fenced);
  void handle_survey(proto::FilterChangeSurveyRequest request,
                     Responder<proto::FilterChangeSurveyResponse> respond);
  void handle_status(proto::FilterChangeStatusRequest request,
                     Responder<proto::FilterChangeStatusResponse> respond);
  void handle_revoked_changes(proto::RevokedChangesRequest request,
                              Responder<proto::RevokedChangesResponse> respond);
  void wait_for_progress(ReplicaDataPointer data, proto::FilterChangeStatusRequest request,
                         TimePoint deadline, Responder<proto::FilterChangeStatusResponse> respond);

  ReplicaHost& host_;
  EventLoop& loop_;
  const std::shared_ptr<MemoryBudget> survey_budget_;
  WorkQueue readers_;
};

}  // namespace driftless
