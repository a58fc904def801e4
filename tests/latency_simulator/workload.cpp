#include "latency_simulator/workload.h"

#include <algorithm>

#include "common/hash.h"

namespace driftless::latency {

Corpus::Corpus(uint32_t shard_count) : ids_(shard_count) {
  for (uint32_t number = 0, found_count = 0; found_count < shard_count; ++number) {
    std::string id = std::to_string(number);
    std::string& shard_id = ids_[to_underlying(compute_shard(id, shard_count))];
    found_count += shard_id.empty() ? 1 : 0;
    shard_id = std::move(id);
  }
}

QueryPointer Corpus::draw_query(Random& random, const Traffic& traffic, double cost_sigma) const {
  auto query = std::make_shared<Query>();
  query->k = draw_uniform(random) < traffic.large_k_share ? 25 + random.draw_below(76) : 10;
  query->k = traffic.k.value_or(query->k);
  draw_uniform(random);  // Keeps the queries of each seed as they were in the calibrations.
  query->cost_factor = draw_lognormal(random, cost_sigma);
  // That is enough for a node to have the hits that it is asked for.
  query->neighbors.resize(8 * query->k + 200);
  for (uint32_t rank = 0; rank < query->neighbors.size(); ++rank) {
    query->neighbors[rank] = {static_cast<ShardId>(random.draw_below(ids_.size())), rank};
  }
  std::ranges::sort(query->neighbors);
  return query;
}

std::vector<SearchHit> Corpus::find_hits(const Query& query, std::span<const ShardId> shards,
                                         const ScanLimits& limits, uint32_t max_distance) const {
  std::vector<SearchHit> hits;
  for (const ShardId shard : shards) {
    for (auto neighbor = std::ranges::lower_bound(query.neighbors, std::pair(shard, 0U));
         neighbor != query.neighbors.end() && neighbor->first == shard && neighbor->second <= max_distance;
         ++neighbor) {
      hits.push_back(
          {.id = ids_[to_underlying(shard)], .distance = neighbor->second, .version = neighbor->second + 1});
    }
  }
  std::ranges::sort(hits, {}, &SearchHit::distance);
  hits.resize(std::min<size_t>(limits.k, hits.size()));
  static const SharedText text(std::string("text"));
  for (SearchHit& hit : std::span(hits).first(std::min<size_t>(limits.text_count, hits.size()))) {
    hit.text = text;
  }
  return hits;
}

bool Corpus::is_exact(const Query& query, const SearchAnswer& answer) {
  std::vector<uint32_t> distances;
  for (const auto& [shard, distance] : query.neighbors) {
    if (!std::ranges::binary_search(answer.excluded, shard, {}, &ShardExclusion::shard)) {
      distances.push_back(distance);
    }
  }
  std::ranges::sort(distances);
  distances.resize(std::min<size_t>(query.k, distances.size()));
  return std::ranges::equal(answer.hits, distances, {}, &SearchHit::distance) &&
         std::ranges::none_of(answer.hits, &SharedText::empty, &SearchHit::text);
}

}  // namespace driftless::latency
