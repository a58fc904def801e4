#include "controller/planning/floor_ledger.h"

#include <algorithm>

namespace driftless {
namespace {

// After this long without storing a required floor, the floor shard counts as down, as with full disks.
constexpr Duration kFloorTimeout = std::chrono::seconds(3);

}  // namespace

FloorLedger::ShardFloor& FloorLedger::get_shard(ShardId shard) {
  shards_.resize(std::max<size_t>(shards_.size(), to_underlying(shard) + 1));
  return shards_[to_underlying(shard)];
}

void FloorLedger::notify_waiting_shards() {
  changed_shards_.insert(waiting_shards_.begin(), waiting_shards_.end());
}

void FloorLedger::set_floor_shard_state(Duration now, Epoch history, bool is_blocked) {
  if (std::exchange(history_, history) != history) {
    std::ranges::for_each(shards_, [](ShardFloor& shard) { shard.stored_floor = {}; });
    has_report_ = false;
    is_request_stale_ = true;
    wait_start_time_.reset();
  }
  wait_start_time_ =
      waiting_shards_.empty() || is_blocked ? std::nullopt : std::optional(wait_start_time_.value_or(now));
  const bool is_down = is_blocked || now - wait_start_time_.value_or(now) > kFloorTimeout;
  if (std::exchange(is_floor_shard_down_, is_down) != is_down) {
    notify_waiting_shards();
  }
}

void FloorLedger::record_report(const proto::EpochFloors& floors) {
  if (Epoch{floors.history()} != history_) {
    return;
  }
  is_request_stale_ |= !std::exchange(has_report_, true);
  for (uint32_t number = 0; const uint64_t epoch : floors.epochs()) {
    const ShardId id{number++};
    if (ShardFloor& shard = get_shard(id); Epoch{epoch} > shard.stored_floor) {
      shard.stored_floor = Epoch{epoch};
      is_request_stale_ = true;
      if (shard.stored_floor >= shard.required_floor && waiting_shards_.erase(id) != 0) {
        changed_shards_.insert(id);
        wait_start_time_.reset();
      }
    }
  }
}

void FloorLedger::record_plan(ShardId id, const ShardPlan& plan) {
  ShardFloor& shard = get_shard(id);
  if (plan.issued_epoch > shard.issued_epoch) {
    shard.issued_epoch = plan.issued_epoch;
    is_request_stale_ = true;
  }
  if (plan.needs_floor && shard.issued_epoch > shard.stored_floor) {
    shard.required_floor = shard.issued_epoch;
    is_request_stale_ |= waiting_shards_.insert(id).second;
  }
}

void FloorLedger::record_owed_floor(ShardId id, Epoch floor) {
  is_request_stale_ |= std::exchange(get_shard(id).owed_floor, floor) != floor;
}

void FloorLedger::remove_shard(ShardId shard) {
  get_shard(shard).issued_epoch = {};
  get_shard(shard).owed_floor = {};
  waiting_shards_.erase(shard);
  is_request_stale_ = true;
}

FloorEvidence FloorLedger::get_evidence(ShardId shard) const {
  return {to_underlying(shard) < shards_.size() ? shards_[to_underlying(shard)].stored_floor : Epoch{},
          is_floor_shard_down_};
}

std::vector<ShardId> FloorLedger::take_changed_shards() {
  const std::set<ShardId> shards = std::exchange(changed_shards_, {});
  return {shards.begin(), shards.end()};
}

bool FloorLedger::update_request() {
  if (!std::exchange(is_request_stale_, false)) {
    return false;
  }
  proto::EpochFloors request;
  for (int number = 0; const ShardFloor& shard : shards_) {
    // Only a request with the last issued epoch may make an unknown floor known.
    const bool is_unknown = has_report_ && shard.stored_floor == Epoch{} && shard.issued_epoch != Epoch{};
    const bool needs_issued_epoch =
        is_unknown || waiting_shards_.contains(ShardId{static_cast<uint32_t>(number)});
    if (needs_issued_epoch || (shard.stored_floor != Epoch{} && shard.stored_floor < shard.owed_floor)) {
      request.set_history(to_underlying(history_));
      request.mutable_epochs()->Resize(number, 0);
      request.add_epochs(to_underlying(needs_issued_epoch ? shard.issued_epoch : shard.owed_floor));
    }
    ++number;
  }
  return std::exchange(request_, request).SerializeAsString() != request.SerializeAsString();
}

}  // namespace driftless
