#include "latency_simulator/released/released_round.h"

#include "latency_simulator/fleet.h"

namespace driftless::latency {
namespace {

constexpr double kHedgesPerRequest = 0.1;
constexpr double kMaxHedgeTokenCount = 100;
constexpr double kPercentileStep = 0.05;
constexpr double kMinHedgeSpeedup = 1.5;
constexpr Seconds kMinHedgeDelay = 4ms;
constexpr Seconds kUrgentHedgeDelay = 200ms;
constexpr Seconds kEstimateHalfLife = 1s;

}  // namespace

Seconds ReleasedRound::get_time() const {
  return gateway_.get_fleet().get_simulation().get_time();
}

size_t ReleasedRound::start(std::span<const ShardId> shards) {
  std::map<std::vector<uint32_t>, std::vector<ShardId>> shards_by_nodes;
  for (const ShardId shard : shards) {
    shards_by_nodes[gateway_.get_routes()->get_route(shard).replica_nodes].push_back(shard);
  }
  for (auto& [nodes, group_shards] : shards_by_nodes) {
    groups_.push_back({nodes, std::move(group_shards)});
  }
  start_time_ = get_time();
  open_count_ = groups_.size();
  std::ranges::for_each(groups_, std::bind_front(&ReleasedRound::request_group, this));
  gateway_.get_machine().run_after(policy_.hedge_delay,
                                   std::bind_front(&ReleasedRound::hedge_slow_requests, shared_from_this()));
  if (groups_.empty()) {
    on_finished_();
  }
  return groups_.size();
}

std::pair<Seconds, uint32_t> ReleasedRound::find_fastest_node(const Group& group) const {
  std::pair<Seconds, uint32_t> fastest{Seconds::max(), 0};
  for (const uint32_t node : group.untried_nodes) {
    const ReleasedPolicy::Peer& peer = policy_.peers[node];
    const Seconds silence = get_time() - peer.last_progress_time;
    const Seconds own_time = peer.unit_time * count_units(group);
    fastest =
        std::min(fastest, {peer.open_unit_count == 0
                               ? own_time * std::exp2(-silence / kEstimateHalfLife)
                               : own_time + std::max<Seconds>(peer.unit_time * peer.open_unit_count, silence),
                           node});
  }
  return fastest;
}

void ReleasedRound::request_group(Group& group) {
  const uint32_t node = find_fastest_node(group).second;
  std::erase(group.untried_nodes, node);
  const Seconds request_time = group.request_time = get_time();
  ReleasedPolicy::Peer& peer = policy_.peers[node];
  if (peer.open_unit_count == 0) {
    peer.last_progress_time = request_time;
  }
  const double finished_unit_count = (request_time - peer.last_progress_time) / peer.unit_time;
  const double queued_unit_count =
      std::max(0.0, static_cast<double>(peer.open_unit_count) - finished_unit_count) +
      static_cast<double>(count_units(group));
  peer.open_unit_count += count_units(group);
  policy_.hedge_token_count = std::min(kMaxHedgeTokenCount, policy_.hedge_token_count + kHedgesPerRequest);
  send_request_(node, group.shards, [=, this, &group, &peer, self = shared_from_this()](bool is_served) {
    const Seconds latency = get_time() - request_time;
    const double retained_share = 0.8 * std::exp2((peer.last_progress_time - get_time()) / kEstimateHalfLife);
    peer.unit_time = peer.unit_time * retained_share + latency / queued_unit_count * (1 - retained_share);
    peer.open_unit_count -= count_units(group);
    peer.last_progress_time = get_time();
    const double step = kPercentileStep * ((latency > policy_.hedge_delay ? 1 : 0) - kHedgesPerRequest / 2);
    policy_.hedge_delay = std::max(kMinHedgeDelay, policy_.hedge_delay * (1 + step));
    receive_reply(group, is_served);
  });
}

void ReleasedRound::receive_reply(Group& group, bool is_served) {
  if (group.is_served) {
    return;
  }
  if (!is_served && !group.untried_nodes.empty()) {
    request_group(group);
    return;
  }
  group.is_served = true;
  if (--open_count_ == 0) {
    on_finished_();
  }
}

void ReleasedRound::hedge_slow_requests() {
  if (open_count_ == 0) {
    return;
  }
  const bool has_common_delay = groups_.size() >= 6 && 2 * open_count_ > groups_.size();
  for (Group& group : groups_) {
    const Seconds age = get_time() - group.request_time;
    const bool is_slow = !has_common_delay && age >= policy_.hedge_delay && policy_.hedge_token_count >= 1;
    if (!group.is_served && (is_slow || age >= kUrgentHedgeDelay) &&
        find_fastest_node(group).first <= age / kMinHedgeSpeedup) {
      policy_.hedge_token_count -= is_slow ? 1 : 0;
      request_group(group);
    }
  }
  gateway_.get_machine().run_after((get_time() - start_time_) / 4,
                                   std::bind_front(&ReleasedRound::hedge_slow_requests, shared_from_this()));
}

}  // namespace driftless::latency
