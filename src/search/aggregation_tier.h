// Divides the work of aggregation among the gateways: by slices of the shards, and within a slice by time.
//
// During a time slot, all gateways forward their searches to the same aggregator of each slice, which sends
// them to the nodes as one batch. So a node gets one stream of batches however many gateways there are, a
// search waits for one batch, and few slices suffice to share the work among many gateways.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "search/search_messages.h"
#include "search/search_options.h"

namespace driftless {

// gateways must be in the same order everywhere. Returns no slices for a small cluster or a single gateway.
std::vector<SliceRoute> build_slices(const RouteTable& routes, std::span<const NodeRoute> gateways,
                                     const AggregationOptions& options);

// Returns an aggregator's reply to a query that has asked for text_count texts.
QueryReply make_slice_reply(uint32_t query_index, std::span<const ShardId> shards, uint32_t text_count,
                            Result<UnverifiedAnswer> result);

// Counts the time slots by the steady clock of the first aggregator. Gateways that disagree cause more and
// smaller batches, and nothing else.
class SlotClock {
 public:
  explicit SlotClock(const SearchOptions& options) : options_(options) {}

  // A request that left at send_time arrived at arrival_time, by the peer's clock.
  void record_arrival(const NodeRoute& peer, TimePoint send_time, TimePoint arrival_time);
  // Returns the slot in which a request that leaves now arrives. routes must have slices.
  TimeSlot get_time_slot(TimePoint now, const RouteTable& routes) const;

 private:
  const SearchOptions options_;
  absl::flat_hash_map<std::string, Duration> offsets_;  // By address. Each includes the network's delay.
};

}  // namespace driftless
