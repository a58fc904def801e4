// Serves ExportRequest, from which backups are made.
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
  void submit_export(ReplicaDataPointer data, Version after_version,
                     Responder<proto::ExportResponse> respond);

  ReplicaHost& host_;
  ThreadPool export_pool_;
};

}  // namespace driftless
