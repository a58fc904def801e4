// The epoch floors, and the activations that wait for them. See docs/internals/unfenced-scans.md.
#pragma once

#include <vector>

#include "common/concurrency/token_bucket.h"
#include "latency_simulator/simulation.h"
#include "placement/floor_shard.h"
#include "proto/epoch_floor.pb.h"
#include "search/search_messages.h"

namespace driftless::latency {

// Its messages and log entries only take their time.
class FloorModel {
 public:
  FloorModel(Simulation& simulation, uint32_t shard_count);

  // Raises the shard's floor, and then activates its next epoch.
  void request_floor(ShardId shard);
  const proto::ReadFloorsResponse& get_floors() const { return floors_; }
  bool needs_fence(const SendScan& call) const;

 private:
  void store_floors();

  Simulation& simulation_;
  proto::ReadFloorsResponse floors_;
  std::vector<uint64_t> activated_epochs_;
  std::vector<ShardId> requested_shards_;
  bool has_unstable_update_ = false;
  TokenBucket update_budget_{kMaxFloorUpdateBurst};
  Seconds refill_time_{};  // Of the last token that was spent.
};

}  // namespace driftless::latency
