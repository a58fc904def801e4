// What a gateway has observed of the nodes' latency, for replica choice and hedging.
#pragma once

#include <cstdint>

#include "common/types.h"

namespace driftless {

// The load of one node. Not thread-safe.
class NodeLoad {
 public:
  void record_request(TimePoint now);
  void record_reply(TimePoint now, Duration latency);
  // The request failed or was refused. The node is avoided for some hundred milliseconds.
  void record_failure(TimePoint now);

  // Returns the expected latency of one more request, in seconds. It grows while the node is silent, so a
  // paused node is avoided before any request times out.
  double estimate_latency(TimePoint now) const;
  // Whether a request has just failed, or requests have had no reply at all for a while.
  bool is_unresponsive(TimePoint now) const;

 private:
  double get_decayed_latency(TimePoint now) const;

  uint32_t pending_count_ = 0;
  double smoothed_latency_seconds_ = 0;
  TimePoint last_sample_time_;
  TimePoint last_failure_time_;
  TimePoint last_progress_time_;  // The last reply, or the request that ended an idle period.
};

// Decides when one kind of request is duplicated to another replica. Not thread-safe.
class HedgePolicy {
 public:
  // budget_ratio is the long-run limit of hedges per request.
  explicit HedgePolicy(double budget_ratio) : budget_ratio_(budget_ratio) {}

  // Returns how long a request may go unanswered: the percentile of recent latencies at which hedges take
  // half
  // of the budget. The other half is left for bursts.
  Duration get_delay() const;
  void record_latency(Duration latency);

  void record_request();
  // Returns false if the budget is spent.
  bool try_acquire_hedge();

 private:
  static constexpr double kMaxTokenCount = 100;

  double budget_ratio_;
  double token_count_ = kMaxTokenCount;
  double percentile_seconds_ = 0.005;
};

}  // namespace driftless
