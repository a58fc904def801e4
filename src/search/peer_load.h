// What a coordinator has observed of one peer's latency and liveness.
#pragma once

#include <cmath>
#include <optional>

#include "common/result.h"
#include "search/search_options.h"

namespace driftless {

// A moving average that one outlier hardly moves.
class MovingAverage {
 public:
  // weight, from 0 to 1, is the sample's share of the result.
  void add_sample(double sample, double weight);
  // Returns 0 before the first sample.
  double get_value() const { return value_; }

 private:
  double value_ = 0;
};

// A unit of work is one query on one shard.
class PeerLoad {
 public:
  struct Request {
    TimePoint send_time;
    size_t unit_count = 0;
    size_t concurrent_unit_count = 0;  // The peer's open units, with these.
  };

  explicit PeerLoad(LatencyObjective objective) : objective_(objective) {}

  Request record_request(TimePoint now, size_t unit_count);
  // Some units of the request have taken until now. Refusals are no samples.
  void record_latency(TimePoint now, const Request& request, size_t unit_count);
  // The units are answered, refused or cancelled.
  void release_units(size_t unit_count) { open_unit_count_ -= unit_count; }
  void record_message(TimePoint now);
  // node_time is ScanReplies::elapsed, which excludes the network.
  void record_node_time(Duration node_time) { last_node_time_ = node_time; }
  // Call it for each reply to a query.
  void record_outcome(bool is_refused_for_load) { is_refusing_for_load_ = is_refused_for_load; }
  // Call it once for each request.
  void record_end(TimePoint now, const Status& status);
  // This process has not run for `duration` until now. That time does not count as the peer's silence.
  void record_own_stall(TimePoint now, Duration duration);

  Duration get_mean_latency() const { return Duration(std::llround(latency_ns_.get_value())); }
  // Returns the highest recent latency. Each counts half after the failure timeout.
  Duration get_peak_latency(TimePoint now) const;
  // Returns Duration::max() before the first reply.
  Duration get_last_node_time() const { return last_node_time_; }
  // Returns the recent mean, or more if the peer is silent or has failed.
  Duration get_latency(TimePoint now) const;
  double get_usual_unit_count() const { return concurrent_unit_count_.get_value(); }
  // Returns the expected latency of a further request. Peers that are compared need the same
  // usual_unit_count. By its own, a peer that has been getting little would look overloaded by any request.
  Duration estimate_latency(TimePoint now, size_t unit_count, double usual_unit_count) const;
  // Whether it is not stalled, and its last reply had no refusal that load causes.
  bool is_accepting(TimePoint now) const {
    return !is_refusing_for_load_ && !failure_time_ && !is_stalled(now);
  }
  // Whether the peer has had open requests, and has sent nothing, for unusually long.
  bool is_silent(TimePoint now) const;
  // Whether it is silent, and has had the time to answer a ping.
  bool has_missed_ping(TimePoint now) const;
  // Whether it has just failed a request, or has been silent for the stall timeout.
  bool is_stalled(TimePoint now) const;
  // Whether it has been silent for the failure timeout, or its connection has failed. An old failure counts
  // only once a later request has stalled, because the peer may have returned meanwhile.
  bool is_down(TimePoint now) const;
  // Like is_down, but an old failure counts as soon as a request is open.
  bool may_be_down(TimePoint now) const;
  // Returns true if the caller should send an empty request, whose reply would clear a suspicion.
  bool try_start_ping(TimePoint now);

 private:
  // Returns the share of the estimate that its age has left.
  double compute_decay(TimePoint now) const;
  Duration get_silence(TimePoint now) const;
  bool has_recent_stall(TimePoint now) const;
  Duration get_unresponsive_latency(TimePoint now) const;

  const LatencyObjective objective_;
  MovingAverage latency_ns_;
  MovingAverage concurrent_unit_count_;
  Duration peak_latency_{};  // At last_sample_time_.
  Duration last_node_time_ = Duration::max();
  size_t open_unit_count_ = 0;
  size_t open_request_count_ = 0;
  TimePoint last_sample_time_;
  TimePoint last_progress_time_;  // The last message, or the request that ended an idle period.
  TimePoint next_ping_time_;
  std::optional<TimePoint> unanswered_ping_time_;  // Of the first ping since the last message.
  std::optional<TimePoint> failure_time_;          // Set until the next message.
  bool is_failure_caused_by_load_ = false;
  bool is_refusing_for_load_ = false;
};

}  // namespace driftless
