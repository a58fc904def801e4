// Divides the work of aggregation among the gateways: by slices of the shards, and within a slice by time.
//
// The aggregators of a slice take turns. During a turn, all gateways forward their searches to the same one,
// which sends them to the nodes as one batch. So a node gets one stream of batches however many gateways
// there are, a search waits for one batch, and few slices suffice to share the work among many gateways.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "search/route_table.h"
#include "search/search_options.h"

namespace driftless {

// gateways must be in the same order everywhere. The verified replicas of a shard in the result are the
// aggregators of its slice, and gateways[own_index] is the last resort. A gateway is a separate node for each
// slice. Returns null for a small cluster or a single gateway.
RouteTablePointer build_aggregation_tier(const RouteTable& routes, std::span<const NodeRoute> gateways,
                                         size_t own_index, const AggregationOptions& options);

// Counts the turns by the steady clock of a tier's first aggregator. Gateways that disagree cause more and
// smaller batches, and nothing else.
class TurnClock {
 public:
  explicit TurnClock(Duration turn_duration) : turn_duration_(turn_duration) {}

  // A request that left at send_time arrived at arrival_time, by the peer's clock.
  void record_arrival(const NodeRoute& peer, TimePoint send_time, TimePoint arrival_time);
  // Returns the turn in which a request that leaves now arrives.
  uint64_t get_turn(TimePoint now, const RouteTable& tier) const;

 private:
  const Duration turn_duration_;
  absl::flat_hash_map<std::string, Duration> offsets_;  // By address. Each includes the network's delay.
};

}  // namespace driftless
