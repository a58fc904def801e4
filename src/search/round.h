// One fan-out of a search: a request that needs one reply for each of some shards.
#pragma once

#include "search/shard_coverage.h"

namespace driftless {

enum class RoundKind : uint8_t {
  kScan,
  kFetch,  // Reads the texts that the scan's replies lacked.
};

struct FetchedText {
  TextReference reference;
  size_t hit_index = 0;
  PassageText content;
};

struct Round {
  SearchId search{};
  RoundKind kind = RoundKind::kScan;
  ScanPlan plan;
  ShardCoverage coverage;
  TimePoint start_time;
  std::vector<FetchedText> texts;  // Of a fetch. Those that did not fit a reply stay empty.

  Status status;
  std::vector<ShardExclusion> exclusions;  // Set at the end.
  std::optional<HitPosition> threshold;    // The hit lists may lack hits after it.
  bool is_confirmed = false;
  // The round stays open after its last reply, because a raised floor would need some shards again.
  bool awaits_floors = false;

  Duration max_node_time{};                   // The longest result of RetryPolicy::limit_node_time.
  std::optional<Duration> median_latency;     // Until half of the shards had answered.
  std::optional<HitPosition> late_threshold;  // For the requests that were open after that.
  TimePoint backoff_end_time;
  std::vector<std::pair<CallId, uint32_t>> query_locations;  // A call, and the index of a query in it.
  size_t open_query_count = 0;

  bool is_finished() const { return !status || (coverage.get_open_count() == 0 && !awaits_floors); }
  const RouteTable& get_routes() const { return *coverage.get_routes(); }
  // Returns the fraction of the round's work that shard_count shards are.
  double compute_work_share(size_t shard_count) const {
    return static_cast<double>(shard_count) / static_cast<double>(coverage.get_shard_count());
  }
};

}  // namespace driftless
