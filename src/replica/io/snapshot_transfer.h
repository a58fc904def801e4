// Copies a shard's applied state between nodes. The receiver pulls one chunk at a time, and the sender
// adapts the size of the chunks to the speed of the link.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/concurrency/mutex.h"
#include "common/concurrency/pacer.h"
#include "common/concurrency/thread_pool.h"
#include "replica/replica_data.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "storage/database.h"

namespace driftless {

// Thread-safe.
class SnapshotTransfers {
 public:
  // on_shortage runs on a transfer thread when a snapshot does not fit on the disk of database_directory.
  SnapshotTransfers(Database& database, std::filesystem::path database_directory, std::string cluster_id,
                    EventLoop& loop, RpcCredentials credentials, std::function<void(ShardId)> on_shortage);

  void serve_chunk(ReplicaDataPointer data, proto::SnapshotRequest request,
                   Responder<proto::SnapshotChunk> respond);
  // Ends the transfers whose receiver has gone silent. Call it every few seconds.
  void expire_transfers();

  // Replaces the shard by the copy at source_address, and then runs on_finished on a transfer thread. After
  // an error the shard is empty. Nothing else may write to the shard meanwhile. It fails
  // instead of taking the disk's reserve.
  void install(ShardId shard, std::string source_address, Callback<void(Status)> on_finished);
  // Whether an installation has been waiting for this node's disk for over 10 s.
  bool is_installation_blocked() const;

  void stop();

 private:
  struct Transfer {
    std::unique_ptr<SnapshotReader> reader;
    uint64_t next_chunk_index = 0;
    size_t chunk_limit_bytes = 0;
    size_t last_chunk_bytes = 0;
    TimePoint last_request_time;
  };
  // Blocks until the chunk arrives, the call fails or stop() is called.
  [[nodiscard]] Result<proto::SnapshotChunk> fetch_chunk(const std::string& address,
                                                         const proto::SnapshotRequest& request);
  [[nodiscard]] Result<proto::SnapshotChunk> read_chunk(const ReplicaData& data,
                                                        const proto::SnapshotRequest& request);
  void set_waiting_for_disk(ShardId shard, bool is_waiting);
  // Returns the free bytes beyond the reserve, which may be negative.
  int64_t read_usable_bytes() const;
  // If the shard's last snapshot did not fit, waits some time for more space than that one had.
  [[nodiscard]] Status wait_for_space(ShardId shard);

  Database& database_;
  const std::filesystem::path database_directory_;
  const std::function<void(ShardId)> on_shortage_;
  const std::string cluster_id_;
  RpcClient client_;
  std::atomic<bool> is_stopping_ = false;
  std::map<uint64_t, Transfer> transfers_;  // By transfer ID. Used by the sender's thread only.
  mutable Mutex mutex_;
  // Of the running installations that are not waiting for a chunk.
  std::map<ShardId, TimePoint> disk_wait_start_times_ GUARDED_BY(mutex_);
  // By shard: the usable bytes at the start of its last snapshot, if that did not fit.
  std::map<ShardId, int64_t> insufficient_bytes_ GUARDED_BY(mutex_);
  ThreadPool sender_{"snapshot-send", 1, set_urgent_priority};
  ThreadPool receivers_{"snapshot-receive", 2};
};

}  // namespace driftless
