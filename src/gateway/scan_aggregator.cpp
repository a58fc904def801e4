#include "gateway/scan_aggregator.h"

#include <algorithm>

#include "gateway/stage_metrics.h"

namespace driftless {
namespace {

constexpr size_t kMaxRunningQueryCount = 16384;

Result<std::shared_ptr<const SearchRequest>> decode_query(const proto::ScanQuery& query,
                                                          const proto::ScanRequest& message) {
  if (query.k() == 0 || std::cmp_greater(query.filter_number(), message.filters_size())) {
    return make_error(ErrorCode::kInvalidArgument, "invalid scan query: k={}, filter_number={}", query.k(),
                      query.filter_number());
  }
  SearchRequest request{.k = query.k(), .collapse = query.collapse()};
  if (query.filter_number() != 0) {
    request.filter = message.filters(static_cast<int>(query.filter_number()) - 1);
  }
  if (query.has_after_distance()) {
    request.cursor = {SpaceId{message.space()}, query.after_distance(), query.after_id()};
  }
  return std::make_shared<const SearchRequest>(std::move(request));
}

Result<std::vector<ScanPlan>> plan_queries(const proto::ScanRequest& message, const Topology& topology) {
  if (message.shards().empty() || std::ranges::max(message.shards()) >= topology.shards.size()) {
    return make_error(ErrorCode::kInvalidArgument, "a scan needs shards from 0 to {}",
                      topology.shards.size() - 1);
  }
  const double node_share =
      topology.max_node_share * static_cast<double>(topology.shards.size()) / message.shards_size();
  std::vector<ScanPlan> plans;
  for (const proto::ScanQuery& query : message.queries()) {
    const auto request = decode_query(query, message);
    DRIFTLESS_RETURN_IF_ERROR(request);
    const Result<Code> code = parse_code(query.code());
    DRIFTLESS_RETURN_IF_ERROR(code);
    plans.push_back(plan_scan(*request, *code, node_share));
  }
  return plans;
}

proto::ScanResponse encode_response(SpaceId space, std::span<const MergedHits> results,
                                    std::span<const ShardExclusion> excluded) {
  proto::ScanResponse response;
  response.set_space(to_underlying(space));
  for (const ShardExclusion& exclusion : excluded) {
    proto::ExcludedShard& shard = *response.add_excluded();
    shard.set_shard(to_underlying(exclusion.shard));
    shard.set_reason(exclusion.reason);
  }
  for (const MergedHits& result : results) {
    response.add_hit_counts(result.hits.size());
    for (const SearchHit& hit : result.hits) {
      response.add_distances(hit.distance);
      response.add_versions(hit.version);
      response.add_id_lengths(hit.id.size());
      response.mutable_ids()->append(hit.id);
      if (hit.copy_count != 0) {
        response.add_text_hashes(hit.text_hash);
        response.add_copy_counts(hit.copy_count);
      }
    }
  }
  return response;
}

}  // namespace

ScanAggregator::ScanAggregator(const GatewayContext& context, const SearchOptions& options)
    : context_(context),
      replica_choice_(options.replica_choice),
      hedge_policy_(options.hedge_budget_ratio),
      queue_(context.cluster_loop, options.aggregation_tick,
             std::bind_front(&ScanAggregator::flush_jobs, this)) {}

void ScanAggregator::register_methods(RpcServer& server) {
  server.register_method<proto::ScanRequest, proto::ScanResponse>(
      [this](proto::ScanRequest request, Responder<proto::ScanResponse> respond) {
        context_.cluster_loop.post(
            [this, request = std::move(request), respond = std::move(respond)]() mutable {
              accept_request(request, std::move(respond));
            });
      });
}

void ScanAggregator::accept_request(const proto::ScanRequest& request,
                                    Responder<proto::ScanResponse> respond) {
  if (running_query_count_ >= kMaxRunningQueryCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} queries are being aggregated", running_query_count_));
    return;
  }
  Result<std::vector<ScanPlan>> plans = context_.topology_source.get_topology().and_then(
      [&](const TopologyPointer& topology) { return plan_queries(request, *topology); });
  if (!plans) {
    respond(tl::unexpected(plans.error()));
    return;
  }
  running_query_count_ += plans->size();
  std::vector<uint32_t> shards(request.shards().begin(), request.shards().end());
  std::ranges::sort(shards);
  shards.erase(std::ranges::unique(shards).begin(), shards.end());
  queue_.push({SpaceId{request.space()}, std::move(shards), std::move(*plans),
               Clock::now() + std::chrono::milliseconds(request.timeout_ms()), std::move(respond)});
}

void ScanAggregator::flush_jobs(std::vector<Job> jobs) {
  const TopologyPointer topology = context_.topology_source.get_topology().value();
  std::ranges::sort(jobs, {}, [](const Job& job) { return std::tie(job.space, job.shards, job.deadline); });
  std::vector<Job> batch;
  std::optional<BatchLimit> limit;
  for (Job& job : jobs) {
    if (!batch.empty() && (job.space != batch.front().space || job.shards != batch.front().shards ||
                           !limit->try_add(job.plans, job.deadline))) {
      scan_jobs(std::exchange(batch, {}), topology);
    }
    if (batch.empty()) {
      limit.emplace(job.plans, job.deadline);
    }
    batch.push_back(std::move(job));
  }
  scan_jobs(std::move(batch), topology);
}

void ScanAggregator::scan_jobs(std::vector<Job> jobs, const TopologyPointer& topology) {
  ScanTask task{.space = jobs.front().space, .shards = jobs.front().shards};
  for (const Job& job : jobs) {
    task.plans.insert(task.plans.end(), job.plans.begin(), job.plans.end());
  }
  const FanOutContext context{context_.cluster_loop, context_.read_client, hedge_policy_, topology,
                              jobs.front().deadline, replica_choice_};
  scan_shards(context, std::move(task),
              [this, jobs = std::move(jobs), start_time = Clock::now()](const ScanOutcome& outcome) mutable {
                observe_stage(SearchStage::kAggregate, start_time);
                queue_.record_batch(outcome.request_count, Clock::now() - start_time);
                std::span<const MergedHits> remaining = outcome.results;
                for (Job& job : jobs) {
                  const auto results = remaining.first(job.plans.size());
                  remaining = remaining.subspan(results.size());
                  complete_job(std::move(job), results, outcome.excluded);
                }
              });
}

// One reply has one list of excluded shards, so all of a job's queries are repeated together.
void ScanAggregator::complete_job(Job job, std::span<const MergedHits> results,
                                  std::span<const ShardExclusion> excluded) {
  if (std::ranges::all_of(results, &MergedHits::is_complete)) {
    respond_to_job(job, encode_response(job.space, results, excluded));
    return;
  }
  for (size_t index = 0; index < results.size(); ++index) {
    if (const Status status = results[index].is_complete ? Status() : widen_scan(job.plans[index]); !status) {
      respond_to_job(job, tl::unexpected(status.error()));
      return;
    }
  }
  queue_.push(std::move(job));
}

void ScanAggregator::respond_to_job(Job& job, Result<proto::ScanResponse> response) {
  running_query_count_ -= job.plans.size();
  job.respond(std::move(response));
}

}  // namespace driftless
