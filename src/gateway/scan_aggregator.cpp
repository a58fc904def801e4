#include "gateway/scan_aggregator.h"

#include <algorithm>
#include <ranges>

#include "gateway/stage_metrics.h"

namespace driftless {
namespace {

constexpr size_t kMaxRunningQueryCount = 16384;
// Each batch costs every group of nodes a pass over its memory, and some ten messages.
constexpr std::chrono::milliseconds kBaseTick{4};
// The requesting gateway fetches the texts that are too late or too large for the reply.
constexpr std::chrono::milliseconds kMaxFetchDuration{100};
constexpr size_t kFullReplyTextBytes = size_t{1} << 20;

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

// Moves the leading texts of each query's hits into response.
void encode_texts(std::span<MergedHits> results, proto::ScanResponse& response) {
  size_t text_bytes = 0;
  for (MergedHits& result : results) {
    auto hit = result.hits.begin();
    for (; hit != result.hits.end() && !hit->text.empty() && text_bytes < kFullReplyTextBytes; ++hit) {
      text_bytes += hit->text.size() + hit->metadata.size();
      response.add_texts(std::move(hit->text));
      response.add_metadata(std::move(hit->metadata));
    }
    response.add_text_counts(hit - result.hits.begin());
  }
}

proto::ScanResponse encode_response(SpaceId space, std::span<MergedHits> results,
                                    std::span<const ShardExclusion> excluded) {
  proto::ScanResponse response;
  response.set_space(to_underlying(space));
  for (const ShardExclusion& exclusion : excluded) {
    proto::ExcludedShard& shard = *response.add_excluded();
    shard.set_shard(to_underlying(exclusion.shard));
    shard.set_reason(exclusion.reason);
  }
  for (const MergedHits& result : results) {
    if (!result.is_complete) {
      response.add_tied_queries(response.hit_counts_size());
    }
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
  encode_texts(results, response);
  return response;
}

}  // namespace

ScanAggregator::ScanAggregator(const GatewayContext& context, const SearchOptions& options)
    : context_(context),
      replica_choice_(options.replica_choice),
      scan_hedge_policy_(options.hedge_budget_ratio),
      fetch_hedge_policy_(options.hedge_budget_ratio),
      queue_(context.cluster_loop, options.aggregation_tick, kBaseTick,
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
  std::vector<uint32_t> text_counts;
  std::ranges::transform(request.queries(), std::back_inserter(text_counts), &proto::ScanQuery::text_count);
  queue_.push({SpaceId{request.space()}, std::move(shards), std::move(*plans), std::move(text_counts),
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
  const FanOutContext context{context_.cluster_loop, context_.read_client, scan_hedge_policy_, topology,
                              jobs.front().deadline, replica_choice_};
  const size_t shard_count = task.shards.size();
  scan_shards(context, std::move(task),
              [this, topology, shard_count, jobs = std::move(jobs),
               start_time = Clock::now()](ScanOutcome outcome) mutable {
                observe_stage(SearchStage::kAggregate, start_time);
                queue_.record_batch(outcome.request_count, shard_count, Clock::now() - start_time);
                std::vector<Job> scanned_jobs;
                auto result = std::make_move_iterator(outcome.results.begin());
                for (Job& job : jobs) {
                  const auto query_count = std::ssize(job.plans);
                  job.results.assign(result, result + query_count);
                  result += query_count;
                  if (widen_job(job)) {
                    queue_.push(std::move(job));
                  } else {
                    scanned_jobs.push_back(std::move(job));
                  }
                }
                fetch_texts(std::move(scanned_jobs), std::move(outcome.excluded), topology);
              });
}

// One reply has one list of excluded shards, so all of a job's queries are repeated together.
bool ScanAggregator::widen_job(Job& job) {
  bool is_widened = false;
  for (size_t index = 0; index < job.plans.size(); ++index) {
    is_widened |= !job.results[index].is_complete && widen_scan(job.plans[index]);
  }
  return is_widened;
}

void ScanAggregator::fetch_texts(std::vector<Job> jobs, std::vector<ShardExclusion> excluded,
                                 const TopologyPointer& topology) {
  const TimePoint start_time = Clock::now();
  TimePoint deadline = start_time + kMaxFetchDuration;
  std::vector<SearchHit*> best_hits;
  for (Job& job : jobs) {
    deadline = std::min(deadline, start_time + (job.deadline - start_time) / 2);
    for (size_t index = 0; index < job.plans.size(); ++index) {
      for (SearchHit& hit : job.results[index].hits | std::views::take(job.text_counts[index])) {
        best_hits.push_back(&hit);
      }
    }
  }
  if (deadline <= start_time) {
    best_hits.clear();
  }
  // Moving jobs leaves their hits at the same addresses.
  fetch_hits(
      {context_.cluster_loop, context_.read_client, fetch_hedge_policy_, topology, deadline}, best_hits,
      nullptr,
      [this, start_time, jobs = std::move(jobs), excluded = std::move(excluded)](const Status&) mutable {
        observe_stage(SearchStage::kPrefetch, start_time);
        for (Job& job : jobs) {
          running_query_count_ -= job.plans.size();
          job.respond(encode_response(job.space, job.results, excluded));
        }
      });
}

}  // namespace driftless
