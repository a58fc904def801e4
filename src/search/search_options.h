// How searches are batched, hedged and admitted. docs/scaling.md explains each setting.
#pragma once

#include <algorithm>
#include <optional>

#include "common/types.h"

namespace driftless {

// The 99th percentile that searches should meet. Every timer of the search path is a multiple of it.
struct LatencyObjective {
  Duration latency = std::chrono::milliseconds(50);

  // How often open requests are checked for hedging, cancellation and deadlines.
  Duration get_check_interval() const { return latency / 25; }
  // The longest wait for a batch or a ping, and for the first peer of a fence or a witness.
  Duration get_step_timeout() const { return latency / 6; }
  // A peer that owes a reply and has sent nothing for this long is pinged, and its requests fail over.
  // So do the first requests to a replica whose fences get no confirmation.
  Duration get_silence_timeout() const { return latency * 2 / 5; }
  // After this long, such a peer has stalled, and work goes elsewhere whatever that costs.
  Duration get_stall_timeout() const { return latency * 2; }
  // After this long, it has failed. A saturated machine causes stalls, but hardly failures.
  Duration get_failure_timeout() const { return latency * 20; }
};

struct SearchOptions {
  LatencyObjective objective;
  // After a batch, the next one waits this long for each request to a node that has no reply yet. So batches
  // grow with the fan-out and under a backlog. See journal/one-tier.md.
  Duration delay_per_request = std::chrono::microseconds(100);
  // A fixed least time between two batches, instead of that.
  std::optional<Duration> batch_interval;
  // Replies carry texts unless more than this many of a search's are expected to lose the merge. The search
  // then fetches those of its winners, which costs a round trip and saves bytes and reads. See
  // journal/width-of-32-groups.md.
  size_t max_spare_text_count = 1000;
  // Further threads that send the calls to nodes and decode the replies. They shorten a wide batch by
  // milliseconds, but each hop can cost as much on a contended host. Set it if gateway-search is saturated.
  // See journal/one-tier.md.
  size_t fan_out_thread_count = 0;
  // The long-run limit of hedged and retried work, as a fraction of all work.
  double hedge_budget_ratio = 0.05;
  // Under overload, searches are refused so that the others take less than this. Unset, twice the objective.
  std::optional<Duration> target_latency;

  // request_count is that of the last batch, which the result always leaves room for.
  Duration compute_backlog_delay(size_t unanswered_request_count, size_t request_count = 0) const {
    return std::min<Duration>(
        delay_per_request * unanswered_request_count,
        std::max<Duration>(objective.get_silence_timeout(), 2 * delay_per_request * request_count));
  }
};

// Searches of batch priority have a coordinator and an admission limit of their own, which favor throughput.
inline SearchOptions derive_batch_options(SearchOptions options) {
  constexpr int kTimeFactor = 2;
  options.objective.latency *= kTimeFactor;
  options.delay_per_request *= kTimeFactor;
  if (options.target_latency) {
    *options.target_latency *= kTimeFactor;
  }
  return options;
}

}  // namespace driftless
