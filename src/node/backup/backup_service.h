// Uploads this node's replicas to a backup repository, and reads packs for verifications and restores.
#pragma once

#include <map>
#include <stop_token>

#include "common/concurrency/thread_pool.h"
#include "rpc/server.h"

namespace driftless {
namespace proto {
class BackupShardRequest;
class BackupShardResponse;
}  // namespace proto

class KeyReplica;
class ReplicaHost;

// Used on the loop's thread, except for stop().
class BackupService {
 public:
  BackupService(ReplicaHost& host, const KeyReplica& keys, EventLoop& loop, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop();

 private:
  struct Upload;
  using UploadPointer = std::shared_ptr<Upload>;
  using UploadKey = std::pair<std::string, uint32_t>;  // The backup and the shard.

  void handle_shard_request(const proto::BackupShardRequest& request,
                            Responder<proto::BackupShardResponse> respond);
  void schedule_expiry(const UploadKey& key);
  void start_upload(const UploadPointer& upload);
  void finish_upload(const UploadPointer& upload, Result<std::string> index_name);

  ReplicaHost& host_;
  const KeyReplica& keys_;
  EventLoop& loop_;
  // A finished one stays while it is asked for.
  std::map<UploadKey, UploadPointer> uploads_;
  std::stop_source stop_source_;
  ThreadPool upload_pool_;
  // For short tasks, which must not wait for an upload.
  ThreadPool object_pool_;
};

}  // namespace driftless
