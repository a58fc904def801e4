// Serves GetRequest and FetchRequest, which read texts.
#pragma once

#include "proto/search.pb.h"
#include "replica/replica_host.h"

namespace driftless {

// Used on the loop's thread, except for stop().
class PassageService {
 public:
  PassageService(ReplicaHost& host, size_t thread_count);

  void register_methods(RpcServer& server);
  void stop() { read_pool_.stop(); }

 private:
  void handle_get(proto::GetRequest request, Responder<proto::GetResponse> respond);
  template <typename Response>
  void submit_read(Responder<Response> respond, Callback<Result<Response>()> read);

  ReplicaHost& host_;
  ThreadPool read_pool_;
};

}  // namespace driftless
