// The part of ScanScheduler that sends the first requests of searches.
#include <algorithm>

#include "search/scan_plan.h"
#include "search/scan_scheduler.h"

namespace driftless {
namespace {

// The interval between batches grows with their fixed cost, to keep that a small share of the processor time.
// A batch costs a confirmation, a request costs packets, and a shard costs its node a read fence and a pass.
constexpr std::chrono::microseconds kIntervalPerBatch{500};
constexpr std::chrono::microseconds kIntervalPerRequest{250};
constexpr std::chrono::microseconds kIntervalPerShard{15};
// A slow scan hardly notices a longer wait, and fuller batches leave it more processor time.
constexpr int kMaxBatchesPerLatency = 5;

constexpr size_t kMaxBatchQueryCount = 256;
constexpr size_t kMaxBatchRequestBytes = size_t{1} << 20;

bool can_share_batch(const SearchJob& left, const SearchJob& right) {
  const bool has_same_shards =
      left.slice && right.slice ? *left.slice->shards == *right.slice->shards : !left.slice && !right.slice;
  return has_same_shards && left.space == right.space &&
         &left.get_scan_routes() == &right.get_scan_routes() && left.avoided_replicas.empty() &&
         right.avoided_replicas.empty();
}

ReplicaMask get_avoided_replicas(const SearchJob& job, ShardId shard) {
  ReplicaMask replicas = 0;
  for (const ReplicaName& replica : job.avoided_replicas) {
    const ShardRoute& route = job.routes->get_route(shard);
    for (const uint32_t node : route.replica_nodes) {
      const bool is_avoided = replica.shard == shard && replica.node_name == job.routes->nodes[node].name;
      replicas |= is_avoided ? route.get_replica_bit(node) : 0;
    }
  }
  return replicas;
}

}  // namespace

void ScanScheduler::send_batches(TimePoint now) {
  struct Batch {
    const SearchJob* first_job = nullptr;
    std::vector<Scan*> scans;
    size_t request_bytes = 0;
  };
  std::vector<Batch> batches;
  for (const SearchId id : std::exchange(waiting_searches_, {})) {
    Scan& scan = scans_.at(id);
    const SearchJob& job = *scan.plan.job;
    const auto open_batch = std::ranges::find_if(batches, [&](const Batch& batch) {
      return batch.scans.size() < kMaxBatchQueryCount && batch.request_bytes < kMaxBatchRequestBytes &&
             can_share_batch(*batch.first_job, job);
    });
    Batch& batch = open_batch == batches.end() ? batches.emplace_back(Batch{&job}) : *open_batch;
    batch.scans.push_back(&scan);
    batch.request_bytes += job.request->query.size() + job.request->filter.size();
  }
  next_batch_time_ = now;
  for (const Batch& batch : batches) {
    next_batch_time_ = std::max(next_batch_time_, now + send_batch(now, batch.scans));
  }
}

Duration ScanScheduler::send_batch(TimePoint now, std::span<Scan* const> scans) {
  std::vector<SearchId> searches;
  for (Scan* scan : scans) {
    scan->batch_time = now;
    searches.push_back(scan->id);
  }
  std::vector<ShardCandidates> healthy_shards = select_healthy_shards(now, scans);
  // The other shards are likely to be excluded, and the healthy ones then hold all of the top k.
  const auto healthy_count = static_cast<double>(std::max<size_t>(healthy_shards.size(), 1));
  const auto create_plans = [=](size_t shard_count) {
    auto plans = std::make_shared<std::vector<ScanPlan>>();
    plans->reserve(scans.size());
    for (const Scan* scan : scans) {
      plans->push_back(plan_peer_scan(scan->plan, static_cast<double>(shard_count) / healthy_count));
    }
    return plans;
  };
  const SearchJob& job = *scans.front()->plan.job;
  const RouteTable& routes = job.get_scan_routes();
  std::vector<NodeAssignment> assignments =
      chooser_.assign_shards(now, routes, std::move(healthy_shards), scans.size());
  const Duration interval = compute_batch_interval(job, assignments);
  // Consecutive calls with equal shard counts share their plans, which are then encoded once.
  std::ranges::stable_sort(assignments, std::greater(),
                           [](const NodeAssignment& assignment) { return assignment.shards.size(); });
  size_t shard_count = assignments.empty() ? 1 : assignments.front().shards.size();
  std::shared_ptr<const std::vector<ScanPlan>> plans = create_plans(shard_count);
  for (NodeAssignment& assignment : assignments) {
    if (shard_count != assignment.shards.size()) {
      shard_count = assignment.shards.size();
      plans = create_plans(shard_count);
    }
    start_call(now, {routes.nodes[assignment.node], assignment.node, std::move(assignment.shards), plans},
               scans, CallPurpose::kFirst);
  }
  if (!job.slice) {
    outbox_.actions.emplace_back(ConfirmCodes{std::move(searches), plans, compute_call_timeout(now, *plans)});
  }
  return interval;
}

Duration ScanScheduler::compute_batch_interval(const SearchJob& job,
                                               std::span<const NodeAssignment> assignments) {
  const RouteTable& routes = job.get_scan_routes();
  Duration cost = kIntervalPerBatch + kIntervalPerRequest * std::ssize(assignments);
  std::optional<Duration> min_latency;
  for (const NodeAssignment& assignment : routes.is_aggregation_tier ? assignments.first(0) : assignments) {
    cost += kIntervalPerShard * std::ssize(assignment.shards);
    const Duration latency = chooser_.get_load(routes.nodes[assignment.node]).get_mean_latency();
    min_latency = std::min(min_latency.value_or(latency), latency);
  }
  const Duration latency = min_latency.value_or(Duration::zero());
  return options_.tick.value_or(
      std::min(std::max(cost, latency / kMaxBatchesPerLatency), options_.objective.get_max_batch_interval()));
}

std::vector<ShardCandidates> ScanScheduler::select_healthy_shards(TimePoint now,
                                                                  std::span<Scan* const> scans) {
  const Scan& first_scan = *scans.front();
  const SearchJob& job = *first_scan.plan.job;
  const RouteTable& routes = job.get_scan_routes();
  std::vector<ShardCandidates> healthy_shards;
  healthy_shards.reserve(first_scan.round.get_shard_count());
  for (uint32_t index = 0; index < first_scan.round.get_shard_count(); ++index) {
    const ShardId shard = job.slice ? (*job.slice->shards)[index] : ShardId{index};
    const ShardRoute& route = routes.get_route(shard);
    const ReplicaMask avoided_replicas = get_avoided_replicas(job, shard);
    if (!route.expected_exclusion && avoided_replicas == 0 && !route.replica_nodes.empty()) {
      healthy_shards.push_back({shard, route.get_candidates(0)});
      continue;
    }
    // Such a shard gets separate requests, so that its refusals wait for no scan. A replica that has just
    // confirmed the controller's view, by a refusal or by being down, is not asked again.
    ReplicaMask skipped_replicas = avoided_replicas;
    if (route.expected_exclusion) {
      skipped_replicas |= chooser_.find_replicas(now, routes, shard, &PeerLoad::is_down);
      if (route.expected_exclusion != proto::EXCLUSION_UNREACHABLE) {
        skipped_replicas |= chooser_.get_refusing_replicas(now, routes, shard);
      }
    }
    const proto::ExclusionReason reason =
        avoided_replicas != 0 ? proto::EXCLUSION_DRIFTED
                              : route.expected_exclusion.value_or(proto::EXCLUSION_UNREACHABLE);
    for (Scan* scan : scans) {
      scan->round.defer_shard(shard, skipped_replicas, reason);
      queue_retry(scan->id, {&shard, 1});
      if (route.expected_exclusion) {
        scan->suspect_shards.push_back(shard);
      }
    }
  }
  return healthy_shards;
}

// A call outlasts the deadlines of its searches, so a client's short timeout is no failure of the peer.
Duration ScanScheduler::compute_call_timeout(TimePoint now, std::span<const ScanPlan> plans) const {
  Duration timeout = options_.objective.get_recovery_interval();
  for (const ScanPlan& plan : plans) {
    timeout = std::max(timeout, plan.job->deadline - now);
  }
  return timeout;
}

void ScanScheduler::start_call(TimePoint now, Call call, std::span<Scan* const> scans, CallPurpose purpose) {
  const CallId call_id = outbox_.allocate_call_id();
  call.queries.reserve(scans.size());
  for (Scan* scan : scans) {
    scan->query_locations.emplace_back(call_id, call.queries.size());
    ++scan->open_query_count;
    call.queries.push_back({scan});
  }
  call.load = &chooser_.get_load(call.peer);
  call.request = call.load->record_request(now, call.shards.size() * scans.size());
  outbox_.actions.emplace_back(SendScan{call_id, call.peer.address, purpose, call.shards, call.plans,
                                        compute_call_timeout(now, *call.plans)});
  calls_.emplace(call_id, std::move(call));
}

}  // namespace driftless
