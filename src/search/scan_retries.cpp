// The part of ScanScheduler that asks further replicas, after a delay or a refusal.
#include <algorithm>
#include <tuple>

#include "search/scan_plan.h"
#include "search/scan_scheduler.h"

namespace driftless {
namespace {

// A query straggles once it has taken this many times as long as on most other shards, and as another
// replica is expected to need. A query that is slow everywhere, or a group that is busy, gains nothing from
// a hedge, which would only add load.
constexpr double kStragglerRatio = 1.5;

std::optional<uint32_t> find_kth_distance(const SearchRequest& request, std::span<HitList> lists) {
  if (request.is_collapsed()) {
    return std::nullopt;
  }
  const std::vector<SearchHit*> hits = select_best_hits(lists, request.k);
  return hits.size() == request.k ? std::optional(hits.back()->distance) : std::nullopt;
}

}  // namespace

void ScanScheduler::hedge_call(TimePoint now, Call& call) {
  const auto is_hedgeable = [](const Query& query) { return query.scan != nullptr && !query.is_hedged; };
  const Duration min_age = std::min(budget_.get_hedge_delay(), options_.objective.get_silence_timeout());
  const size_t query_count =
      now - call.request.send_time < min_age ? 0 : std::ranges::count_if(call.queries, is_hedgeable);
  if (query_count == 0) {
    return;
  }
  chooser_.schedule_probe(now, call.peer);
  const RouteTable& routes = call.plans->front().job->get_scan_routes();
  // Estimating the alternatives takes time for each shard.
  if (std::ranges::none_of(call.queries, [&](const Query& query) {
        return is_hedgeable(query) && find_hedge_reason(now, call, *query.scan, Duration::zero());
      })) {
    return;
  }
  std::vector<ShardCandidates> alternatives;
  for (const ShardId shard : call.shards) {
    const ShardRoute& route = routes.get_route(shard);
    if (const ReplicaMask candidates = route.get_candidates(route.get_replica_bit(call.node))) {
      alternatives.push_back({shard, candidates});
    }
  }
  if (alternatives.empty()) {
    return;
  }
  const Duration alternative_latency =
      std::ranges::max(chooser_.assign_shards(now, routes, std::move(alternatives), query_count), {},
                       &NodeAssignment::expected_latency)
          .expected_latency;
  for (Query& query : call.queries) {
    if (!is_hedgeable(query)) {
      continue;
    }
    if (Scan& scan = *query.scan; should_hedge(now, call, scan, alternative_latency)) {
      query.is_hedged = true;
      scan.round.track_request(call.node, call.shards);
      queue_retry(scan.id, call.shards);
    }
  }
}

bool ScanScheduler::should_hedge(TimePoint now, const Call& call, const Scan& scan,
                                 Duration alternative_latency) {
  const std::optional<HedgeReason> reason = find_hedge_reason(now, call, scan, alternative_latency);
  const double cost = scan.compute_share(call.shards.size());
  // The budget does not apply where the alternative is a partial answer.
  return reason == HedgeReason::kDeadline ||
         (reason == HedgeReason::kSilence && budget_.try_spend_on_failover(cost)) ||
         (reason == HedgeReason::kStraggler && budget_.try_spend_on_hedge(cost));
}

std::optional<ScanScheduler::HedgeReason> ScanScheduler::find_hedge_reason(
    TimePoint now, const Call& call, const Scan& scan, Duration alternative_latency) const {
  const LatencyObjective& objective = options_.objective;
  const Duration age = now - call.request.send_time;
  if (age >= std::max(objective.latency, scan.plan.deadline - now)) {
    return HedgeReason::kDeadline;
  }
  // Another aggregator would use the same nodes, so it helps only if this one is not merely waiting for them.
  const bool is_aggregator = scan.plan.job->get_scan_routes().is_aggregation_tier;
  if ((is_aggregator ? call.load->has_missed_probe(now) : call.load->is_silent(now)) &&
      age >= alternative_latency) {
    return HedgeReason::kSilence;
  }
  // An aggregator hedges its own stragglers.
  if (!is_aggregator && scan.median_latency &&
      age >= kStragglerRatio * std::max(*scan.median_latency, alternative_latency) &&
      age >= budget_.get_hedge_delay()) {
    return HedgeReason::kStraggler;
  }
  return std::nullopt;
}

void ScanScheduler::queue_retry(SearchId id, std::span<const ShardId> shards) {
  if (!shards.empty()) {
    std::vector<ShardId>& queued_shards = queued_retries_[id];
    queued_shards.insert(queued_shards.end(), shards.begin(), shards.end());
  }
}

Result<std::vector<ShardCandidates>> ScanScheduler::select_retried_shards(TimePoint now, Scan& scan,
                                                                          std::vector<ShardId> shards) {
  std::ranges::sort(shards);
  shards.erase(std::ranges::unique(shards).begin(), shards.end());
  const RouteTable& routes = scan.plan.job->get_scan_routes();
  std::vector<ShardCandidates> retried_shards;
  for (const ShardId shard : shards) {
    const ShardRoute& route = routes.get_route(shard);
    const ReplicaMask candidates = scan.round.get_candidates(shard);
    const bool is_overloaded = scan.round.get_reason(shard) == proto::EXCLUSION_OVERLOADED;
    // Other refusals and failures cost no scan, and each replica gives at most one per backoff.
    const bool needs_budget = is_overloaded && (candidates & route.verified_replicas) != 0;
    if (route.expected_exclusion == proto::EXCLUSION_UNREACHABLE &&
        chooser_.is_majority_down(now, routes, shard)) {
      scan.round.close_shard(shard);
    } else if (candidates != 0 && (!needs_budget || budget_.try_spend_on_failover(scan.compute_share(1)))) {
      retried_shards.push_back({shard, candidates});
    } else if (!is_overloaded && !(route.expected_exclusion && may_exclude(now, scan, shard)) &&
               scan.round.reset_transient_refusals(shard)) {
      scan.backoff_shards.push_back(shard);
      scan.backoff_end_time =
          now + std::clamp((now - *scan.batch_time) / 4, options_.objective.get_check_interval(),
                           options_.objective.get_stall_timeout());
    } else if (scan.round.is_unrequested(shard)) {
      if (is_overloaded) {
        return tl::unexpected(make_overload_error(shard));
      }
      scan.round.close_shard(shard);
    }
  }
  return retried_shards;
}

void ScanScheduler::send_retries(TimePoint now) {
  struct Retry {
    NodeAssignment assignment;
    std::vector<ScanPlan> plans;
    std::vector<Scan*> scans;
  };
  std::vector<Retry> retries;
  std::map<std::tuple<const RouteTable*, SpaceId, uint32_t, std::vector<ShardId>>, size_t> retry_indexes;
  for (auto& [id, shards] : std::exchange(queued_retries_, {})) {
    Scan& scan = scans_.at(id);
    Result<std::vector<ShardCandidates>> retried_shards = select_retried_shards(now, scan, std::move(shards));
    if (!retried_shards) {
      fail_scan(id, retried_shards.error());
    } else if (scan.round.get_open_count() == 0) {
      finish_scan(now, scan);
    } else if (!retried_shards->empty()) {
      const SearchJob& job = *scan.plan.job;
      const std::optional<uint32_t> kth_distance =
          find_kth_distance(*job.request, scan.round.get_hit_lists());
      report_likely_winners(scan);
      for (NodeAssignment& assignment :
           chooser_.assign_shards(now, job.get_scan_routes(), std::move(*retried_shards), 1)) {
        scan.round.record_request(assignment.node, assignment.shards);
        const auto [entry, is_new] = retry_indexes.try_emplace(
            {&job.get_scan_routes(), job.space, assignment.node, assignment.shards}, retries.size());
        Retry& retry = is_new ? retries.emplace_back(Retry{std::move(assignment)}) : retries[entry->second];
        retry.plans.push_back(
            plan_late_scan(scan.plan, scan.compute_share(retry.assignment.shards.size()), kth_distance));
        retry.scans.push_back(&scan);
      }
    }
  }
  for (auto& [assignment, plans, scans] : retries) {
    const NodeRoute& peer = plans.front().job->get_scan_routes().nodes[assignment.node];
    start_call(now,
               {peer, assignment.node, std::move(assignment.shards),
                std::make_shared<std::vector<ScanPlan>>(std::move(plans))},
               scans, CallPurpose::kRetry);
  }
}

}  // namespace driftless
