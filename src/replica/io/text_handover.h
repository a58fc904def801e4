// Proves that other replicas hold a replica's texts, before that replica is deleted or overwritten.
//
// Being in sync proves only that a replica has the log. Its packs may have damage that no read has met yet,
// and a snapshot copies that damage. So each peer rereads all its texts, and receives those that it lacks.
#pragma once

#include <atomic>

#include "common/concurrency/thread_pool.h"
#include "proto/handover.pb.h"
#include "replica/replica_data.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "storage/pack_files.h"
#include "storage/shard_log.h"

namespace driftless {

// The copy that is going to be deleted. After a crash, acknowledged texts may be only in its log.
struct HandoverSource {
  std::shared_ptr<const ShardStore> store;
  std::shared_ptr<const ShardLog> log;
};

struct HandoverPeers {
  std::vector<std::string> addresses;  // In the order in which they are tried.
  size_t required_count = 1;
};

// Thread-safe.
class TextHandover {
 public:
  TextHandover(EventLoop& loop, RpcCredentials credentials) : client_(loop, std::move(credentials)) {}

  void serve_request(ReplicaDataPointer data, proto::TextHandoverRequest request,
                     Responder<proto::TextHandoverResponse> respond);

  // Succeeds once peers.required_count peers lack no live text of which source may have an intact copy. Runs
  // on_finished on a worker thread. The source's rows must exist until then.
  void send_texts(HandoverSource source, HandoverPeers peers, Callback<void(Status)> on_finished);

  // The same for damaged replicas, of which only the packs can be read. It ends at the first failure.
  void send_packs(std::vector<std::pair<PackFiles, HandoverPeers>> replicas,
                  Callback<void(Status)> on_finished);

  void stop();

 private:
  struct TextSource;

  [[nodiscard]] Status send_stored_texts(const HandoverSource& source, const HandoverPeers& peers);
  [[nodiscard]] Status send_to_peers(const TextSource& source, const HandoverPeers& peers);
  [[nodiscard]] Status send_to_peer(const TextSource& source, const std::string& address);
  // Returns where the next range begins, or zero after the last one.
  [[nodiscard]] Result<Version> send_range(const TextSource& source, const std::string& address,
                                           Version begin);

  RpcClient client_;
  std::atomic<bool> is_stopping_ = false;
  ThreadPool receivers_{"handover-serve", 2, set_background_priority};
  ThreadPool senders_{"handover-send", 4};
};

}  // namespace driftless
