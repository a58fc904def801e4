#include "gateway/search/winner_verification.h"

#include <spdlog/spdlog.h>

#include <map>

#include "gateway/search/search_metrics.h"

namespace driftless {
namespace {

constexpr std::chrono::seconds kVectorCheckTimeout{5};

// Returns the hits whose distance differs from the one that their text gives.
Result<std::vector<const SearchHit*>> find_mismatches(DriftService& drift, const SearchJob& job,
                                                      const SpaceScorerPointer& space_scorer,
                                                      std::span<const SearchHit> hits) {
  Result<QueryScorer> scorer = QueryScorer::create(space_scorer, job.vector);
  DRIFTLESS_RETURN_IF_ERROR(scorer);
  // Copies of a boilerplate text have equal distances, which usually makes them adjacent.
  const auto is_new_text = [&](size_t index) {
    return index == 0 || hits[index].text.view() != hits[index - 1].text.view();
  };
  std::vector<std::string_view> texts;
  texts.reserve(hits.size());
  for (size_t index = 0; index < hits.size(); ++index) {
    if (is_new_text(index)) {
      texts.push_back(hits[index].text.view());
    }
  }
  const auto compare_distances = [&](std::span<const uint32_t> distances) {
    std::vector<const SearchHit*> mismatches;
    auto next_distance = distances.begin();
    uint32_t expected_distance = 0;
    for (size_t index = 0; index < hits.size(); ++index) {
      if (is_new_text(index)) {
        expected_distance = *next_distance++;
      }
      if (hits[index].distance != expected_distance) {
        mismatches.push_back(&hits[index]);
      }
    }
    return mismatches;
  };
  if (const auto distances = drift.compute_distances(job.space, texts, scorer->get_query());
      distances && compare_distances(*distances).empty()) {
    return {};
  }
  // The witness path finds out whether this gateway's embedder is the one that has drifted.
  const auto vectors = drift.embed_verified(job.space, texts, TextRole::kPassage, Detector::kQueryWitness);
  DRIFTLESS_RETURN_IF_ERROR(vectors);
  std::vector<uint32_t> distances;
  distances.reserve(texts.size());
  for (const EncodedVector& vector : *vectors) {
    distances.push_back(scorer->compute_distance(vector));
  }
  return compare_distances(distances);
}

// The query's code is confirmed and the winners' vectors are verified, so the scanning replicas are suspect.
void report_mismatches(const GatewayContext& context, SearchJob& job,
                       std::span<const SearchHit* const> mismatches) {
  std::map<std::pair<ShardId, uint32_t>, proto::VectorCheckRequest> requests;
  for (const SearchHit* hit : mismatches) {
    if (hit->node) {
      requests[{job.routes->find_shard(hit->id), *hit->node}].add_versions(hit->version);
    }
  }
  for (auto& [replica, request] : requests) {
    const auto [shard, node_index] = replica;
    if (std::ranges::count(job.routes->get_route(shard).replica_nodes, node_index) == 0) {
      continue;  // A damaged ID names a shard that its node does not host.
    }
    const NodeRoute& node = job.routes->nodes[node_index];
    spdlog::warn("{} reported wrong distances for {} passages of shard {}", node.name,
                 request.versions_size(), to_underlying(shard));
    request.set_shard(to_underlying(shard));
    request.set_space(to_underlying(job.space));
    context.search_client.call<proto::VectorCheckResponse>(
        node.address, request, kVectorCheckTimeout,
        [&context](const Result<proto::VectorCheckResponse>&) { context.topology_source.request_refresh(); });
    job.avoided_replicas.push_back({shard, node.name});
  }
}

}  // namespace

Status verify_winners(const GatewayContext& context, SearchJob& job, std::span<SearchHit> hits) {
  if (job.request->cancellation.stop_requested()) {
    return make_error(ErrorCode::kTimeout, "the client has disconnected");
  }
  const TimePoint start_time = Clock::now();
  const ModelBundlePointer model = context.drift.find_model(job.space);
  if (!model) {
    return make_error(ErrorCode::kUnavailable, "the model of space {} is not loaded",
                      format_space_id(job.space));
  }
  const auto mismatches = find_mismatches(context.drift, job, model->get_scorer(), hits);
  observe_stage(SearchStage::kVerify, Clock::now() - start_time);
  DRIFTLESS_RETURN_IF_ERROR(mismatches);
  if (mismatches->empty()) {
    for (SearchHit& hit : hits) {
      hit.score = model->get_scorer()->compute_score(hit.distance);
    }
    return {};
  }
  report_mismatches(context, job, *mismatches);
  return make_error(ErrorCode::kDrifted, "a replica reported a wrong distance");
}

}  // namespace driftless
