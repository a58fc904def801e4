// Queries, and the passages that are nearest to them.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "latency_simulator/distributions.h"
#include "search/search_messages.h"

namespace driftless::latency {

struct Traffic {
  double searches_per_s = 6000;
  double large_k_share = 0.15;  // Those with a k from 25 to 100, instead of 10.
  std::optional<uint32_t> k;    // Replaces that mix.
  double writes_per_s = 35;
};

struct Query {
  uint32_t k = 10;
  double cost_factor = 1;  // The same on every shard.
  // The nearest passages, ordered by shard. A passage's distance is its rank.
  std::vector<std::pair<ShardId, uint32_t>> neighbors;
};

using QueryPointer = std::shared_ptr<const Query>;

class Corpus {
 public:
  explicit Corpus(uint32_t shard_count);

  QueryPointer draw_query(Random& random, const Traffic& traffic, double cost_sigma) const;
  // Returns the query's neighbors on the shards, up to max_distance.
  std::vector<SearchHit> find_hits(const Query& query, std::span<const ShardId> shards,
                                   const ScanLimits& limits, uint32_t max_distance = UINT32_MAX) const;
  // Whether the answer is the top k of the shards that it does not exclude, with texts.
  static bool is_exact(const Query& query, const SearchAnswer& answer);

 private:
  std::vector<std::string> ids_;  // For each shard, one ID that hashes to it.
};

}  // namespace driftless::latency
