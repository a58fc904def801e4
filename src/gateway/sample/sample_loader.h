// Keeps a gateway's search sample equal to its plan: reads the parts from the nodes, and deletes outdated
// ones.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "gateway/sample/search_sample.h"
#include "replication/log_position.h"
#include "rpc/client.h"
#include "search/sample/sample_plan.h"

namespace driftless {

struct GatewayContext;
struct Topology;
class RpcServer;

// Works on a thread of its own, at background priority. No request waits for it, except an erasure.
class SampleLoader {
 public:
  SampleLoader(const GatewayContext& context, std::string gateway_name, const RpcCredentials& credentials,
               SampleOptions options, SearchSample& sample);

  void register_methods(RpcServer& server);
  void start();
  // Call it while the cluster loop runs.
  void stop();

 private:
  struct Part {
    IndexSnapshotPointer snapshot;
    ShardCounts loaded_counts;
    double share = 0;
    size_t size_bytes = 0;
  };
  struct PlannedShard {
    SampleSource source;
    std::optional<ShardCounts> counts;  // The latest.
    BulkWriteDetector writes;
    std::optional<Part> part;
    TimePoint retry_time;  // After a failed load.
  };
  using Positions = std::map<ShardId, LogPosition>;

  // These run on the thread.
  void run_loads(const std::stop_token& stop);
  // Also polls the planned shards, and deletes the parts that must no longer be used.
  void update_plan();
  // Resets planned if an erasure since its last poll could have gone unnoticed.
  void poll_shard(const Topology& topology, PlannedShard& planned);
  // Measures the memory. While it is scarce, it deletes parts, including the one being loaded.
  void release_scarce_memory();
  bool is_part_usable(const PlannedShard& planned);
  // Returns the source to read now, if the shard needs a load and the memory allows one.
  std::optional<SampleSource> plan_load(const PlannedShard& planned) const;
  size_t get_available_bytes(ShardId replaced_shard) const;
  void load_shard(const SampleSource& source, const std::stop_token& stop);
  [[nodiscard]] Result<Part> read_part(const SampleSource& source, const std::stop_token& stop);
  // Polls if that is due. Returns false if the load of this shard in this space has to end.
  bool may_continue_load(ShardId shard, SpaceId space, const std::stop_token& stop);
  PlannedShard* find_planned_shard(ShardId shard);
  // Installs the parts of plan_, and forgets the read positions of all others except the one being loaded.
  void publish_parts();
  bool has_erased_rows(ShardId shard) EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const GatewayContext& context_;
  const std::string gateway_name_;
  const SampleOptions options_;
  SearchSample& sample_;
  RpcClient client_;

  SpaceId space_{};
  std::vector<PlannedShard> plan_;
  std::optional<ShardId> loading_shard_;
  size_t loading_bytes_ = 0;  // Of the rows that the running load has read.
  TimePoint poll_time_;
  size_t limit_bytes_ = 0;  // compute_sample_limit at the last poll.

  Mutex mutex_;
  std::condition_variable_any wake_condition_;
  // Of each shard whose rows are in memory: the earliest position at which any of them was read.
  Positions read_positions_ GUARDED_BY(mutex_);
  Positions erased_positions_ GUARDED_BY(mutex_);
  bool has_new_erasure_ GUARDED_BY(mutex_) = false;
  std::jthread thread_;
};

}  // namespace driftless
