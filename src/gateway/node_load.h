// What a gateway has observed of the nodes' latency, for replica choice and hedging.
#pragma once

#include <cstdint>
#include <optional>

#include "common/types.h"

namespace driftless {

struct LatencyEstimate {
  double fixed_seconds = 0;
  double unit_seconds = 0;

  double compute_seconds(size_t unit_count) const {
    return fixed_seconds + unit_seconds * static_cast<double>(unit_count);
  }
};

// A moving average that one stall hardly moves.
class SmoothedSeconds {
 public:
  // retained_share is the weight of the previous value.
  void add_sample(double seconds, double retained_share);
  double get_seconds() const { return seconds_; }

 private:
  double seconds_ = 0;
};

// The load of one node, for one kind of request. Not thread-safe.
// A request costs units of work, such as shards to scan. Its latency is modelled as the network's part plus
// a time per unit, for its own units and those ahead of it.
class NodeLoad {
 public:
  struct Request {
    TimePoint start_time;
    uint32_t unit_count = 0;
    double queued_unit_count = 0;  // Including those that the node probably had left of earlier requests.
  };

  Request record_request(TimePoint now, uint32_t unit_count);
  // node_time is the part of the latency that the request spent on the node, if the reply says so.
  void record_reply(TimePoint now, const Request& request, std::optional<Duration> node_time);
  // The request failed or was refused. The node is avoided for some hundred milliseconds.
  void record_failure(TimePoint now, const Request& request);

  // Returns the expected latency of one more request. It grows while the node is silent, so a paused node is
  // avoided before any request times out.
  LatencyEstimate estimate_latency(TimePoint now) const;
  // Whether a request has just failed, or requests have had no reply at all for a while.
  bool is_unresponsive(TimePoint now) const;

 private:
  double get_silence_seconds(TimePoint now) const;

  uint32_t pending_unit_count_ = 0;
  SmoothedSeconds network_time_;
  SmoothedSeconds unit_time_;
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
  // half of the budget. The other half is left for bursts.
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
