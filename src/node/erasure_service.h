// Removes deleted and replaced passages from all files of a node, on request and on a schedule.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <map>
#include <optional>
#include <thread>

#include "common/concurrency/mutex.h"
#include "node/node_options.h"
#include "proto/erasure.pb.h"
#include "replica/replica_host.h"

namespace driftless {

// Thread-safe. One pass serves all requests that arrived before its start. See journal/erasure.md.
class ErasureService {
 public:
  ErasureService(const NodeOptions& options, EventLoop& loop, ReplicaHost& host);

  void register_methods(RpcServer& server);
  // Returns the position up to which the last pass has erased the shard, or zero.
  LogPosition get_erased_position(ShardId shard);
  // Call it while the loop and the host still run.
  void stop();

 private:
  using Waits = std::vector<proto::ErasureWait>;
  // What a replica superseded up to position is to be erased.
  struct Target {
    ReplicaDataPointer data;
    LogPosition position{};
  };
  using Positions = std::map<ShardId, LogPosition>;
  struct Request {
    uint64_t number = 0;
    // As of the first reply without waits.
    std::optional<Positions> erased_positions;
  };
  struct Pass {
    // Requests are numbered from 1, in the order of their arrival.
    uint64_t last_request_number = 0;
    // Database::get_shard_change_count at the start. A replica that comes or goes brings or leaves old data.
    uint64_t shard_change_count = 0;
    int64_t start_time_s = 0;
    Positions erased_positions;
    std::vector<Target> targets;
    // The replicas that may lack an acknowledged write, or are closing. With any, the pass completes no
    // request.
    Waits blockers;
  };

  proto::ErasureResponse handle_request(uint64_t erasure_id);

  // These run on thread_.
  void run_passes();
  [[nodiscard]] Status run_pass_if_needed(Database& database);
  [[nodiscard]] Status fence_replicas(Pass& pass);
  [[nodiscard]] Status wait_for_logged_entries(Pass& pass, Positions last_positions);
  void trim_logs(Pass& pass);
  [[nodiscard]] Status purge_replicas(Pass& pass);
  [[nodiscard]] Status erase_files(Database& database, Pass& pass);
  [[nodiscard]] Status wait_for_targets(
      Pass& pass, const std::string& reason,
      const std::function<Result<bool>(ShardStore&, LogPosition)>& is_ready);
  void publish_waits(Waits waits);
  // Ends early for a new request. Returns false after stop().
  bool sleep_for(Duration duration);

  const NodeOptions& options_;
  EventLoop& loop_;
  ReplicaHost& host_;
  std::atomic<bool> is_stopping_ = false;
  uint64_t last_attempted_number_ = 0;  // Used by thread_ only.
  // The last pass that had only the compaction left. If that has to wait, a retry repeats nothing else.
  Pass purged_pass_;

  Mutex mutex_;
  std::condition_variable wake_condition_;
  absl::flat_hash_map<uint64_t, Request> requests_ GUARDED_BY(mutex_);  // By erasure ID.
  uint64_t request_count_ GUARDED_BY(mutex_) = 0;
  Pass completed_pass_ GUARDED_BY(mutex_);
  Waits waits_ GUARDED_BY(mutex_);
  std::jthread thread_{[this] { run_passes(); }};
};

}  // namespace driftless
