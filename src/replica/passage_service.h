// Serves GetRequest, FetchRequest and the requests of document.proto, which read stored passages.
#pragma once

#include "replica/replica_host.h"
#include "search/search_messages.h"

namespace driftless {

// Used on the loop's thread, except where noted.
class PassageService {
 public:
  PassageService(ReplicaHost& host, EventLoop& loop, size_t thread_count);

  void register_methods(RpcServer& server);

  // These two are thread-safe.
  // Sets the texts that ScanLimits::text_count asks of the reply, except those that are unreadable or too
  // large. It never waits for the disk. on_done runs during the call, or later on a read thread.
  void add_texts(QueryReply reply, uint32_t text_count, const ShardMap& shard_map,
                 Callback<void(QueryReply)> on_done);
  void stop() { read_pool_.stop(); }

 private:
  struct TextRead;

  // Reads the cached texts, and leaves any others to a read thread.
  void read_texts(std::unique_ptr<TextRead> read);
  void handle_get(proto::GetRequest request, Responder<proto::GetResponse> respond);
  void handle_fenced_fetch(std::string_view payload, Responder<std::string> respond);
  template <typename Request, typename Reader>
  void register_store_read(RpcServer& server, Reader read);
  // Runs a linearizable read on a read thread.
  template <typename Response>
  void submit_fenced_read(ShardId shard, Responder<Response> respond,
                          Callback<Result<Response>(const ShardStore&)> read,
                          ReadScope scope = ReadScope::kPassages);
  template <typename Response>
  void submit_read(Responder<Response> respond, Callback<Result<Response>()> read);

  ReplicaHost& host_;
  EventLoop& loop_;
  std::shared_ptr<std::vector<std::unique_ptr<TextRead>>> loop_reads_;  // Those of the current turn.
  ThreadPool read_pool_;
};

}  // namespace driftless
