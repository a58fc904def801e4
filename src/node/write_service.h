// Serves WriteRequest: checks the witness's digests, logs the batch, and replies once it is applied.
#pragma once

#include "node/replica_host.h"

namespace driftless {

// Used on the loop's thread, except for stop(). Concurrent requests may be logged in any order.
class WriteService {
 public:
  WriteService(ReplicaHost& host, EventLoop& loop, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop() { check_pool_.stop(); }

 private:
  void handle_write(proto::WriteRequest request, Responder<proto::WriteResponse> respond);
  void propose_write(ShardId shard, Result<std::string> payload, TimePoint deadline,
                     ReplicaDriver::WriteCallback on_applied);

  ReplicaHost& host_;
  EventLoop& loop_;
  size_t pending_bytes_ = 0;  // Of the requests that have no reply yet.
  absl::flat_hash_map<ShardId, size_t> pending_bytes_by_shard_;
  ThreadPool check_pool_;
};

}  // namespace driftless
