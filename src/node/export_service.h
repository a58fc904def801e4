// Serves the requests from which backups are made.
#pragma once

#include "proto/backup.pb.h"
#include "replica/replica_host.h"

namespace driftless {

// Used on the loop's thread, except for stop().
class ExportService {
 public:
  ExportService(ReplicaHost& host, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop() { export_pool_.stop(); }

 private:
  void handle_export(const proto::ExportRequest& request, Responder<proto::ExportResponse> respond);
  void handle_state_request(const proto::ShardStateRequest& request,
                            Responder<proto::ShardStateResponse> respond);
  void submit_export(ReplicaDataPointer data, const proto::ExportRequest& request,
                     Responder<proto::ExportResponse> respond);

  ReplicaHost& host_;
  ThreadPool export_pool_;
};

}  // namespace driftless
