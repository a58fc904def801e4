// Serves GetRequest and FetchRequest, which read texts.
#pragma once

#include "replica/replica_host.h"
#include "search/search_types.h"

namespace driftless {

// Used on the loop's thread, except where noted.
class PassageService {
 public:
  PassageService(ReplicaHost& host, size_t thread_count);

  void register_methods(RpcServer& server);

  // These three are thread-safe.
  // Runs task on a thread that may wait for the disk.
  void submit_task(Callback<void()> task) { read_pool_.submit(std::move(task)); }
  // Sets the texts of up to text_count first hits. It skips those that are unreadable or too large. Blocks.
  void read_texts(std::span<SearchHit> hits, uint32_t text_count, uint32_t shard_count) const;
  void stop() { read_pool_.stop(); }

 private:
  void handle_get(proto::GetRequest request, Responder<proto::GetResponse> respond);
  template <typename Response>
  void submit_read(Responder<Response> respond, Callback<Result<Response>()> read);

  ReplicaHost& host_;
  ThreadPool read_pool_;
};

}  // namespace driftless
