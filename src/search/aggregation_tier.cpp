#include "search/aggregation_tier.h"

#include <algorithm>
#include <map>

#include "search/scan_codec.h"
#include "search/scan_plan.h"

namespace driftless {
namespace {

// Delays only raise a sample, so the offset follows lower samples at once, and higher ones slowly.
constexpr int kOffsetRiseDivisor = 64;
// Behind user-space tunnels, this keeps an aggregator's requests to about a fifth of the messages that it can
// handle.
constexpr Duration kSlotTimePerNode = std::chrono::microseconds(200);

// Shards that share their lowest node stay in one slice, so that one request to a node serves them all.
std::vector<std::vector<ShardId>> divide_shards(const RouteTable& routes, size_t slice_count) {
  std::map<uint32_t, std::vector<ShardId>> groups;
  for (const ShardId shard : *routes.all_shards) {
    const std::vector<uint32_t>& nodes = routes.get_route(shard).replica_nodes;
    groups[nodes.empty() ? 0 : std::ranges::min(nodes)].push_back(shard);
  }
  std::vector<std::vector<ShardId>> slices(slice_count);
  size_t assigned_count = 0;
  for (const auto& [node, shards] : groups) {
    std::vector<ShardId>& slice = slices[assigned_count * slice_count / routes.shards.size()];
    slice.insert(slice.end(), shards.begin(), shards.end());
    assigned_count += shards.size();
  }
  std::erase_if(slices, [](const std::vector<ShardId>& shards) { return shards.empty(); });
  return slices;
}

}  // namespace

std::vector<SliceRoute> build_slices(const RouteTable& routes, std::span<const NodeRoute> gateways,
                                     const AggregationOptions& options) {
  if (gateways.size() < 2 || routes.nodes.empty() || routes.nodes.size() < options.min_node_count) {
    return {};
  }
  const size_t aggregator_count = std::min(gateways.size(), options.max_aggregator_count);
  std::vector<std::vector<ShardId>> shard_lists = divide_shards(
      routes, std::min(aggregator_count, (routes.nodes.size() - 1) / options.nodes_per_slice + 1));
  std::vector<SliceRoute> slices(shard_lists.size());
  for (size_t index = 0; index < slices.size(); ++index) {
    std::ranges::sort(shard_lists[index]);
    slices[index].shards = std::make_shared<const std::vector<ShardId>>(std::move(shard_lists[index]));
    slices[index].sets = routes.find_sets(*slices[index].shards);
    slices[index].aggregators.assign(
        gateways.begin() + static_cast<ptrdiff_t>(index * aggregator_count / slices.size()),
        gateways.begin() + static_cast<ptrdiff_t>((index + 1) * aggregator_count / slices.size()));
  }
  return slices;
}

QueryReply make_slice_reply(uint32_t query_index, std::span<const ShardId> shards, uint32_t text_count,
                            Result<UnverifiedAnswer> result) {
  QueryReply reply{.query_index = query_index};
  if (!result) {
    reply.rejection = result.error().code == ErrorCode::kInvalidArgument ? result.error().message : "";
    for (const ShardId shard : shards) {
      reply.excluded.push_back({shard, get_exclusion_reason(result.error().code)});
    }
    return reply;
  }
  reply.hits = std::move(result->answer.hits);
  reply.excluded = std::move(result->answer.excluded);
  reply.threshold = std::move(result->threshold);
  reply.is_confirmed = result->is_confirmed;
  // Further texts are unlikely to win, or too large for a reply. The requesting gateway can fetch them.
  const size_t hit_count = count_hits_with_text(reply.hits, text_count);
  size_t text_bytes = 0;
  for (uint32_t rank = 0; SearchHit & hit : reply.hits) {
    text_bytes += hit.text.size() + hit.metadata.size();
    if (++rank > hit_count ||
        text_bytes > get_max_inline_text_bytes(std::max<size_t>(text_count, hit_count))) {
      hit.text = {};
      hit.metadata = {};
    }
  }
  return reply;
}

void SlotClock::record_arrival(const NodeRoute& peer, TimePoint send_time, TimePoint arrival_time) {
  const Duration sample = arrival_time - send_time;
  Duration& offset = offsets_.try_emplace(peer.address, sample).first->second;
  const Duration rise = sample - offset;
  // A great rise means that the peer's machine has restarted.
  offset += rise > Duration::zero() && rise < options_.objective.get_failure_timeout()
                ? rise / kOffsetRiseDivisor
                : rise;
}

TimeSlot SlotClock::get_time_slot(TimePoint now, const RouteTable& routes) const {
  const auto entry = offsets_.find(routes.slices.front().aggregators.front().address);
  const Duration time = now.time_since_epoch() + (entry == offsets_.end() ? Duration::zero() : entry->second);
  // Short slots make short waits and small bursts.
  const Duration duration = options_.time_slot.value_or(
      std::max<Duration>(options_.objective.get_min_time_slot(),
                         kSlotTimePerNode * routes.nodes.size() / routes.count_aggregators()));
  // The grace period is for the searches that the network delays. They would need a batch of their own.
  const Duration grace_period = options_.objective.get_check_interval();
  return {static_cast<uint64_t>(time / duration), duration - time % duration + grace_period};
}

}  // namespace driftless
