#include "latency_simulator/servers/floor_model.h"

#include <algorithm>
#include <utility>

namespace driftless::latency {
namespace {

// Estimates: from a proposal until the replicas have logged it, and from then until it is stable.
constexpr Seconds kLoggingDelay = 3ms;
constexpr Seconds kStabilityDelay = 21ms;
// A heartbeat, a transaction of etcd, and a heartbeat.
constexpr Seconds kActivationDelay = 30ms;

}  // namespace

FloorModel::FloorModel(Simulation& simulation, uint32_t shard_count)
    : simulation_(simulation), activated_epochs_(shard_count, 1) {
  floors_.mutable_version()->set_activated_epoch(1);
  floors_.mutable_epochs()->Assign(activated_epochs_.begin(), activated_epochs_.end());
}

void FloorModel::request_floor(ShardId shard) {
  requested_shards_.push_back(shard);
  store_floors();
}

// The floor shard has one update in progress at a time.
void FloorModel::store_floors() {
  if (requested_shards_.empty() || has_unstable_update_ || !update_budget_.try_spend_tokens(1)) {
    return;
  }
  has_unstable_update_ = true;
  refill_time_ = std::max(refill_time_, simulation_.get_time()) + Seconds(1 / kMaxFloorUpdatesPerS);
  simulation_.schedule_at(refill_time_, [this] {
    update_budget_.add_tokens(1);
    store_floors();
  });
  simulation_.schedule_after(kLoggingDelay, [this, shards = std::exchange(requested_shards_, {})] {
    floors_.mutable_version()->set_position(floors_.version().position() + 1);
    for (const ShardId shard : shards) {
      ++*floors_.mutable_epochs()->Mutable(static_cast<int>(to_underlying(shard)));
      simulation_.schedule_after(kStabilityDelay + kActivationDelay,
                                 [this, shard] { ++activated_epochs_[to_underlying(shard)]; });
    }
    simulation_.schedule_after(kStabilityDelay, [this] {
      has_unstable_update_ = false;
      store_floors();
    });
  });
}

bool FloorModel::needs_fence(const SendScan& call) const {
  return std::ranges::any_of(*call.plans, [&](const ScanPlan& plan) {
    const EpochFloorsPointer& floors = plan.job->epoch_floors;
    return !floors || std::ranges::any_of(*call.shards, [&](ShardId shard) {
      return floors->epochs(static_cast<int>(to_underlying(shard))) > activated_epochs_[to_underlying(shard)];
    });
  });
}

}  // namespace driftless::latency
