#include "benchmark/gateway_chooser.h"

#include <cmath>
#include <optional>

namespace driftless {
namespace {

constexpr double kSampleWeight = 0.05;
// The estimate of an avoided gateway fades, so that it is tried again.
constexpr std::chrono::duration<double> kHalfLife{2};
// Smaller differences do not matter.
constexpr double kLatencyOffsetMs = 5;
// A gateway that takes twice as long as the others gets 3% of their traffic. With an exponent of 1 it would
// get a quarter, and set the p99. See journal/gateway-choice.md.
constexpr int kLatencyExponent = 4;
// A TLS handshake takes two round trips, and a busy gateway delays it.
constexpr double kHandshakeLatencyFactor = 3;

}  // namespace

double GatewayChooser::estimate_latency_ms(TimePoint now, size_t gateway_index) const {
  const RecentLatency& latency = latencies_[gateway_index];
  return latency.mean_ms * std::exp2((latency.update_time - now) / kHalfLife);
}

void GatewayChooser::record_latency(TimePoint now, size_t gateway_index, Duration latency) {
  const MutexLock lock(mutex_);
  const double latency_ms = std::chrono::duration<double, std::milli>(latency).count();
  latencies_[gateway_index] = {std::lerp(estimate_latency_ms(now, gateway_index), latency_ms, kSampleWeight),
                               now};
}

size_t GatewayChooser::start_request(TimePoint now,
                                     absl::FunctionRef<Availability(size_t gateway_index)> get_availability) {
  const MutexLock lock(mutex_);
  for (; !failures_.empty() && failures_.front().expiry_time <= now; failures_.pop_front()) {
    --open_counts_[failures_.front().gateway_index];
  }
  size_t best_index = 0;
  std::optional<double> best_cost;
  for (size_t offset = 0; offset < open_counts_.size() && !(is_round_robin_ && best_cost); ++offset) {
    const size_t index = (next_index_ + offset) % open_counts_.size();
    const Availability availability = get_availability(index);
    const double latency_ms = (estimate_latency_ms(now, index) + kLatencyOffsetMs) *
                              (availability == Availability::kNeedsHandshake ? kHandshakeLatencyFactor : 1);
    const double cost = static_cast<double>(open_counts_[index] + 1) * std::pow(latency_ms, kLatencyExponent);
    if (availability != Availability::kExcluded && (!best_cost || cost < *best_cost)) {
      best_index = index;
      best_cost = cost;
    }
  }
  next_index_ = (best_index + 1) % open_counts_.size();
  ++open_counts_[best_index];
  return best_index;
}

void GatewayChooser::finish_request(TimePoint now, size_t gateway_index, bool has_failed) {
  const MutexLock lock(mutex_);
  if (has_failed) {
    failures_.push_back({now + kFailurePenalty, gateway_index});
  } else {
    --open_counts_[gateway_index];
  }
}

}  // namespace driftless
