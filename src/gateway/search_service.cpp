#include "gateway/search_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "gateway/answer_reranking.h"
#include "gateway/api/search_cursor.h"
#include "gateway/api/search_json.h"
#include "gateway/stage_metrics.h"

namespace driftless {
namespace {

constexpr std::chrono::milliseconds kRetryBackoff{2};
constexpr std::chrono::seconds kVectorCheckTimeout{5};

// Returns the hits whose distance differs from the one that their text gives.
Result<std::vector<const SearchHit*>> find_mismatches(DriftService& drift, const SearchAnswer& answer,
                                                      const Code& query_code) {
  std::vector<std::string_view> texts;
  texts.reserve(answer.hits.size());
  for (const SearchHit& hit : answer.hits) {
    texts.emplace_back(hit.text);
  }
  const auto compare_distances = [&](const std::vector<Code>& codes) {
    std::vector<const SearchHit*> mismatches;
    for (size_t index = 0; index < codes.size(); ++index) {
      if (compute_distance(query_code, codes[index]) != answer.hits[index].distance) {
        mismatches.push_back(&answer.hits[index]);
      }
    }
    return mismatches;
  };
  auto mismatches = drift.embed_fast(answer.space, texts).map(compare_distances);
  if (mismatches && mismatches->empty()) {
    return mismatches;
  }
  // The witness path finds out whether this gateway's embedder is the one that has drifted.
  return drift.embed_verified(answer.space, texts, Detector::kQueryWitness).map(compare_distances);
}

size_t count_exclusions(const SearchAnswer& answer, proto::ExclusionReason reason) {
  return std::ranges::count(answer.excluded, reason, &ShardExclusion::reason);
}

Result<SearchAnswer> apply_partial_policy(SearchAnswer answer, bool allow_partial) {
  if (answer.excluded.empty()) {
    return answer;
  }
  if (count_exclusions(answer, proto::EXCLUSION_OVERLOADED) == answer.shard_count) {
    return make_error(ErrorCode::kOverloaded, "all {} shards are overloaded", answer.shard_count);
  }
  if (!allow_partial) {
    const ShardExclusion& first = answer.excluded.front();
    return make_error(ErrorCode::kUnavailable,
                      "allow_partial is false, and {} of {} shards are excluded: shard {} is {}",
                      answer.excluded.size(), answer.shard_count, to_underlying(first.shard),
                      get_exclusion_name(first.reason));
  }
  return answer;
}

SearchOutcome classify_outcome(const Result<SearchAnswer>& answer) {
  if (answer) {
    return answer->excluded.empty() ? SearchOutcome::kFull : SearchOutcome::kPartial;
  }
  return answer.error().code == ErrorCode::kOverloaded ? SearchOutcome::kRefused : SearchOutcome::kFailed;
}

}  // namespace

struct SearchService::Operation {
  EventLoop& loop;
  std::shared_ptr<const SearchRequest> request;
  Callback<void(Result<SearchAnswer>)> on_answer;
  TimePoint start_time = Clock::now();
  Code query_code{};
  bool is_direct = false;
  std::vector<ReplicaName> avoided_replicas;

  TimePoint get_deadline() const { return start_time + request->timeout; }
};

SearchService::SearchService(const GatewayContext& context, const SearchOptions& options)
    : context_(context), batcher_(context, options), admission_control_(options.target_latency) {}

void SearchService::search(EventLoop& loop, SearchRequest request,
                           Callback<void(Result<SearchAnswer>)> on_answer) {
  if (const Status admission = admission_control_.acquire(); !admission) {
    count_search(SearchOutcome::kRefused);
    on_answer(tl::unexpected(admission.error()));
    return;
  }
  start_attempt(std::make_unique<Operation>(
      Operation{loop, std::make_shared<const SearchRequest>(std::move(request)), std::move(on_answer)}));
}

void SearchService::start_attempt(OperationPointer operation) {
  const TimePoint start_time = Clock::now();
  const Result<TopologyPointer> topology = context_.topology_source.get_topology();
  if (!topology) {
    complete(std::move(operation), tl::unexpected(topology.error()));
    return;
  }
  const SpaceId space = (*topology)->search_space;
  if (const auto& cursor = operation->request->cursor; cursor && cursor->space != space) {
    const auto error = make_error(
        ErrorCode::kConflict, "cursor is from space {}, but the active space is {}: start again without it",
        format_space_id(cursor->space), format_space_id(space));
    complete(std::move(operation), error);
    return;
  }
  const std::string_view query = operation->request->query;
  const Result<std::vector<Code>> codes =
      context_.drift.embed_verified(space, {&query, 1}, Detector::kQueryWitness);
  if (!codes) {
    retry(std::move(operation), codes.error());
    return;
  }
  observe_stage(SearchStage::kEmbed, start_time);
  operation->query_code = codes->front();
  const TopologyPointer& tier = (*topology)->aggregation_tier;
  const bool is_aggregated = tier && !operation->is_direct;
  const double node_share = (is_aggregated ? tier : *topology)->max_node_share;
  EmbeddedSearch search{plan_scan(operation->request, operation->query_code, node_share), space,
                        operation->get_deadline(), operation->is_direct, operation->avoided_replicas};
  if (is_aggregated) {
    search.plan.text_count = compute_text_count(operation->request->k, node_share);
  }
  search.on_answer = [this, operation = std::move(operation)](Result<UnverifiedAnswer> result) mutable {
    EventLoop& loop = operation->loop;
    loop.dispatch([this, operation = std::move(operation), result = std::move(result)]() mutable {
      receive_answer(std::move(operation), std::move(result));
    });
  };
  context_.cluster_loop.dispatch(
      [this, search = std::move(search)]() mutable { batcher_.submit(std::move(search)); });
}

void SearchService::receive_answer(OperationPointer operation, Result<UnverifiedAnswer> result) {
  if (!result &&
      (result.error().code == ErrorCode::kInvalidArgument || result.error().code == ErrorCode::kOverloaded)) {
    complete(std::move(operation), tl::unexpected(result.error()));
    return;
  }
  if (!result) {
    retry(std::move(operation), result.error());
    return;
  }
  if (count_exclusions(result->answer, proto::EXCLUSION_OVERLOADED) != 0) {
    admission_control_.record_node_overload();
  }
  // After an upgrade, shards retire the space that this attempt ran in.
  if (!result->answer.excluded.empty() &&
      context_.topology_source.get_topology().value()->search_space != result->answer.space) {
    retry(std::move(operation), {ErrorCode::kSpaceMismatch, "the active space changed during the search"});
    return;
  }
  size_t text_bytes = 0;
  for (const SearchHit& hit : result->answer.hits) {
    text_bytes += hit.text.size();
  }
  if (text_bytes <= kMaxInlineEmbeddingBytes) {
    verify_winners(std::move(operation), std::move(*result));
    return;
  }
  context_.workers.submit([this, operation = std::move(operation), result = std::move(*result)]() mutable {
    verify_winners(std::move(operation), std::move(result));
  });
}

// Runs on any thread.
void SearchService::verify_winners(OperationPointer operation, UnverifiedAnswer result) {
  const TimePoint start_time = Clock::now();
  if (operation->request->cancellation.stop_requested()) {
    complete(std::move(operation), make_error(ErrorCode::kUnavailable, "the client has disconnected"));
    return;
  }
  const auto mismatches = find_mismatches(context_.drift, result.answer, operation->query_code);
  observe_stage(SearchStage::kVerify, start_time);
  if (!mismatches) {
    retry(std::move(operation), mismatches.error());
  } else if (!mismatches->empty()) {
    report_mismatches(std::move(operation), result, *mismatches);
  } else {
    if (operation->request->reranked_hit_count) {
      if (const Status status = rerank_answer(context_.drift, *operation->request, result.answer); !status) {
        retry(std::move(operation), status.error());
        return;
      }
    } else if (result.answer.hits.size() == operation->request->k) {
      result.answer.next_cursor =
          format_cursor(*operation->request, result.answer.space, result.answer.hits.back());
    }
    const bool allow_partial = operation->request->allow_partial;
    complete(std::move(operation), apply_partial_policy(std::move(result.answer), allow_partial));
  }
}

// The query's code is confirmed and the winners' codes are verified, so the scanning replicas are suspect.
// They check their vectors, while the search is repeated without them.
void SearchService::report_mismatches(OperationPointer operation, const UnverifiedAnswer& result,
                                      std::span<const SearchHit* const> mismatches) {
  std::map<std::pair<uint32_t, uint32_t>, proto::VectorCheckRequest> requests;  // By shard and node.
  for (const SearchHit* hit : mismatches) {
    if (hit->node) {
      requests[{to_underlying(result.topology->find_shard(hit->id)), *hit->node}].add_versions(hit->version);
    }
  }
  operation->is_direct = true;
  for (auto& [replica, request] : requests) {
    const auto [shard, node_index] = replica;
    const NodeRoute& node = result.topology->nodes[node_index];
    spdlog::warn("{} reported wrong distances for {} passages of shard {}", node.name,
                 request.versions_size(), shard);
    request.set_shard(shard);
    request.set_space(to_underlying(result.answer.space));
    context_.read_client.call<proto::VectorCheckResponse>(
        node.address, request, kVectorCheckTimeout,
        [this](const Result<proto::VectorCheckResponse>&) { context_.topology_source.request_refresh(); });
    operation->avoided_replicas.push_back({shard, node.name});
  }
  retry(std::move(operation), {ErrorCode::kDrifted, "a replica reported a wrong distance"});
}

void SearchService::retry(OperationPointer operation, const Error& cause) {
  if (Clock::now() + 2 * kRetryBackoff >= operation->get_deadline() ||
      operation->request->cancellation.stop_requested()) {
    const auto error = make_error(cause.code == ErrorCode::kTimeout ? cause.code : ErrorCode::kUnavailable,
                                  "no verified answer within timeout_ms={}: {}",
                                  operation->request->timeout.count(), cause.message);
    complete(std::move(operation), error);
    return;
  }
  operation->request->memory->resize(0);
  EventLoop& loop = operation->loop;
  loop.post_after(kRetryBackoff, [this, operation = std::move(operation)]() mutable {
    start_attempt(std::move(operation));
  });
}

void SearchService::complete(OperationPointer operation, Result<SearchAnswer> answer) {
  const TimePoint now = Clock::now();
  // The latency of an answer that waited for an unreachable shard says nothing about the load.
  const bool is_representative = answer && count_exclusions(*answer, proto::EXCLUSION_UNREACHABLE) == 0;
  admission_control_.release(now,
                             is_representative ? std::optional(now - operation->start_time) : std::nullopt);
  count_search(classify_outcome(answer));
  observe_stage(SearchStage::kTotal, operation->start_time);
  operation->on_answer(std::move(answer));
}

}  // namespace driftless
