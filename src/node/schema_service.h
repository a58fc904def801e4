// Serves the requests by which gateways read the schema and declare a field.
#pragma once

#include "proto/schema.pb.h"
#include "replica/replica_host.h"

namespace driftless {

// Used on the loop's thread, except for stop().
class SchemaService {
 public:
  SchemaService(ReplicaHost& host, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop() {
    read_pool_.stop();
    check_pool_.stop();
  }

 private:
  void handle_change(const proto::SchemaChangeRequest& request, Responder<proto::SchemaState> respond);
  // Runs read on a thread of pool, with a view that has every acknowledged write.
  template <typename Response>
  void read_fenced(uint32_t shard, ThreadPool& pool, Callback<Result<Response>(const ShardView&)> read,
                   Responder<Response> respond);

  ReplicaHost& host_;
  ThreadPool read_pool_;
  ThreadPool check_pool_;
};

}  // namespace driftless
