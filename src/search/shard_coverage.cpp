#include "search/shard_coverage.h"

#include <map>

namespace driftless {

ShardCoverage::ShardCoverage(RouteTablePointer routes, ShardList shards)
    : routes_(std::move(routes)),
      shards_(std::move(shards)),
      open_count_(shards_->size()),
      states_(routes_->shards.size()) {
  for (const ShardId shard : *shards_) {
    get_state(shard).is_open = true;
  }
}

ReplicaMask ShardCoverage::get_replica_bit(PeerIndex peer, ShardId shard) const {
  return peer ? routes_->get_route(shard).get_replica_bit(*peer) : 0;
}

void ShardCoverage::record_request(PeerIndex peer, std::span<const ShardId> shards) {
  for (const ShardId shard : shards) {
    ShardSearchState& state = get_state(shard);
    state.tried_replicas |= get_replica_bit(peer, shard);
    ++state.request_count;
    state.needs_request = state.needs_budget = false;
  }
}

void ShardCoverage::record_reply(PeerIndex peer, std::span<const ShardId> shards, HitList hits,
                                 std::span<const ShardExclusion> refusals) {
  std::span<const ShardId> served_shards = shards;
  std::vector<ShardId> accepting_shards;
  if (!refusals.empty()) {
    accepting_shards.assign(shards.begin(), shards.end());
    for (const ShardExclusion& refusal : refusals) {
      if (std::erase(accepting_shards, refusal.shard) != 0) {
        record_refusal(peer, refusal);
      }
    }
    served_shards = accepting_shards;
  }
  if (!served_shards.empty() && !try_accept_list(served_shards, std::move(hits))) {
    for (const ShardId shard : served_shards) {
      get_state(shard).tried_replicas &= ~get_replica_bit(peer, shard);
    }
  }
  end_request(shards);
}

void ShardCoverage::record_failure(PeerIndex peer, std::span<const ShardId> shards, ErrorCode code) {
  const proto::ExclusionReason reason = peer ? get_exclusion_reason(code) : proto::EXCLUSION_DELAYED;
  for (const ShardId shard : shards) {
    record_refusal(peer, {shard, reason});
    if (!is_caused_by_load(reason)) {
      ShardSearchState& state = get_state(shard);
      state.final_refusals |= get_replica_bit(peer, shard);
      state.transient_refusals &= ~state.final_refusals;
    }
  }
  end_request(shards);
}

void ShardCoverage::record_refusal(PeerIndex peer, ShardExclusion refusal) {
  const auto [shard, reason, has_drifted_majority] = refusal;
  const ShardRoute& route = routes_->get_route(shard);
  ShardSearchState& state = get_state(shard);
  state.needs_budget = !peer || reason == proto::EXCLUSION_OVERLOADED;
  // An aggregator speaks for all replicas. But it may be cut off from them or have outdated routes, so the
  // nodes are asked directly unless they are overloaded or drifted, or the controller agrees.
  if (!peer && reason != proto::EXCLUSION_OVERLOADED && !has_drifted_majority &&
      (is_caused_by_load(reason) || !route.is_reported_unverified())) {
    return;
  }
  const ReplicaMask replicas = peer ? route.get_replica_bit(*peer) : (1U << route.replica_nodes.size()) - 1;
  state.tried_replicas |= replicas;
  state.reason = select_exclusion_reason(state.reason, reason);
  state.unhealthy_replicas =
      is_caused_by_load(reason) ? state.unhealthy_replicas & ~replicas : state.unhealthy_replicas | replicas;
  const bool is_drifted = reason == proto::EXCLUSION_DRIFTED || reason == proto::EXCLUSION_REPAIRING;
  state.drifted_replicas =
      is_drifted ? state.drifted_replicas | replicas : state.drifted_replicas & ~replicas;
  if (reason == proto::EXCLUSION_UNREACHABLE || reason == proto::EXCLUSION_DELAYED) {
    state.transient_refusals |= replicas;  // A node that cannot fence usually can after a failover.
  } else if (reason != proto::EXCLUSION_OVERLOADED) {
    state.final_refusals |= replicas;
  }
}

// A list cannot be split by shard. It replaces those that it overlaps if it serves all their shards.
bool ShardCoverage::try_accept_list(std::span<const ShardId> shards, HitList hits) {
  std::map<size_t, size_t> overlap_counts;
  for (const ShardId shard : shards) {
    if (const std::optional<uint32_t> list_index = get_state(shard).list_index) {
      ++overlap_counts[*list_index];
    }
  }
  for (const auto& [list_index, overlap_count] : overlap_counts) {
    if (overlap_count != served_counts_[list_index]) {
      return false;
    }
  }
  for (const auto& [list_index, overlap_count] : overlap_counts) {
    hit_lists_[list_index] = {};
  }
  for (const ShardId shard : shards) {
    get_state(shard).list_index = hit_lists_.size();
    close_shard(shard);
  }
  served_counts_.push_back(shards.size());
  hit_lists_.push_back(std::move(hits));
  return true;
}

void ShardCoverage::end_request(std::span<const ShardId> shards) {
  for (const ShardId shard : shards) {
    // A refused hedge is not retried: whether the next replica would be faster is a new decision.
    if (--get_state(shard).request_count == 0) {
      watch_shard(shard);
    }
  }
}

void ShardCoverage::watch_shard(ShardId shard) {
  ShardSearchState& state = get_state(shard);
  state.needs_request = state.is_open;
  if (state.is_open && !std::exchange(state.is_watched, true)) {
    watched_shards_.push_back(shard);
  }
}

void ShardCoverage::defer_shard(ShardId shard, ReplicaMask skipped_replicas, proto::ExclusionReason reason) {
  ShardSearchState& state = get_state(shard);
  state.tried_replicas = state.final_refusals = state.unhealthy_replicas = skipped_replicas;
  state.reason = reason;
  watch_shard(shard);
}

std::span<const ShardId> ShardCoverage::list_watched_shards() {
  std::erase_if(watched_shards_, [this](ShardId shard) { return !get_state(shard).is_open; });
  return watched_shards_;
}

void ShardCoverage::close_shard(ShardId shard) {
  open_count_ -= std::exchange(get_state(shard).is_open, false) ? 1 : 0;
}

}  // namespace driftless
