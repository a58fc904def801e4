#include "gateway/shard_fan_out.h"

#include <algorithm>
#include <bit>
#include <map>

#include "common/metrics.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kRetryBackoff{5};
// After the hedge delay, a round is checked whenever its age has grown by this fraction.
constexpr int kHedgeCheckDivisor = 4;
// A request is hedged only if another replica is expected to need less than its age divided by this.
constexpr double kMinHedgeSpeedup = 1.5;
// A round of at least this many requests is not hedged while most of them are open. The cause is then common
// to them, such as a stall of this gateway, and hedges would only add load.
constexpr size_t kMinComparedAttemptCount = 6;

prometheus::Counter& get_request_counter(const std::string& kind) {
  return get_counter("gateway_node_requests_total", "Read requests to nodes, and those hedged or failed.",
                     {{"kind", kind}});
}

}  // namespace

ShardFanOut::ShardFanOut(FanOutContext context, RequestKind kind)
    : context_(std::move(context)),
      kind_(kind),
      start_time_(Clock::now()),
      shard_states_(context_.topology->shards.size()) {}

void ShardFanOut::avoid_replica(const ReplicaName& replica) {
  for (const uint32_t node : context_.topology->shards[replica.shard].replica_nodes) {
    if (context_.topology->nodes[node].name == replica.node_name) {
      shard_states_[replica.shard].used_replicas |= get_replica_bit(replica.shard, node);
      shard_states_[replica.shard].reason = proto::EXCLUSION_DRIFTED;
    }
  }
}

void ShardFanOut::start(std::vector<uint32_t> shards) {
  open_shards(shards);
  dispatch_shards(shards);
  schedule_hedging();
  finish_if_complete();
}

void ShardFanOut::start(std::span<const uint32_t> shards,
                        std::span<const std::optional<uint32_t>> first_nodes) {
  open_shards(shards);
  std::map<std::optional<uint32_t>, std::vector<uint32_t>> shards_by_node;
  for (size_t index = 0; index < shards.size(); ++index) {
    shards_by_node[first_nodes[index]].push_back(shards[index]);
  }
  for (auto& [node, node_shards] : shards_by_node) {
    if (node) {
      start_attempt(*node, std::move(node_shards), context_.deadline - start_time_);
    } else {
      dispatch_shards(node_shards);
    }
  }
  schedule_hedging();
  finish_if_complete();
}

void ShardFanOut::open_shards(std::span<const uint32_t> shards) {
  requested_shards_.assign(shards.begin(), shards.end());
  open_count_ = shards.size();
  for (const uint32_t shard : shards) {
    ShardState& state = shard_states_[shard];
    state.is_open = true;
    if (const auto& expected_exclusion = context_.topology->shards[shard].expected_exclusion) {
      state.reason = select_exclusion_reason(state.reason, *expected_exclusion);
    }
  }
}

void ShardFanOut::close_shard(uint32_t shard) {
  if (std::exchange(shard_states_[shard].is_open, false)) {
    --open_count_;
  }
}

// The controller's view is a hint: replicas that it does not list as verified are asked too, but last.
uint32_t ShardFanOut::get_candidate_mask(uint32_t shard) const {
  const ShardRoute& route = context_.topology->shards[shard];
  const uint32_t unused = ((1U << route.replica_nodes.size()) - 1) & ~shard_states_[shard].used_replicas;
  return (unused & route.verified_replicas) != 0 ? unused & route.verified_replicas : unused;
}

uint32_t ShardFanOut::get_replica_bit(uint32_t shard, uint32_t node) const {
  const std::vector<uint32_t>& nodes = context_.topology->shards[shard].replica_nodes;
  return 1U << (std::ranges::find(nodes, node) - nodes.begin());
}

NodeLoad& ShardFanOut::get_load(uint32_t node) const {
  NodeLoads& loads = *context_.topology->nodes[node].loads;
  return kind_ == RequestKind::kScan ? loads.scans : loads.text_reads;
}

void ShardFanOut::dispatch_shards(std::span<const uint32_t> shards) {
  const Duration remaining = context_.deadline - Clock::now();
  std::vector<uint32_t> reachable;
  std::vector<uint32_t> unreachable;
  std::vector<uint32_t> postponed;
  for (const uint32_t shard : shards) {
    const ShardState& state = shard_states_[shard];
    if (!state.is_open) {
      continue;
    }
    if (remaining > Duration::zero() && get_candidate_mask(shard) != 0) {
      const bool is_unreachable =
          context_.topology->shards[shard].expected_exclusion == proto::EXCLUSION_UNREACHABLE;
      (is_unreachable ? unreachable : reachable).push_back(shard);
    } else if (state.pending_count == 0 && (state.retryable_replicas == 0 || remaining < 2 * kRetryBackoff)) {
      close_shard(shard);
    } else if (state.retryable_replicas != 0 && remaining >= 2 * kRetryBackoff) {
      postponed.push_back(shard);
    }
  }
  dispatch_group(reachable, remaining);
  dispatch_group(unreachable, remaining);
  if (!postponed.empty()) {
    retry_after_backoff(std::move(postponed));
  }
}

void ShardFanOut::dispatch_group(std::span<const uint32_t> shards, Duration timeout) {
  if (shards.empty()) {
    return;
  }
  std::vector<uint32_t> candidate_masks(shard_states_.size());
  for (const uint32_t shard : shards) {
    candidate_masks[shard] = get_candidate_mask(shard);
  }
  // A hedge or retry is late already, so it is worth the messages to all free replicas.
  const ReplicaChoice choice = attempts_.empty() ? context_.replica_choice : ReplicaChoice::kSpread;
  for (NodeAssignment& assignment :
       kind_ == RequestKind::kScan ? choose_scan_replicas(*context_.topology, shards, candidate_masks, choice)
                                   : choose_text_replicas(*context_.topology, shards, candidate_masks)) {
    start_attempt(assignment.node, std::move(assignment.shards), timeout);
  }
}

void ShardFanOut::start_attempt(uint32_t node, std::vector<uint32_t> shards, Duration timeout) {
  static prometheus::Counter& sent_counter = get_request_counter("sent");
  sent_counter.Increment();
  for (const uint32_t shard : shards) {
    shard_states_[shard].used_replicas |= get_replica_bit(shard, node);
    ++shard_states_[shard].pending_count;
  }
  const NodeLoad::Request request =
      get_load(node).record_request(Clock::now(), kind_ == RequestKind::kScan ? shards.size() : 1);
  context_.hedge_policy.record_request();
  attempts_.push_back({.node = node, .shards = std::move(shards), .request = request});
  send_attempt(attempts_.size() - 1, context_.topology->nodes[node].address, timeout);
}

void ShardFanOut::complete_attempt(size_t attempt_index, const Result<std::vector<ShardExclusion>>& refusals,
                                   std::optional<Duration> node_time) {
  Attempt& attempt = attempts_[attempt_index];
  attempt.is_pending = false;
  const TimePoint now = Clock::now();
  NodeLoad& load = get_load(attempt.node);
  if (refusals) {
    load.record_reply(now, attempt.request, node_time);
    context_.hedge_policy.record_latency(now - attempt.request.start_time);
  } else {
    static prometheus::Counter& failed_counter = get_request_counter("failed");
    failed_counter.Increment();
    load.record_failure(now, attempt.request);
  }
  if (is_finished_) {
    return;
  }

  const std::vector<uint32_t> requested = attempt.shards;
  for (const uint32_t shard : requested) {
    --shard_states_[shard].pending_count;
  }
  if (refusals) {
    for (const ShardExclusion& refusal : *refusals) {
      if (std::erase(attempt.shards, to_underlying(refusal.shard)) != 0) {
        // A live node that cannot fence usually can a moment later, after a failover.
        record_refusal(refusal, attempt.node, refusal.reason == proto::EXCLUSION_UNREACHABLE);
        if (context_.topology->is_aggregation_tier) {
          close_shard(to_underlying(refusal.shard));  // The aggregator has tried every replica.
        }
      }
    }
    if (!accept_attempt(attempt_index)) {
      for (const uint32_t shard : attempt.shards) {
        shard_states_[shard].used_replicas &= ~get_replica_bit(shard, attempt.node);
      }
    }
  } else {
    const proto::ExclusionReason reason = get_exclusion_reason(refusals.error().code);
    for (const uint32_t shard : requested) {
      record_refusal({ShardId{shard}, reason}, attempt.node, false);
    }
  }
  dispatch_shards(requested);
  finish_if_complete();
}

// A reply replaces the accepted replies that it overlaps if it serves all their shards, and else is dropped.
bool ShardFanOut::accept_attempt(size_t attempt_index) {
  Attempt& attempt = attempts_[attempt_index];
  std::map<uint32_t, size_t> overlap_counts;
  for (const uint32_t shard : attempt.shards) {
    if (const auto& accepted_attempt = shard_states_[shard].accepted_attempt) {
      ++overlap_counts[*accepted_attempt];
    }
  }
  for (const auto& [other_index, overlap_count] : overlap_counts) {
    if (overlap_count != attempts_[other_index].shards.size()) {
      return false;
    }
  }
  for (const auto& [other_index, overlap_count] : overlap_counts) {
    attempts_[other_index].is_accepted = false;
  }
  attempt.is_accepted = !attempt.shards.empty();
  for (const uint32_t shard : attempt.shards) {
    shard_states_[shard].accepted_attempt = attempt_index;
    close_shard(shard);
  }
  return true;
}

void ShardFanOut::record_refusal(const ShardExclusion& refusal, uint32_t node, bool is_retryable) {
  const uint32_t shard = to_underlying(refusal.shard);
  ShardState& state = shard_states_[shard];
  state.reason = select_exclusion_reason(state.reason, refusal.reason);
  // If the controller expects the exclusion, each replica is asked once. It may be the one that is cut off.
  if (is_retryable && !context_.topology->shards[shard].expected_exclusion) {
    state.retryable_replicas |= get_replica_bit(shard, node);
  }
}

void ShardFanOut::retry_after_backoff(std::vector<uint32_t> shards) {
  context_.loop.post_after(kRetryBackoff, [self = shared_from_this(), shards = std::move(shards)] {
    for (const uint32_t shard : shards) {
      ShardState& state = self->shard_states_[shard];
      state.used_replicas &= ~std::exchange(state.retryable_replicas, 0);
    }
    self->dispatch_shards(shards);
    self->finish_if_complete();
  });
}

void ShardFanOut::schedule_hedging() {
  if (open_count_ == 0) {
    return;
  }
  const Duration delay = std::min(context_.hedge_policy.get_delay(), (context_.deadline - start_time_) / 4);
  const Duration elapsed = Clock::now() - start_time_;
  const Duration interval = elapsed < delay ? delay - elapsed : elapsed / kHedgeCheckDivisor;
  context_.loop.post_after(std::max<Duration>(interval, milliseconds(1)), [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock(); self && !self->is_finished_) {
      self->hedge_slow_attempts();
      self->schedule_hedging();
    }
  });
}

// If the other replicas are about as slow, the cause is their load. Hedges would double it, and so keep the
// group overloaded after any burst.
bool ShardFanOut::has_faster_replica(const Attempt& attempt, TimePoint now) const {
  const Duration age = now - attempt.request.start_time;
  const bool is_last_chance = 2 * age >= context_.deadline - start_time_;
  const double max_seconds = std::chrono::duration<double>(age).count() / kMinHedgeSpeedup;
  for (const uint32_t shard : attempt.shards) {
    const std::vector<uint32_t>& nodes = context_.topology->shards[shard].replica_nodes;
    for (uint32_t mask = shard_states_[shard].is_open ? get_candidate_mask(shard) : 0; mask != 0;
         mask &= mask - 1) {
      const LatencyEstimate estimate = get_load(nodes[std::countr_zero(mask)]).estimate_latency(now);
      if (is_last_chance || estimate.compute_seconds(attempt.request.unit_count) <= max_seconds) {
        return true;
      }
    }
  }
  return false;
}

void ShardFanOut::hedge_slow_attempts() {
  static prometheus::Counter& hedged_counter = get_request_counter("hedged");
  const TimePoint now = Clock::now();
  const size_t pending_count = std::ranges::count_if(attempts_, &Attempt::is_pending);
  const bool has_common_delay =
      attempts_.size() >= kMinComparedAttemptCount && 2 * pending_count > attempts_.size();
  std::vector<uint32_t> slow_shards;
  for (Attempt& attempt : attempts_) {
    const Duration age = now - attempt.request.start_time;
    // Past a quarter of the timeout the budget no longer applies: the alternative is a partial answer.
    const bool is_urgent = age >= (context_.deadline - start_time_) / 4;
    const bool is_slow = !has_common_delay && age >= context_.hedge_policy.get_delay();
    if (attempt.is_pending && !attempt.is_hedged && (is_slow || is_urgent) &&
        has_faster_replica(attempt, now) && (is_urgent || context_.hedge_policy.try_acquire_hedge())) {
      attempt.is_hedged = true;
      hedged_counter.Increment();
      slow_shards.insert(slow_shards.end(), attempt.shards.begin(), attempt.shards.end());
    }
  }
  for (const uint32_t shard : requested_shards_) {
    const ShardRoute& route = context_.topology->shards[shard];
    if (route.expected_exclusion != proto::EXCLUSION_UNREACHABLE) {
      continue;
    }
    // The shard is given up early only if this gateway's own requests confirm the controller's view.
    const size_t responsive_count = std::ranges::count_if(
        route.replica_nodes, [&](uint32_t node) { return !get_load(node).is_unresponsive(now); });
    if (2 * responsive_count < route.replica_nodes.size()) {
      close_shard(shard);
    }
    slow_shards.push_back(shard);
  }
  dispatch_shards(slow_shards);
  finish_if_complete();
}

void ShardFanOut::finish_if_complete() {
  if (open_count_ != 0 || std::exchange(is_finished_, true)) {
    return;
  }
  std::vector<ShardExclusion> excluded;
  for (const uint32_t shard : requested_shards_) {
    if (!shard_states_[shard].accepted_attempt) {
      excluded.push_back({ShardId{shard}, shard_states_[shard].reason});
    }
  }
  std::ranges::sort(excluded, {}, &ShardExclusion::shard);
  finish(std::move(excluded));
}

}  // namespace driftless
