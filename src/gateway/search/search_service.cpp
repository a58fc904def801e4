#include "gateway/search/search_service.h"

#include <algorithm>
#include <functional>

#include "gateway/api/search_cursor.h"
#include "gateway/api/search_json.h"
#include "gateway/sample/search_sample.h"
#include "gateway/search/answer_reranking.h"
#include "gateway/search/search_metrics.h"
#include "gateway/search/winner_verification.h"
#include "http/message.h"

namespace driftless {
namespace {

// A larger answer would delay the small ones of its event loop, and saturate the loop beside an idle core.
// See journal/gateway-time.md.
constexpr size_t kMaxInlineVerificationBytes = size_t{32} << 10;
// Below this, the two handoffs to a verifier and back delay searches more.
constexpr double kMaxInlineVerificationUtilization = 0.5;

bool is_retryable(const Error& error) {
  return error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kOverloaded &&
         error.code != ErrorCode::kConflict;
}

// Ascending.
std::vector<ShardExclusion> list_excluded_successors(const SearchCursor& cursor, const ShardMap& shard_map) {
  std::vector<ShardExclusion> excluded;
  for (const ShardExclusion& exclusion : cursor.excluded) {
    for (const ShardId shard : shard_map.list_successors(exclusion.shard)) {
      excluded.push_back({shard, exclusion.reason});
    }
  }
  std::ranges::sort(excluded, {}, &ShardExclusion::shard);
  return excluded;
}

// The hits that a partial page has left out may precede its cursor. So the following pages continue the
// ranking of the same shards, and are partial too.
Status exclude_cursor_shards(const SearchCursor& cursor, SearchJob& job) {
  if (cursor.excluded.empty()) {
    return {};
  }
  if (!job.request->allow_partial) {
    return make_error(ErrorCode::kConflict,
                      "allow_partial is false, and cursor is from a partial page: start again without it");
  }
  std::vector<ShardId> shards = *job.routes->all_shards;
  const std::vector<ShardExclusion> excluded = list_excluded_successors(cursor, job.routes->shard_map);
  const size_t excluded_count = std::erase_if(shards, [&](ShardId shard) {
    return std::ranges::binary_search(excluded, shard, {}, &ShardExclusion::shard);
  });
  if (shards.empty() || excluded_count != excluded.size()) {
    return make_error(ErrorCode::kConflict,
                      "cursor is not from a cluster of {} shards: start again without it",
                      job.routes->all_shards->size());
  }
  auto routes = std::make_shared<RouteTable>(*job.routes);
  routes->all_shards = std::make_shared<const std::vector<ShardId>>(std::move(shards));
  job.routes = std::move(routes);
  return {};
}

// During a move, the new replica may refuse a search just before it is verified, and the old one just after
// it is removed. `routes` are those that the search has used.
bool excludes_moving_shard(const SearchAnswer& answer, const RouteTable& routes, const Topology& topology) {
  return std::ranges::any_of(answer.excluded, [&](const ShardExclusion& exclusion) {
    const std::vector<uint32_t>& nodes = routes.get_route(exclusion.shard).replica_nodes;
    const auto is_same_node = [&](uint32_t used_index, uint32_t current_index) {
      return routes.nodes[used_index].name == topology.nodes[current_index].name;
    };
    return topology.shard_map.is_split(exclusion.shard) ||
           nodes.size() > topology.view->settings.replica_count() ||
           !std::ranges::equal(nodes, topology.get_route(exclusion.shard).replica_nodes, is_same_node);
  });
}

// A retired shard refuses scans. A gateway that learns of its switch late sees only that.
bool may_be_split(const SearchAnswer& answer, const Topology& topology, bool may_wait) {
  return std::ranges::any_of(answer.excluded, [&](const ShardExclusion& exclusion) {
    return topology.shard_map.is_split(exclusion.shard) ||
           (may_wait && to_underlying(exclusion.shard) < topology.shard_map.get_split_counts().started &&
            !topology.get_route(exclusion.shard).expected_exclusion);
  });
}

// Until the routes tell of a drift, each search asks the shard's replicas, and waits for their refusals.
bool has_unreported_drift(const SearchAnswer& answer, const Topology& topology) {
  return std::ranges::any_of(answer.excluded, [&](const ShardExclusion& exclusion) {
    const ShardRoute& route = topology.get_route(exclusion.shard);
    return (exclusion.reason == proto::EXCLUSION_DRIFTED || exclusion.reason == proto::EXCLUSION_REPAIRING) &&
           !route.expected_exclusion && !route.is_returning;
  });
}

// An overloaded node is as silent as a failed one, and confirms no fence of its peers. Its report may be
// newer than the search, so topology is the current one.
Status check_unreachable_shards(const SearchAnswer& answer, const Topology& topology) {
  for (const ShardExclusion& exclusion : answer.excluded) {
    if (exclusion.reason == proto::EXCLUSION_UNREACHABLE &&
        topology.overloaded_shards.contains(exclusion.shard)) {
      return make_error(ErrorCode::kOverloaded, "a node of shard {} is too overloaded to answer",
                        to_underlying(exclusion.shard));
    }
  }
  return {};
}

Result<SearchAnswer> complete_answer(const SearchRequest& request, SearchAnswer answer) {
  if (request.min_score) {  // See find_max_distance().
    for (std::vector<SearchHit>* hits : {&answer.hits, &answer.member_hits}) {
      std::erase_if(*hits, [&](const SearchHit& hit) { return hit.score < *request.min_score; });
    }
  }
  if (!answer.excluded.empty() && !request.allow_partial) {
    const ShardExclusion& first = answer.excluded.front();
    return make_error(ErrorCode::kUnavailable,
                      "allow_partial is false, and {} of {} shards are excluded: shard {} is {}",
                      answer.excluded.size(), answer.shard_count, to_underlying(first.shard),
                      get_exclusion_name(first.reason));
  }
  if (answer.hits.size() == request.k && !request.reranked_hit_count) {
    answer.next_cursor = format_cursor(request, answer.space, answer.hits.back(), answer.excluded);
  }
  return answer;
}

// Returns the greatest distance whose score reaches min_score, or zero if there is none.
uint32_t find_max_distance(const SpaceScorer& scorer, double min_score) {
  uint32_t distance = 0;
  for (uint32_t step = 1U << 31; step != 0; step /= 2) {
    distance += scorer.compute_score(distance + step) >= min_score ? step : 0;
  }
  return distance;
}

// See AdmissionControl::acquire. A refusal costs a third of a small search, so a tool that sends batch
// searches as fast as it gets replies is held for about the Retry-After.
Duration get_refusal_delay(const SearchRequest& request, const LatencyObjective& objective) {
  return request.is_batch ? std::min<Duration>(std::chrono::seconds(1), request.timeout * 7 / 8)
                          : std::min<Duration>(objective.latency, request.timeout);
}

// The latency of an answer that waited for an unreachable shard says nothing about the load.
bool reflects_load(const Result<SearchAnswer>& answer) {
  return answer &&
         std::ranges::count(answer->excluded, proto::EXCLUSION_UNREACHABLE, &ShardExclusion::reason) == 0;
}

SearchOutcome classify_outcome(const Result<SearchAnswer>& answer) {
  if (answer) {
    return answer->excluded.empty() ? SearchOutcome::kFull : SearchOutcome::kPartial;
  }
  if (answer.error().code == ErrorCode::kOverloaded) {
    return SearchOutcome::kRefused;
  }
  return get_http_status(answer.error().code) < 500 ? SearchOutcome::kInvalid : SearchOutcome::kFailed;
}

}  // namespace

SearchService::SearchService(const GatewayContext& context, const RpcCredentials& credentials,
                             const SearchOptions& options, std::span<const std::unique_ptr<EventLoop>> loops,
                             SearchSample& sample)
    : context_(context),
      sample_(sample),
      objective_(options.objective),
      driver_(context.search_loop, credentials, options),
      batch_driver_(context.search_loop, credentials, derive_batch_options(options)),
      admission_(loops, options),
      verifiers_("search-verifier", loops.size()),
      batch_verifiers_("batch-verifier", loops.size(), set_background_priority) {}

Task<Result<SearchAnswer>> SearchService::search(SearchRequest request) {
  const TimePoint start_time = Clock::now();
  const Result<size_t> gateway_count = context_.topology_source.get_topology().map(
      [](const TopologyPointer& topology) { return topology->gateway_count; });
  if (!gateway_count) {
    count_search(SearchOutcome::kFailed);
    co_return tl::unexpected(gateway_count.error());
  }
  const Status admission = co_await admission_.acquire(request, *gateway_count);
  const TimePoint admission_time = Clock::now();
  if (!admission) {
    count_search(SearchOutcome::kRefused);
    co_await sleep_for(start_time + get_refusal_delay(request, objective_) - admission_time);
    co_return tl::unexpected(admission.error());
  }
  const auto shared_request = std::make_shared<const SearchRequest>(std::move(request));
  Result<SearchAnswer> answer =
      co_await search_with_retries(shared_request, start_time + shared_request->timeout);
  if (answer) {
    answer = complete_answer(*shared_request, std::move(*answer));
  }
  count_search(shared_request->cancellation.stop_requested() ? SearchOutcome::kAbandoned
                                                             : classify_outcome(answer));
  const TimePoint end_time = Clock::now();
  if (!shared_request->is_batch) {
    observe_stage(SearchStage::kTotal, end_time - start_time);
  }
  admission_.release(*shared_request,
                     reflects_load(answer) ? std::optional(end_time - admission_time) : std::nullopt,
                     answer ? answer->times.node : Duration::zero());
  co_return answer;
}

Task<Result<SearchAnswer>> SearchService::search_with_retries(std::shared_ptr<const SearchRequest> request,
                                                              TimePoint deadline) {
  SearchJob job{.request = request, .deadline = deadline};
  const TimePoint split_deadline = deadline - request->timeout / 2;
  for (Duration backoff = objective_.get_check_interval();;
       backoff = std::min(backoff * 3 / 2, objective_.latency)) {
    Result<SearchAnswer> answer = co_await attempt_search(job);
    if (answer && !answer->excluded.empty() &&
        excludes_moving_shard(*answer, *job.routes, *context_.topology_source.get_topology().value())) {
      request->memory->resize(0);
      answer = co_await attempt_search(job);
    }
    if (answer && !answer->excluded.empty() &&
        may_be_split(*answer, *context_.topology_source.get_topology().value(),
                     Clock::now() < split_deadline)) {
      context_.topology_source.request_refresh();
      answer = make_error(ErrorCode::kUnavailable, "a shard is being split");
    }
    if (answer && request->cursor) {
      std::ranges::copy(list_excluded_successors(*request->cursor, job.routes->shard_map),
                        std::back_inserter(answer->excluded));
      std::ranges::sort(answer->excluded, {}, &ShardExclusion::shard);
    }
    if (answer || !is_retryable(answer.error())) {
      co_return answer;
    }
    if (request->cancellation.stop_requested()) {
      co_return make_error(ErrorCode::kTimeout, "the client has disconnected");
    }
    if (Clock::now() + 2 * backoff >= deadline) {
      const Error& cause = answer.error();
      co_return make_error(cause.code == ErrorCode::kTimeout ? cause.code : ErrorCode::kUnavailable,
                           "no verified answer within timeout_ms={}: {}", request->timeout.count(),
                           cause.message);
    }
    request->memory->resize(0);
    co_await sleep_for(backoff);
  }
}

Task<Result<SearchAnswer>> SearchService::attempt_search(SearchJob& job) {
  if (const Status status = embed_query(job); !status) {
    co_return tl::unexpected(status.error());
  }
  sample_.guess_distances(job);
  Result<UnverifiedAnswer> result = co_await await_callback<Result<UnverifiedAnswer>>([&](auto on_finished) {
    context_.search_loop.dispatch([this, job, on_finished = std::move(on_finished)]() mutable {
      SearchDriver& driver = job.request->is_batch ? batch_driver_ : driver_;
      driver.submit(std::move(job), std::move(on_finished));
    });
  });
  if (!result) {
    co_return tl::unexpected(result.error());
  }
  if (!job.request->is_batch) {
    observe_search_times(result->answer.times);
  }
  SearchAnswer& answer = result->answer;
  Status status;
  if (!answer.excluded.empty()) {
    const TopologyPointer topology = context_.topology_source.get_topology().value();
    // After an upgrade, shards retire the space that this attempt ran in.
    if (topology->search_space != job.space) {
      co_return make_error(ErrorCode::kSpaceMismatch, "the active space changed during the search");
    }
    if (topology->is_controller_connected && has_unreported_drift(answer, *topology)) {
      context_.topology_source.request_refresh();
    }
    status = check_unreachable_shards(answer, *topology);
  }
  if (status && !result->is_confirmed) {
    status = co_await confirm_vector(job);
  }
  if (status) {
    job.routes = result->routes;
    status = co_await verify_answer(job, answer);
  }
  co_return status.map([&] { return std::move(answer); });
}

Task<Status> SearchService::verify_answer(SearchJob& job, SearchAnswer& answer) {
  const auto verify_hits = [&] {
    return verify_winners(context_, job, answer.hits).and_then([&] {
      const auto members = std::ranges::partition_point(answer.hits, std::not_fn(&SearchHit::is_member));
      answer.member_hits.assign(std::move_iterator(members), std::move_iterator(answer.hits.end()));
      answer.hits.erase(members, answer.hits.end());
      return job.request->reranked_hit_count ? rerank_answer(context_.drift, *job.request, answer) : Status();
    });
  };
  // The largest answers go to workers of a lower priority, so that no ordinary search waits behind them.
  const size_t byte_count = count_hit_bytes(answer.hits);
  const bool is_batch = job.request->is_batch;
  if (!is_batch && (byte_count <= kMaxInlineVerificationBytes || byte_count > kMaxInlineEmbeddingBytes ||
                    admission_.get_utilization() < kMaxInlineVerificationUtilization)) {
    co_return co_await run_sized_work(context_, byte_count, verify_hits);
  }
  co_return co_await await_callback<Status>([&](auto on_verified) {
    (is_batch ? batch_verifiers_ : verifiers_)
        .submit(
            [&verify_hits, on_verified = std::move(on_verified)]() mutable { on_verified(verify_hits()); });
  });
}

Task<Status> SearchService::confirm_vector(const SearchJob& job) {
  const TimePoint start_time = Clock::now();
  const TopologyPointer topology = context_.topology_source.get_topology().value();
  const Status status = co_await await_callback<Status>([&](auto on_result) {
    context_.drift.confirm_queries(
        context_.search_loop, context_.search_client, job.space, {job.request->query}, {&job.vector, 1},
        {job.deadline - start_time, objective_.get_step_timeout(), topology->controller_addresses},
        std::move(on_result));
  });
  observe_stage(SearchStage::kConfirm, Clock::now() - start_time);
  co_return status.map_error([](const Error& error) {
    return Error{ErrorCode::kUnavailable, error.message};
  });
}

Status SearchService::embed_query(SearchJob& job) const {
  const TimePoint start_time = Clock::now();
  const TopologyPointer topology = context_.topology_source.get_topology().value();
  job.routes = topology;
  job.space = topology->search_space;
  if (const auto& cursor = job.request->cursor; cursor && cursor->space != job.space) {
    return make_error(ErrorCode::kConflict,
                      "cursor is from space {}, but the active space is {}: start again without it",
                      format_space_id(cursor->space), format_space_id(job.space));
  }
  if (const auto& cursor = job.request->cursor) {
    DRIFTLESS_RETURN_IF_ERROR(exclude_cursor_shards(*cursor, job));
  }
  const std::string_view query = job.request->query;
  const Result<std::vector<EncodedVector>> vectors =
      context_.drift.embed_verified(job.space, {&query, 1}, TextRole::kQuery, Detector::kQueryWitness);
  DRIFTLESS_RETURN_IF_ERROR(vectors);
  job.vector = vectors->front();
  if (const std::optional<double> min_score = job.request->min_score) {
    // Without the model, the verification fails.
    const ModelBundlePointer model = context_.drift.find_model(job.space);
    job.max_distance = model ? find_max_distance(*model->get_scorer(), *min_score) : UINT32_MAX;
  }
  observe_stage(SearchStage::kEmbed, Clock::now() - start_time);
  return {};
}

}  // namespace driftless
