// Connects the coordinator's FloorLedger to the floor shard, through its assignment and its reports.
#include "controller/coordinator/coordinator.h"
#include "replication/epoch_floors.h"

namespace driftless {

void Coordinator::update_floors() {
  const ShardState* floor_shard = to_underlying(model_.floor_shard) < model_.shards.size()
                                      ? &model_.get_shard(model_.floor_shard)
                                      : nullptr;
  const bool is_placed = floor_shard != nullptr && floor_shard->record;
  if (floor_shard != nullptr) {
    model_.floors.set_floor_shard_state(
        model_.observed_time, is_placed ? get_history(floor_shard->record->configuration()) : Epoch{},
        !floor_shard->blocked_reason.empty());
  }
  const std::string& primary = is_placed ? floor_shard->record->configuration().primary() : std::string();
  if (const proto::ReplicaStatus* status = model_.find_replica(primary, model_.floor_shard);
      status != nullptr && status->has_floors()) {
    model_.floors.record_report(status->floors());
  }
  for (const ShardId shard : model_.floors.take_changed_shards()) {
    unplanned_shards_.insert(shard);
    has_unplanned_changes_ = true;
  }
  if (model_.floors.update_request() && !primary.empty()) {
    publish_assignment(model_.floor_shard, primary);
  }
}

}  // namespace driftless
