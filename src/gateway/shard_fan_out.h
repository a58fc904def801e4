// Gets one reply for each of a set of shards, with one request per node, retries and hedging.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/event_loop.h"
#include "gateway/replica_choice.h"
#include "gateway/routing/topology.h"
#include "gateway/search_types.h"
#include "rpc/client.h"

namespace driftless {

struct FanOutContext {
  EventLoop& loop;
  RpcClient& rpc_client;
  HedgePolicy& hedge_policy;
  TopologyPointer topology;
  TimePoint deadline;
  ReplicaChoice replica_choice = ReplicaChoice::kFewestNodes;
};

// A subclass supplies the request. Create it with std::make_shared, and use it on the context's loop only.
// Invariant: the accepted attempts serve disjoint sets of shards, so their replies can simply be merged.
class ShardFanOut : public std::enable_shared_from_this<ShardFanOut> {
 public:
  virtual ~ShardFanOut() = default;

  // Never asks that replica. Call it before start.
  void avoid_replica(const ReplicaName& replica);

 protected:
  enum class RequestKind { kScan, kTextRead };
  struct Attempt {
    uint32_t node = 0;
    std::vector<uint32_t> shards;  // Those requested, and after the reply those served.
    NodeLoad::Request request;
    bool is_pending = true;
    bool is_hedged = false;
    bool is_accepted = false;
  };

  ShardFanOut(FanOutContext context, RequestKind kind);

  // Lets the fan-out choose the replicas.
  void start(std::vector<uint32_t> shards);
  // Asks first_nodes[i] first for shards[i], where it is set.
  void start(std::span<const uint32_t> shards, std::span<const std::optional<uint32_t>> first_nodes);

  // Sends the request, and later calls complete_attempt with the requested shards that were not served.
  virtual void send_attempt(size_t attempt_index, const std::string& address, Duration timeout) = 0;
  void complete_attempt(size_t attempt_index, const Result<std::vector<ShardExclusion>>& refusals,
                        std::optional<Duration> node_time = std::nullopt);
  // Runs once, when each shard is served or excluded, and by the deadline at the latest.
  virtual void finish(std::vector<ShardExclusion> excluded) = 0;

  template <typename Subclass>
  std::shared_ptr<Subclass> share_as() {
    return std::static_pointer_cast<Subclass>(shared_from_this());
  }
  const FanOutContext& get_context() const { return context_; }
  const std::vector<Attempt>& get_attempts() const { return attempts_; }
  bool is_finished() const { return is_finished_; }

 private:
  struct ShardState {
    std::optional<uint32_t> accepted_attempt;
    // Bit masks over the shard's replicas.
    uint32_t used_replicas = 0;
    uint32_t retryable_replicas = 0;  // Used ones that may be asked again after a backoff.
    uint32_t pending_count = 0;
    proto::ExclusionReason reason = proto::EXCLUSION_UNREACHABLE;
    bool is_open = false;  // Requested, and neither served nor excluded yet.
  };

  void open_shards(std::span<const uint32_t> shards);
  void close_shard(uint32_t shard);
  uint32_t get_candidate_mask(uint32_t shard) const;
  uint32_t get_replica_bit(uint32_t shard, uint32_t node) const;
  NodeLoad& get_load(uint32_t node) const;
  void dispatch_shards(std::span<const uint32_t> shards);
  void dispatch_group(std::span<const uint32_t> shards, Duration timeout);
  void start_attempt(uint32_t node, std::vector<uint32_t> shards, Duration timeout);
  bool accept_attempt(size_t attempt_index);
  void record_refusal(const ShardExclusion& refusal, uint32_t node, bool is_retryable);
  void retry_after_backoff(std::vector<uint32_t> shards);
  void schedule_hedging();
  bool has_faster_replica(const Attempt& attempt, TimePoint now) const;
  void hedge_slow_attempts();
  void finish_if_complete();

  FanOutContext context_;
  RequestKind kind_;
  TimePoint start_time_;
  std::vector<ShardState> shard_states_;  // Indexed by shard.
  std::vector<uint32_t> requested_shards_;
  std::vector<Attempt> attempts_;
  size_t open_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace driftless
