// Serves the requests from which backups are made.
#pragma once

#include "node/backup/backup_service.h"
#include "proto/backup.pb.h"
#include "replica/replica_host.h"

namespace driftless {

// Used on the loop's thread, except for stop().
class ExportService {
 public:
  ExportService(ReplicaHost& host, const KeyReplica& keys, EventLoop& loop, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop();

 private:
  using ViewPointer = std::shared_ptr<const ShardView>;
  struct PinnedView {
    ViewPointer view;
    uint32_t shard = 0;
    TimePoint expiry_time;
  };

  // These two run on the pool.
  Result<proto::ExportResponse> export_page(const ReplicaData& data, const proto::ExportRequest& request,
                                            TimePoint end_time);
  Result<ViewPointer> open_view(const ReplicaData& data, const proto::ExportRequest& request);
  void release_expired_views();

  void handle_export(const proto::ExportRequest& request, Responder<proto::ExportResponse> respond);
  void handle_state_request(const proto::ShardStateRequest& request,
                            Responder<proto::ShardStateResponse> respond);
  void submit_export(ReplicaDataPointer data, const proto::ExportRequest& request,
                     Responder<proto::ExportResponse> respond);

  ReplicaHost& host_;
  EventLoop& loop_;
  Mutex mutex_;
  std::map<uint64_t, PinnedView> pinned_views_ GUARDED_BY(mutex_);  // By snapshot ID.
  ThreadPool export_pool_;
  BackupService repository_service_;
};

}  // namespace driftless
