#include "search/scan_round.h"

namespace driftless {

void ScanRound::defer_shard(ShardId shard, ReplicaMask skipped_replicas, proto::ExclusionReason reason) {
  states_[shard] = {.tried_replicas = skipped_replicas,
                    .final_refusals = skipped_replicas,
                    .unhealthy_replicas = skipped_replicas,
                    .reason = reason};
}

void ScanRound::track_request(uint32_t node, std::span<const ShardId> shards) {
  if (!states_.contains(shards.front())) {
    record_request(node, shards);
  }
}

void ScanRound::record_request(uint32_t node, std::span<const ShardId> shards) {
  for (const ShardId shard : shards) {
    ShardState& state = states_[shard];
    state.tried_replicas |= routes_->get_route(shard).get_replica_bit(node);
    ++state.request_count;
  }
}

std::vector<ShardId> ScanRound::record_reply(uint32_t node, std::span<const ShardId> shards, HitList list,
                                             std::span<const ShardExclusion> refusals) {
  if (refusals.empty() && !states_.contains(shards.front())) {
    hit_lists_.push_back(std::move(list));
    open_count_ -= shards.size();
    return {};
  }
  track_request(node, shards);
  std::vector<ShardId> served_shards(shards.begin(), shards.end());
  for (const auto& [shard, reason] : refusals) {
    if (std::erase(served_shards, shard) == 0) {
      continue;
    }
    ShardState& state = states_.at(shard);
    state.reason = select_exclusion_reason(state.reason, reason);
    const ReplicaMask replica = routes_->get_route(shard).get_replica_bit(node);
    state.unhealthy_replicas =
        is_caused_by_load(reason) ? state.unhealthy_replicas & ~replica : state.unhealthy_replicas | replica;
    if (routes_->is_aggregation_tier) {
      // The aggregator has tried every node, but it may be cut off from them, or have outdated routes.
      if (reason == proto::EXCLUSION_OVERLOADED || node_routes_->get_route(shard).expected_exclusion) {
        state.tried_replicas = ~ReplicaMask{0};
      }
    } else if (reason == proto::EXCLUSION_UNREACHABLE || reason == proto::EXCLUSION_DELAYED) {
      // A live node that cannot fence usually can a moment later, after a failover.
      state.transient_refusals |= replica;
    } else if (reason != proto::EXCLUSION_OVERLOADED) {
      state.final_refusals |= replica;
    }
  }
  if (!served_shards.empty() && !try_accept_list(served_shards, std::move(list))) {
    for (const ShardId shard : served_shards) {
      states_.at(shard).tried_replicas &= ~routes_->get_route(shard).get_replica_bit(node);
    }
  }
  return end_request(shards);
}

std::vector<ShardId> ScanRound::record_failure(uint32_t node, std::span<const ShardId> shards,
                                               ErrorCode code) {
  track_request(node, shards);
  for (const ShardId shard : shards) {
    ShardState& state = states_.at(shard);
    state.reason = select_exclusion_reason(state.reason, get_exclusion_reason(code));
    if (!routes_->is_aggregation_tier && !is_caused_by_load(get_exclusion_reason(code))) {
      state.unhealthy_replicas |= routes_->get_route(shard).get_replica_bit(node);
    }
  }
  return end_request(shards);
}

// A list cannot be split by shard. It replaces those that it overlaps if it serves all their shards.
bool ScanRound::try_accept_list(std::span<const ShardId> shards, HitList list) {
  std::map<size_t, size_t> overlap_counts;
  for (const ShardId shard : shards) {
    if (const std::optional<size_t> list_index = states_.at(shard).list_index) {
      ++overlap_counts[*list_index];
    }
  }
  for (const auto& [list_index, overlap_count] : overlap_counts) {
    if (overlap_count != served_counts_.at(list_index)) {
      return false;
    }
  }
  for (const auto& [list_index, overlap_count] : overlap_counts) {
    hit_lists_[list_index] = {};
  }
  for (const ShardId shard : shards) {
    states_.at(shard).list_index = hit_lists_.size();
    close_shard(shard);
  }
  served_counts_[hit_lists_.size()] = shards.size();
  hit_lists_.push_back(std::move(list));
  return true;
}

std::vector<ShardId> ScanRound::end_request(std::span<const ShardId> shards) {
  std::vector<ShardId> open_shards;
  for (const ShardId shard : shards) {
    ShardState& state = states_.at(shard);
    --state.request_count;
    if (state.is_open) {
      open_shards.push_back(shard);
    }
  }
  return open_shards;
}

bool ScanRound::is_unrequested(ShardId shard) const {
  const ShardState& state = states_.at(shard);
  return state.is_open && state.request_count == 0;
}

ReplicaMask ScanRound::get_candidates(ShardId shard) const {
  const ShardState& state = states_.at(shard);
  return state.is_open ? routes_->get_route(shard).get_candidates(state.tried_replicas) : 0;
}

bool ScanRound::reset_transient_refusals(ShardId shard) {
  ShardState& state = states_.at(shard);
  state.tried_replicas &= ~state.transient_refusals;
  return std::exchange(state.transient_refusals, 0) != 0;
}

bool ScanRound::have_others_refused(ShardId shard, ReplicaMask down_replicas) const {
  return routes_->get_route(shard).get_candidates(states_.at(shard).final_refusals | down_replicas) == 0;
}

bool ScanRound::may_exclude(ShardId shard, ReplicaMask down_replicas) const {
  const ShardState& state = states_.at(shard);
  return state.reason != proto::EXCLUSION_OVERLOADED &&
         (routes_->is_aggregation_tier
              ? state.unhealthy_replicas != 0
              : !routes_->get_route(shard).has_majority_without(state.unhealthy_replicas | down_replicas));
}

void ScanRound::close_shard(ShardId shard) {
  open_count_ -= std::exchange(states_.at(shard).is_open, false) ? 1 : 0;
}

std::vector<ShardExclusion> ScanRound::list_exclusions() const {
  std::vector<ShardExclusion> exclusions;
  for (const auto& [shard, state] : states_) {
    if (!state.list_index) {
      exclusions.push_back({shard, state.reason});
    }
  }
  return exclusions;
}

}  // namespace driftless
