#include "search/fan_out.h"

#include <algorithm>

namespace driftless {
namespace {

// Returns the job's shards, with single sets instead of each group in which it avoids a replica.
ShardSetList find_job_sets(const SearchJob& job) {
  const RouteTable& routes = *job.routes;
  ShardSetList sets = routes.find_sets(*routes.all_shards);
  for (const ReplicaName& replica : job.avoided_replicas) {
    const ShardSetId group = routes.get_group(replica.shard);
    if (const auto* const entry = std::ranges::find(sets, group); entry != sets.end()) {
      sets.erase(entry);
      for (const ShardId shard : routes.get_shards(group)) {
        sets.push_back(routes.get_single_set(shard));
      }
    }
  }
  return sets;
}

ReplicaMask get_avoided_replicas(const SearchJob& job, ShardSetId set) {
  ReplicaMask replicas = 0;
  for (const ReplicaName& replica : job.avoided_replicas) {
    const ShardRoute& route = job.routes->get_route(set);
    for (const uint32_t node : route.replica_nodes) {
      const bool is_avoided = job.routes->get_single_set(replica.shard) == set &&
                              replica.node_name == job.routes->nodes[node].name;
      replicas |= is_avoided ? route.get_replica_bit(node) : 0;
    }
  }
  return replicas;
}

// A replica that has just confirmed the controller's view, by a refusal or by being down, is not asked again.
ReplicaMask find_skipped_replicas(TimePoint now, ReplicaChooser& chooser, const RouteTable& routes,
                                  ShardSetId set) {
  const ShardRoute& route = routes.get_route(set);
  return (route.expected_exclusion ? chooser.find_down_replicas(now, routes, set) : 0) |
         (route.is_reported_unverified() ? chooser.get_refusing_replicas(now, routes, set) : 0);
}

std::shared_ptr<const std::vector<ScanPlan>> create_plans(const CallTable& calls,
                                                          const BatchTargets::Target& target,
                                                          std::span<Round* const> rounds) {
  auto plans = std::make_shared<std::vector<ScanPlan>>(rounds.size());
  std::ranges::transform(rounds, plans->begin(), &Round::plan);
  calls.limit_plans(*plans, rounds.front()->get_routes(), target.shards->size());
  return plans;
}

}  // namespace

BatchTargets select_nodes(TimePoint now, ReplicaChooser& chooser, const SearchJob& job, size_t query_count) {
  const RouteTable& routes = *job.routes;
  BatchTargets result{.all_sets = std::make_shared<const ShardSetList>(find_job_sets(job))};
  std::vector<ShardCandidates> candidates;
  candidates.reserve(result.all_sets->size());
  for (const ShardSetId set : *result.all_sets) {
    const ShardRoute& route = routes.get_route(set);
    const ReplicaMask avoided_replicas = get_avoided_replicas(job, set);
    const ReplicaMask skipped_replicas = avoided_replicas | find_skipped_replicas(now, chooser, routes, set);
    if (route.is_returning) {
      result.deferred_sets.push_back(
          {set, avoided_replicas | route.get_unverified_replicas(), proto::EXCLUSION_REPAIRING});
      if (avoided_replicas == 0) {
        candidates.push_back({set, route.verified_replicas});
      }
    } else if (avoided_replicas == 0 && !route.is_reported_unverified() &&
               route.has_majority_without(skipped_replicas)) {
      candidates.push_back({set, route.get_candidates(0)});
    } else {
      result.deferred_sets.push_back({set, skipped_replicas,
                                      avoided_replicas != 0
                                          ? proto::EXCLUSION_DRIFTED
                                          : route.expected_exclusion.value_or(proto::EXCLUSION_UNREACHABLE),
                                      chooser.take_expiring_refusals(now, routes, set) & ~avoided_replicas});
    }
  }
  for (const auto& [node, sets] : chooser.assign_shards(now, routes, candidates, query_count)) {
    result.targets.push_back({node, sets, routes.list_shards(sets)});
  }
  // Consecutive calls with equal shard counts share their plans, which are then encoded once.
  std::ranges::stable_sort(result.targets, std::greater(),
                           [](const BatchTargets::Target& target) { return target.shards->size(); });
  return result;
}

void send_first_requests(TimePoint now, CallTable& calls, const BatchTargets& batch_targets,
                         std::span<Round* const> rounds) {
  const std::vector<BatchTargets::Target>& targets = batch_targets.targets;
  std::vector<std::vector<uint32_t>> witnessed_indexes(targets.size());
  for (uint32_t index = 0; index < rounds.size(); ++index) {
    Round& round = *rounds[index];
    round.query_locations.reserve(targets.size());
    for (const auto& [set, skipped_replicas, reason, probed_replicas] : batch_targets.deferred_sets) {
      round.coverage.defer_set(set, skipped_replicas & ~(index == 0 ? probed_replicas : 0), reason);
    }
    if (!round.is_confirmed && !targets.empty()) {
      witnessed_indexes[to_underlying(round.search) % targets.size()].push_back(index);
    }
  }
  std::shared_ptr<const std::vector<ScanPlan>> plans;
  for (size_t index = 0; index < targets.size(); ++index) {
    const BatchTargets::Target& target = targets[index];
    if (index == 0 || target.shards->size() != targets[index - 1].shards->size()) {
      plans = create_plans(calls, target, rounds);
    }
    calls.start_scan(
        now,
        {rounds.front()->get_routes().nodes[target.node],
         target.node,
         target.sets,
         {.shards = target.shards, .plans = plans, .witnessed_indexes = std::move(witnessed_indexes[index])}},
        rounds);
  }
}

}  // namespace driftless
