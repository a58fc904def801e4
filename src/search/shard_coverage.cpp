#include "search/shard_coverage.h"

#include <algorithm>
#include <map>
#include <set>

namespace driftless {

ShardCoverage::ShardCoverage(RouteTablePointer routes, std::shared_ptr<const ShardSetList> sets)
    : routes_(std::move(routes)),
      sets_(std::move(sets)),
      shard_count_(routes_->count_shards(*sets_)),
      open_count_(shard_count_),
      group_states_(routes_->groups.size()) {
  for (const ShardSetId set : *sets_) {
    if (!routes_->is_group(set)) {
      split_group(routes_->get_group(set));
    }
    get_state(set).is_open = true;
  }
  hit_lists_.reserve(sets_->size());
  served_counts_.reserve(sets_->size());
}

void ShardCoverage::split_group(ShardSetId group) {
  ShardSearchState& state = get_state(group);
  if (state.is_split) {
    return;
  }
  shard_states_.resize(routes_->shards.size());
  for (const ShardId shard : routes_->get_shards(group)) {
    shard_states_[to_underlying(shard)] = state;
    if (state.is_watched) {
      watched_sets_.push_back(routes_->get_single_set(shard));
    }
  }
  state = {.is_split = true};
}

ShardSetList ShardCoverage::resolve_sets(std::span<const ShardSetId> sets) const {
  ShardSetList resolved_sets;
  for (const ShardSetId set : sets) {
    if (!routes_->is_group(set) || !group_states_[to_underlying(set)].is_split) {
      resolved_sets.push_back(set);
      continue;
    }
    for (const ShardId shard : routes_->get_shards(set)) {
      resolved_sets.push_back(routes_->get_single_set(shard));
    }
  }
  return resolved_sets;
}

ReplicaMask ShardCoverage::get_replica_bit(uint32_t node, ShardSetId set) const {
  return routes_->get_route(set).get_replica_bit(node);
}

void ShardCoverage::record_request(uint32_t node, std::span<const ShardSetId> sets) {
  for (const ShardSetId set : resolve_sets(sets)) {
    ShardSearchState& state = get_state(set);
    state.tried_replicas |= get_replica_bit(node, set);
    ++state.request_count;
    state.needs_request = state.needs_budget = false;
  }
}

void ShardCoverage::record_reply(uint32_t node, std::span<const ShardSetId> sets, HitList hits,
                                 std::span<const ShardExclusion> refusals) {
  const ShardSetList served_sets =
      refusals.empty() ? resolve_sets(sets) : record_refusals(node, sets, refusals);
  if (!served_sets.empty() && !try_accept_list(served_sets, std::move(hits))) {
    for (const ShardSetId set : served_sets) {
      get_state(set).tried_replicas &= ~get_replica_bit(node, set);
    }
  }
  end_request(sets);
}

ShardSetList ShardCoverage::record_refusals(uint32_t node, std::span<const ShardSetId> sets,
                                            std::span<const ShardExclusion> refusals) {
  std::vector<ShardExclusion> sorted_refusals(refusals.begin(), refusals.end());
  std::ranges::sort(sorted_refusals, {}, &ShardExclusion::shard);
  const auto find_refusal = [&](ShardId shard) {
    const auto entry = std::ranges::lower_bound(sorted_refusals, shard, {}, &ShardExclusion::shard);
    return entry != sorted_refusals.end() && entry->shard == shard ? std::optional(entry->reason)
                                                                   : std::nullopt;
  };
  for (const ShardSetId set : sets) {
    const std::span<const ShardId> shards = routes_->get_shards(set);
    if (std::ranges::count(shards, find_refusal(shards.front()), find_refusal) != std::ssize(shards)) {
      split_group(set);
    }
  }
  ShardSetList served_sets;
  for (const ShardSetId set : resolve_sets(sets)) {
    if (const auto refusal = find_refusal(routes_->get_shards(set).front())) {
      record_refusal(node, set, *refusal);
    } else {
      served_sets.push_back(set);
    }
  }
  return served_sets;
}

void ShardCoverage::record_failure(uint32_t node, std::span<const ShardSetId> sets, ErrorCode code) {
  const proto::ExclusionReason reason = get_exclusion_reason(code);
  for (const ShardSetId set : resolve_sets(sets)) {
    record_refusal(node, set, reason);
    if (!is_caused_by_load(reason)) {
      ShardSearchState& state = get_state(set);
      state.final_refusals |= get_replica_bit(node, set);
      state.transient_refusals &= ~state.final_refusals;
    }
  }
  end_request(sets);
}

void ShardCoverage::record_cancellation(uint32_t node, std::span<const ShardSetId> sets) {
  for (const ShardSetId set : resolve_sets(sets)) {
    get_state(set).tried_replicas &= ~get_replica_bit(node, set);
  }
  end_request(sets);
}

void ShardCoverage::discard_lists(std::span<const ShardId> shards) {
  const ShardSetList sets = resolve_sets(*sets_);
  std::set<uint32_t> list_indexes;
  for (const ShardSetId set : sets) {
    if (const std::optional<uint32_t> list_index = get_state(set).list_index;
        list_index && routes_->has_any_shard({&set, 1}, shards)) {
      list_indexes.insert(*list_index);
    }
  }
  for (const uint32_t list_index : list_indexes) {
    hit_lists_[list_index] = {};
    served_count_ -= served_counts_[list_index];
  }
  for (const ShardSetId set : sets) {
    if (ShardSearchState& state = get_state(set);
        state.list_index && list_indexes.contains(*state.list_index)) {
      state.list_index.reset();
      state.tried_replicas = state.final_refusals | state.transient_refusals;
      state.is_open = true;
      state.is_watched = state.needs_budget = false;
      open_count_ += routes_->get_shards(set).size();
      std::erase(watched_sets_, set);
      watch_set(set);
    }
  }
}

void ShardCoverage::record_refusal(uint32_t node, ShardSetId set, proto::ExclusionReason reason) {
  ShardSearchState& state = get_state(set);
  state.needs_budget = is_caused_by_load(reason);
  const ReplicaMask replicas = get_replica_bit(node, set);
  state.tried_replicas |= replicas;
  state.reason = select_exclusion_reason(state.reason, reason);
  state.unhealthy_replicas =
      is_caused_by_load(reason) ? state.unhealthy_replicas & ~replicas : state.unhealthy_replicas | replicas;
  if (reason == proto::EXCLUSION_UNREACHABLE || reason == proto::EXCLUSION_DELAYED) {
    state.transient_refusals |= replicas;  // A node that cannot fence usually can after a failover.
  } else if (reason != proto::EXCLUSION_OVERLOADED) {
    state.final_refusals |= replicas;
    state.unverified_refusals |= reason == proto::EXCLUSION_UNVERIFIED ? replicas : 0;
  }
}

// A list cannot be split by shard. It replaces those that it overlaps if it serves all their shards.
bool ShardCoverage::try_accept_list(std::span<const ShardSetId> sets, HitList hits) {
  std::map<size_t, size_t> overlap_counts;
  for (const ShardSetId set : sets) {
    if (const std::optional<uint32_t> list_index = get_state(set).list_index) {
      overlap_counts[*list_index] += routes_->get_shards(set).size();
    }
  }
  for (const auto& [list_index, overlap_count] : overlap_counts) {
    if (overlap_count != served_counts_[list_index]) {
      return false;
    }
  }
  for (const auto& [list_index, overlap_count] : overlap_counts) {
    hit_lists_[list_index] = {};
    served_count_ -= overlap_count;
  }
  for (const ShardSetId set : sets) {
    get_state(set).list_index = hit_lists_.size();
    close_set(set);
  }
  served_count_ += served_counts_.emplace_back(routes_->count_shards(sets));
  hit_lists_.push_back(std::move(hits));
  return true;
}

void ShardCoverage::end_request(std::span<const ShardSetId> sets) {
  for (const ShardSetId set : resolve_sets(sets)) {
    // A refused hedge is not retried: whether the next replica would be faster is a new decision.
    if (--get_state(set).request_count == 0) {
      watch_set(set);
    }
  }
}

void ShardCoverage::watch_set(ShardSetId set) {
  ShardSearchState& state = get_state(set);
  state.needs_request = state.is_open;
  if (state.is_open && !std::exchange(state.is_watched, true)) {
    watched_sets_.push_back(set);
  }
}

void ShardCoverage::defer_set(ShardSetId set, ReplicaMask skipped_replicas, proto::ExclusionReason reason) {
  ShardSearchState& state = get_state(set);
  state.tried_replicas = state.final_refusals = state.unhealthy_replicas = skipped_replicas;
  state.reason = reason;
  watch_set(set);
}

void ShardCoverage::close_set(ShardSetId set) {
  open_count_ -= std::exchange(get_state(set).is_open, false) ? routes_->get_shards(set).size() : 0;
}

std::span<const ShardSetId> ShardCoverage::list_watched_sets() {
  std::erase_if(watched_sets_, [this](ShardSetId set) { return !get_state(set).is_open; });
  return watched_sets_;
}

}  // namespace driftless
