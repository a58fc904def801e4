// Follows the shard map, and passes the requested stages of splits to the nodes.
#include "controller/coordinator/coordinator.h"
#include "controller/planning/shard_splits.h"

namespace driftless {

Decision Coordinator::plan_splits() {
  Decision decision;
  while (!obsolete_records_.empty() && decision.has_capacity()) {
    const ShardId shard = obsolete_records_.extract(obsolete_records_.begin()).value();
    decision.deleted.emplace_back().mutable_shard()->mutable_configuration()->set_shard(to_underlying(shard));
  }
  if (decision.get_record_count() > 0 || !is_splitting(model_)) {
    return decision;
  }
  SplitStep step = plan_split_step(model_);
  for (const auto& [shard, stage] : step.requested_stages) {
    // A failover interrupts the reports, and leaves the request valid.
    if (ShardState& state = model_.get_shard(shard); stage > state.requested_split_stage) {
      state.requested_split_stage = stage;
      for (const std::string& node : state.subscribers) {
        publish_assignment(shard, node);
      }
    }
  }
  return std::move(step.decision);
}

void Coordinator::add_shards(uint32_t shard_id_limit) {
  while (model_.shards.size() < shard_id_limit) {
    const ShardId shard{static_cast<uint32_t>(model_.shards.size())};
    model_.shards.emplace_back();
    handle_shard_change(shard);
  }
}

void Coordinator::apply_shard_map(ShardMap map) {
  const SplitCounts old_counts = std::exchange(model_.shard_map, std::move(map)).get_split_counts();
  const SplitCounts& counts = model_.shard_map.get_split_counts();
  add_shards(model_.shard_map.get_shard_id_limit());
  if (counts == old_counts) {
    return;
  }
  model_.settings_version = ++view_version_;
  have_routes_changed_ = true;
  for (uint32_t number = old_counts.switched; number < counts.switched; ++number) {
    model_.shards[number].switch_version = view_version_;
    model_.shards[number].switch_time = model_.observed_time;
  }
  for (uint32_t number = old_counts.finished; number < counts.finished; ++number) {
    if (model_.shard_map.is_removed(ShardId{number})) {
      remove_shard(ShardId{number});
    }
  }
}

void Coordinator::remove_shard(ShardId shard) {
  for (auto& [name, state] : model_.members) {
    state.replicas.erase(shard);
    state.closed_logs.erase(shard);
    state.assignment_versions.erase(shard);
  }
  activations_.erase(model_.get_shard(shard).activation_version);
  if (std::exchange(model_.get_shard(shard), {.is_removed = true}).record) {
    obsolete_records_.insert(shard);
  }
  model_.floors.remove_shard(shard);
  handle_shard_change(shard);
}

}  // namespace driftless
