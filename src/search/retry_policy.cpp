#include "search/retry_policy.h"

#include <algorithm>
#include <bit>

namespace driftless {
namespace {

// Hedges may use the upper half. The lower half is kept for the requests of peers that refuse or are silent.
constexpr double kBudgetTokenCount = 100;
// A search that has used half of its time would otherwise fail, so its hedges may cost this many times more.
constexpr double kUrgentBudgetFactor = 4;
// A query straggles once it has taken this many times as long as on most other shards, and as another
// replica is expected to need. A query that is slow everywhere, or a group that is busy, gains nothing from
// a hedge, which would only add load.
constexpr double kStragglerRatio = 1.5;
// A search waits for a returning shard for at least this share of the latency objective.
constexpr double kMinReturnWaitShare = 0.7;
// A search that expects no exclusion waits this many times the peak latency of the other nodes, but at most
// one objective longer than for most shards. Admission control would take more for a queue.
constexpr int kReturnPeakFactor = 3;

// Returns tokens. A request costs a message and a pass, however few shards of a group it names.
double compute_request_cost(const Round& round, std::span<const ShardSetId> sets) {
  const RouteTable& routes = round.get_routes();
  const size_t shard_count =
      std::max(routes.count_shards(sets), routes.get_shards(routes.get_group(sets.front())).size());
  return std::min(1.0, round.compute_work_share(shard_count));
}

// One epoch can admit a replica and evict another. The refusals of both would then look like a lost majority.
void expire_unverified_refusals(TimePoint now, Duration lifetime, ShardSearchState& state) {
  if (state.unverified_refusals == 0) {
    return;
  }
  if (state.refusal_expiry_time == TimePoint()) {
    state.refusal_expiry_time = now + lifetime;
  } else if (now >= state.refusal_expiry_time) {
    state.final_refusals &= ~state.unverified_refusals;
    state.transient_refusals |= std::exchange(state.unverified_refusals, 0);
    state.refusal_expiry_time = {};
  }
}

Status make_overload_error(const Round& round, ShardSetId set) {
  return make_error(ErrorCode::kOverloaded,
                    "the replicas of shard {} are overloaded, or cannot finish this search within timeout_ms",
                    to_underlying(round.get_routes().get_shards(set).front()));
}

}  // namespace

RetryPolicy::RetryPolicy(const SearchOptions& options, ReplicaChooser& chooser)
    : objective_(options.objective),
      budget_ratio_(options.hedge_budget_ratio),
      chooser_(chooser),
      budget_(kBudgetTokenCount),
      urgent_budget_(kBudgetTokenCount) {}

void RetryPolicy::record_search() {
  budget_.add_tokens(budget_ratio_);
  urgent_budget_.add_tokens(kUrgentBudgetFactor * budget_ratio_);
}

void RetryPolicy::record_check() {
  if (budget_.get_token_count() < kBudgetTokenCount / 2) {
    budget_.add_tokens(budget_ratio_);
  }
  urgent_budget_.add_tokens(budget_ratio_);
}

ShardSetList RetryPolicy::select_hedged_sets(TimePoint now, Round& round, const OpenRequest& request) {
  const Duration age = now - request.send_time;
  // Once half of the time is gone, the other replicas' load does not count.
  const bool is_urgent = age >= std::max(objective_.latency, round.plan.deadline - now);
  // A peer that answers a ping is only busy.
  const bool is_silent = request.load.has_missed_ping(now);
  if (!is_urgent && !is_silent && !is_straggler(now, round, request)) {
    return {};
  }
  const RouteTable& routes = round.get_routes();
  ShardSetList sets;
  for (const ShardSetId set : round.coverage.resolve_sets(request.sets)) {
    const ShardSearchState& state = round.coverage.get_state(set);
    const bool has_lost_hedge = state.request_count == 1 && !state.needs_request &&
                                routes.get_route(set).get_candidates(state.tried_replicas) != 0;
    const bool has_sole_replica = round.kind == RoundKind::kScan && routes.get_route(set).is_returning;
    if (state.is_open && !has_sole_replica && (!request.is_hedged || has_lost_hedge)) {
      sets.push_back(set);
    }
  }
  if (sets.empty() || (!is_urgent && age < (is_silent ? 1 : kStragglerRatio) *
                                               estimate_alternative(now, round, request, sets.front()))) {
    return {};
  }
  const double cost = compute_request_cost(round, sets);
  const bool has_budget = is_urgent ? urgent_budget_.try_spend_tokens(cost)
                                    : budget_.try_spend_tokens(cost, is_silent ? 0 : kBudgetTokenCount / 2);
  return has_budget ? sets : ShardSetList();
}

bool RetryPolicy::is_straggler(TimePoint now, const Round& round, const OpenRequest& request) const {
  // The delay rises as the hedges' half empties, and so settles where hedges spend what searches earn.
  const double spent_share = std::min(1.0, 2 - 2 * budget_.get_token_count() / kBudgetTokenCount);
  const Duration age = now - request.send_time;
  // A fetch may have a single request, and should then be faster than a scan.
  const std::optional<Duration> usual_latency =
      round.kind == RoundKind::kFetch ? round.median_latency.value_or(request.load.get_mean_latency())
                                      : round.median_latency;
  return age >= get_min_hedge_delay() + spent_share * objective_.get_silence_timeout() && usual_latency &&
         age >= kStragglerRatio * *usual_latency;
}

Duration RetryPolicy::estimate_alternative(TimePoint now, Round& round, const OpenRequest& request,
                                           ShardSetId set) {
  const ReplicaMask candidates =
      round.get_routes().get_route(set).get_candidates(round.coverage.get_state(set).tried_replicas);
  return round.kind == RoundKind::kFetch || candidates == 0
             ? Duration::zero()
             : chooser_.estimate_latency(now, round.get_routes(), {set, candidates},
                                         round.get_routes().count_shards(request.sets) * request.query_count);
}

std::vector<ShardCandidates> RetryPolicy::select_requests(TimePoint now, Round& round) {
  const bool has_backoff_ended = now >= round.backoff_end_time;
  std::vector<ShardCandidates> requests;
  std::optional<ShardSetId> charged_group;
  // The single shards of a group are usually adjacent, and then share one request.
  const auto try_charge_group = [&](ShardSetId set) {
    const ShardSetId group = round.get_routes().get_group(set);
    const bool is_charged =
        charged_group == group || budget_.try_spend_tokens(compute_request_cost(round, {&set, 1}));
    charged_group = is_charged ? std::optional(group) : charged_group;
    return is_charged;
  };
  for (const ShardSetId set : round.coverage.list_watched_sets()) {
    const ShardRoute& route = round.get_routes().get_route(set);
    ShardSearchState& state = round.coverage.get_state(set);
    if (should_stop_waiting(now, round, set)) {
      // The evidence has to outlast a node's return.
      state.unhealthy_replicas |= chooser_.find_down_replicas(now, round.get_routes(), set);
      round.coverage.close_set(set);
      continue;
    }
    if (!route.expected_exclusion) {
      expire_unverified_refusals(now, objective_.get_stall_timeout(), state);
    }
    const bool is_overloaded = state.reason == proto::EXCLUSION_OVERLOADED;
    // A replica that was only delayed is a better candidate than one that is down.
    const ReplicaMask skipped_replicas =
        state.transient_refusals != 0 && !is_overloaded
            ? chooser_.find_replicas(now, round.get_routes(), set, &PeerLoad::may_be_down) &
                  ~state.transient_refusals
            : 0;
    if (route.get_candidates(state.tried_replicas | skipped_replicas) == 0 && state.transient_refusals != 0 &&
        !is_overloaded && has_backoff_ended) {
      state.tried_replicas &= ~std::exchange(state.transient_refusals, 0);
      state.needs_request = state.needs_budget = true;
      round.backoff_end_time = now + std::min((now - round.start_time) / 4, objective_.get_stall_timeout()) +
                               objective_.get_check_interval();
    }
    ReplicaMask candidates =
        state.needs_request ? route.get_candidates(state.tried_replicas | skipped_replicas) : 0;
    // The searches that a delay has held up would otherwise drain the budget for seconds after its end.
    const ReplicaMask free_candidates =
        candidates != 0 && state.needs_budget && !is_overloaded
            ? candidates & chooser_.find_replicas(now, round.get_routes(), set, &PeerLoad::is_accepting)
            : 0;
    candidates = free_candidates != 0 ? free_candidates : candidates;
    if (candidates != 0 && (!state.needs_budget || free_candidates != 0 || try_charge_group(set))) {
      // Replicas that will probably refuse are asked all at once.
      const bool asks_all = round.kind == RoundKind::kScan && route.is_reported_unverified();
      for (ReplicaMask rest = candidates; rest != 0; rest &= ~requests.back().replicas) {
        requests.push_back({set, asks_all ? std::bit_floor(rest) : rest});
      }
    } else if (state.request_count == 0 && is_overloaded) {
      round.status = make_overload_error(round, set);
      return {};
    } else if (state.request_count == 0 && candidates == 0 && state.transient_refusals == 0) {
      round.coverage.close_set(set);
    }
  }
  return requests;
}

bool RetryPolicy::should_stop_waiting(TimePoint now, Round& round, ShardSetId set) {
  const RouteTable& routes = round.get_routes();
  const ShardRoute& route = routes.get_route(set);
  if (round.kind != RoundKind::kScan) {
    return false;
  }
  if (route.expected_exclusion == proto::EXCLUSION_UNREACHABLE &&
      !route.has_majority_without(chooser_.find_down_replicas(now, routes, set))) {
    return true;
  }
  if (route.is_returning) {
    return round.coverage.get_state(set).reason == proto::EXCLUSION_OVERLOADED ||
           is_returning_shard_late(now, round, set);
  }
  // The controller and a majority agree, so the last replica will probably refuse too, and no hedge can
  // replace it.
  if (route.is_reported_unverified() && round.median_latency &&
      now - round.start_time >= get_min_hedge_delay() + kStragglerRatio * *round.median_latency &&
      lacks_healthy_majority(now, round, set)) {
    return true;
  }
  const ShardSearchState& state = round.coverage.get_state(set);
  const ReplicaMask refusals =
      state.final_refusals | (route.expected_exclusion ? state.transient_refusals : 0);
  return route.get_candidates(refusals | chooser_.find_replicas(now, routes, set, &PeerLoad::is_stalled)) ==
             0 &&
         lacks_healthy_majority(now, round, set);
}

Duration RetryPolicy::limit_node_time(const Round& round, std::span<const ShardSetId> sets,
                                      Duration node_time) {
  const auto is_returning = [&](ShardSetId set) { return round.get_routes().get_route(set).is_returning; };
  return round.median_latency && node_time > *round.median_latency && std::ranges::any_of(sets, is_returning)
             ? *round.median_latency
             : node_time;
}

bool RetryPolicy::is_returning_shard_late(TimePoint now, const Round& round, ShardSetId set) {
  if (!round.median_latency) {
    return false;
  }
  const Duration age = now - round.start_time;
  const auto min_wait = std::max(kMinReturnWaitShare * objective_.latency,
                                 get_min_hedge_delay() + kStragglerRatio * *round.median_latency);
  if (age < min_wait) {
    return false;
  }
  const RouteTable& routes = round.get_routes();
  const ShardRoute& route = routes.get_route(set);
  const uint32_t replica_node = route.replica_nodes[std::countr_zero(route.verified_replicas)];
  if (routes.searchable_shard_count < routes.all_shards->size() ||
      age >= *round.median_latency + objective_.latency ||
      chooser_.get_load(routes, replica_node).get_mean_latency() >= objective_.latency) {
    return true;
  }
  // The replica is usually fast, so its host has probably stalled, as the others do.
  for (uint32_t node = 0; node < routes.nodes.size(); ++node) {
    if (node != replica_node &&
        age < kReturnPeakFactor * chooser_.get_load(routes, node).get_peak_latency(now)) {
      return false;
    }
  }
  return true;
}

// Lateness is no evidence. See journal/shard-exclusion.md.
bool RetryPolicy::lacks_healthy_majority(TimePoint now, Round& round, ShardSetId set) {
  const RouteTable& routes = round.get_routes();
  return !routes.get_route(set).has_majority_without(round.coverage.get_state(set).unhealthy_replicas |
                                                     chooser_.find_down_replicas(now, routes, set));
}

void RetryPolicy::exclude_unserved_shards(TimePoint now, Round& round) {
  if (round.coverage.has_served_all_shards()) {
    return;
  }
  const RouteTable& routes = round.get_routes();
  for (const ShardSetId set : round.coverage.resolve_sets(round.coverage.get_sets())) {
    const ShardSearchState& state = round.coverage.get_state(set);
    if (state.list_index) {
      continue;
    }
    const proto::ExclusionReason reason = round.kind == RoundKind::kScan && routes.get_route(set).is_returning
                                              ? proto::EXCLUSION_REPAIRING
                                              : state.reason;
    if (reason == proto::EXCLUSION_OVERLOADED || !lacks_healthy_majority(now, round, set)) {
      round.status = make_overload_error(round, set);
      return;
    }
    for (const ShardId shard : routes.get_shards(set)) {
      round.exclusions.push_back({shard, reason});
    }
  }
  std::ranges::sort(round.exclusions, {}, &ShardExclusion::shard);
}

}  // namespace driftless
