#include "search/retry_policy.h"

#include <algorithm>
#include <bit>

namespace driftless {
namespace {

// Hedges may use the upper half. The lower half is kept for the requests of peers that refuse or are silent.
constexpr double kBudgetTokenCount = 100;
// A query straggles once it has taken this many times as long as on most other shards, and as another
// replica is expected to need. A query that is slow everywhere, or a group that is busy, gains nothing from
// a hedge, which would only add load.
constexpr double kStragglerRatio = 1.5;

Status make_overload_error(ShardId shard) {
  return make_error(ErrorCode::kOverloaded,
                    "the replicas of shard {} are overloaded, or cannot finish this search within timeout_ms",
                    to_underlying(shard));
}

}  // namespace

RetryPolicy::RetryPolicy(const SearchOptions& options, ReplicaChooser& chooser)
    : objective_(options.objective),
      budget_ratio_(options.hedge_budget_ratio),
      chooser_(chooser),
      budget_(kBudgetTokenCount) {}

void RetryPolicy::record_check() {
  if (budget_.get_token_count() < kBudgetTokenCount / 2) {
    record_search();
  }
}

std::vector<ShardId> RetryPolicy::select_hedged_shards(TimePoint now, Round& round,
                                                       const OpenRequest& request) {
  const Duration age = now - request.send_time;
  // Once half of the time is gone, neither the budget nor the other replicas' load counts.
  const bool is_urgent = age >= std::max(objective_.latency, round.plan.deadline - now);
  // A peer that answers a ping is only busy, and an aggregator hedges its own stragglers.
  const bool is_silent = request.load.has_missed_ping(now);
  if (!is_urgent && !is_silent && !(request.peer && is_straggler(now, round, request))) {
    return {};
  }
  std::vector<ShardId> shards;
  for (const ShardId shard : request.shards) {
    const ShardSearchState& state = round.coverage.get_state(shard);
    const bool has_lost_hedge = state.request_count == 1 && !state.needs_request &&
                                round.get_routes().get_route(shard).get_candidates(state.tried_replicas) != 0;
    if (state.is_open && (!request.is_hedged || has_lost_hedge)) {
      shards.push_back(shard);
    }
  }
  const bool should_hedge =
      is_urgent ||
      (!shards.empty() &&
       age >= (is_silent ? 1 : kStragglerRatio) * estimate_alternative(now, round, request, shards.front()) &&
       budget_.try_spend_tokens(round.compute_work_share(shards.size()),
                                is_silent ? 0 : kBudgetTokenCount / 2));
  return should_hedge ? shards : std::vector<ShardId>();
}

bool RetryPolicy::is_straggler(TimePoint now, const Round& round, const OpenRequest& request) const {
  // The delay rises as the hedges' half empties, and so settles where hedges spend what searches earn.
  const double spent_share = std::min(1.0, 2 - 2 * budget_.get_token_count() / kBudgetTokenCount);
  const Duration age = now - request.send_time;
  return age >= get_min_hedge_delay() + spent_share * objective_.get_silence_timeout() &&
         (round.kind == RoundKind::kFetch ||
          (round.median_latency && age >= kStragglerRatio * *round.median_latency));
}

Duration RetryPolicy::estimate_alternative(TimePoint now, Round& round, const OpenRequest& request,
                                           ShardId shard) {
  const ReplicaMask candidates =
      round.get_routes().get_route(shard).get_candidates(round.coverage.get_state(shard).tried_replicas);
  return round.kind == RoundKind::kFetch || !request.peer || candidates == 0
             ? Duration::zero()
             : chooser_.estimate_latency(now, round.get_routes(), {shard, candidates},
                                         request.shards.size() * request.query_count);
}

std::vector<ShardCandidates> RetryPolicy::select_requests(TimePoint now, Round& round) {
  const bool has_backoff_ended = now >= round.backoff_end_time;
  std::vector<ShardCandidates> requests;
  for (const ShardId shard : round.coverage.list_watched_shards()) {
    const ShardRoute& route = round.get_routes().get_route(shard);
    ShardSearchState& state = round.coverage.get_state(shard);
    if (should_stop_waiting(now, round, shard)) {
      // The evidence has to outlast a node's return.
      state.unhealthy_replicas |= chooser_.find_down_replicas(now, round.get_routes(), shard);
      round.coverage.close_shard(shard);
      continue;
    }
    const bool is_overloaded = state.reason == proto::EXCLUSION_OVERLOADED;
    if (route.get_candidates(state.tried_replicas) == 0 && state.transient_refusals != 0 && !is_overloaded &&
        has_backoff_ended) {
      state.tried_replicas &= ~std::exchange(state.transient_refusals, 0);
      state.needs_request = true;
      round.backoff_end_time = now + std::min((now - round.start_time) / 4, objective_.get_stall_timeout()) +
                               objective_.get_check_interval();
    }
    const ReplicaMask candidates = state.needs_request ? route.get_candidates(state.tried_replicas) : 0;
    if (candidates != 0 && (!state.needs_budget || budget_.try_spend_tokens(round.compute_work_share(1)))) {
      // Replicas that will probably refuse are asked all at once.
      const bool asks_all = round.kind == RoundKind::kScan && route.is_reported_unverified();
      for (ReplicaMask rest = candidates; rest != 0; rest &= ~requests.back().replicas) {
        requests.push_back({shard, asks_all ? std::bit_floor(rest) : rest});
      }
    } else if (state.request_count == 0 && is_overloaded) {
      round.status = make_overload_error(shard);
      return {};
    } else if (state.request_count == 0 && candidates == 0 && state.transient_refusals == 0) {
      round.coverage.close_shard(shard);
    }
  }
  return requests;
}

// Whether the scan should stop waiting for a shard. An aggregator needs no evidence for that, because the
// requesting gateway then asks the nodes itself.
bool RetryPolicy::should_stop_waiting(TimePoint now, Round& round, ShardId shard) {
  const RouteTable& routes = round.get_routes();
  const ShardRoute& route = routes.get_route(shard);
  if (round.kind != RoundKind::kScan) {
    return false;
  }
  if (route.expected_exclusion == proto::EXCLUSION_UNREACHABLE &&
      !route.has_majority_without(chooser_.find_down_replicas(now, routes, shard))) {
    return true;
  }
  // The controller and a majority agree, so the last replica will probably refuse too, and no hedge can
  // replace it.
  if (route.is_reported_unverified() && round.median_latency &&
      now - round.start_time >= get_min_hedge_delay() + kStragglerRatio * *round.median_latency &&
      lacks_healthy_majority(now, round, shard)) {
    return true;
  }
  const ShardSearchState& state = round.coverage.get_state(shard);
  const bool is_slice = round.plan.job->slice.has_value();
  const ReplicaMask refusals =
      state.final_refusals | (is_slice || route.expected_exclusion ? state.transient_refusals : 0);
  return route.get_candidates(refusals | chooser_.find_replicas(now, routes, shard, &PeerLoad::is_stalled)) ==
             0 &&
         (is_slice || lacks_healthy_majority(now, round, shard));
}

// Lateness is no evidence. See journal/shard-exclusion.md.
bool RetryPolicy::lacks_healthy_majority(TimePoint now, Round& round, ShardId shard) {
  const RouteTable& routes = round.get_routes();
  return !routes.get_route(shard).has_majority_without(round.coverage.get_state(shard).unhealthy_replicas |
                                                       chooser_.find_down_replicas(now, routes, shard));
}

void RetryPolicy::exclude_unserved_shards(TimePoint now, Round& round) {
  for (const ShardId shard : round.coverage.get_shards()) {
    const ShardSearchState& state = round.coverage.get_state(shard);
    if (state.list_index) {
      continue;
    }
    const bool is_overloaded = state.reason == proto::EXCLUSION_OVERLOADED;
    if (!is_overloaded && lacks_healthy_majority(now, round, shard)) {
      round.exclusions.push_back(
          {shard, state.reason,
           round.plan.job->slice &&
               !round.get_routes().get_route(shard).has_majority_without(state.drifted_replicas)});
    } else if (!is_overloaded && !state.is_open && round.plan.job->slice) {
      round.exclusions.push_back({shard, proto::EXCLUSION_DELAYED});
    } else {
      round.status = make_overload_error(shard);
      return;
    }
  }
}

}  // namespace driftless
