#include "search/peer_load.h"

#include <algorithm>
#include <cmath>

#include "search/route_table.h"

namespace driftless {
namespace {

constexpr double kRequestWeight = 0.15;
constexpr double kMaxSampleRatio = 3;
// The share of a scan's latency that does not depend on the peer's load: the network, and one pass.
constexpr double kFixedLatencyShare = 0.5;

}  // namespace

void MovingAverage::add_sample(double sample, double weight) {
  value_ = value_ == 0 ? sample : std::lerp(value_, std::min(sample, kMaxSampleRatio * value_), weight);
}

PeerLoad::Request PeerLoad::record_request(TimePoint now, size_t unit_count) {
  if (open_request_count_++ == 0) {
    last_progress_time_ = now;
  }
  open_unit_count_ += unit_count;
  return {now, unit_count, open_unit_count_};
}

void PeerLoad::record_latency(TimePoint now, const Request& request, size_t unit_count) {
  const double request_share = static_cast<double>(unit_count) / static_cast<double>(request.unit_count);
  const double weight = request_share * std::max(kRequestWeight, 1 - compute_decay(now));
  latency_ns_.add_sample(static_cast<double>((now - request.send_time).count()), weight);
  peak_latency_ = std::max(get_peak_latency(now), now - request.send_time);
  concurrent_unit_count_.add_sample(static_cast<double>(request.concurrent_unit_count), weight);
  last_sample_time_ = now;
}

void PeerLoad::record_message(TimePoint now) {
  last_progress_time_ = now;
  failure_time_.reset();
  unanswered_ping_time_.reset();
}

void PeerLoad::record_end(TimePoint now, const Status& status) {
  if (status) {
    record_message(now);
  } else {
    is_failure_caused_by_load_ =
        is_caused_by_load(get_exclusion_reason(status.error().code)) && !may_be_down(now);
    failure_time_ = now;
  }
  --open_request_count_;
}

void PeerLoad::record_own_stall(TimePoint now, Duration duration) {
  last_progress_time_ = std::min(now, last_progress_time_ + duration);
}

double PeerLoad::compute_decay(TimePoint now) const {
  return std::exp2(std::chrono::duration<double>(last_sample_time_ - now) / objective_.get_failure_timeout());
}

Duration PeerLoad::get_peak_latency(TimePoint now) const {
  return std::chrono::duration_cast<Duration>(peak_latency_ * compute_decay(now));
}

Duration PeerLoad::get_silence(TimePoint now) const {
  return open_request_count_ == 0 ? Duration::zero() : now - last_progress_time_;
}

Duration PeerLoad::get_unresponsive_latency(TimePoint now) const {
  return failure_time_ ? objective_.get_failure_timeout() : get_silence(now);
}

Duration PeerLoad::get_latency(TimePoint now) const {
  // The estimate of an avoided peer decays, so it is tried again, but with only one request at a time.
  const double latency_ns = latency_ns_.get_value() * (open_unit_count_ == 0 ? compute_decay(now) : 1);
  return std::max(Duration(std::llround(latency_ns)), get_unresponsive_latency(now));
}

Duration PeerLoad::estimate_latency(TimePoint now, size_t unit_count, double usual_unit_count) const {
  const double relative_load = static_cast<double>(open_unit_count_ + unit_count) /
                               std::max(usual_unit_count, static_cast<double>(unit_count));
  const double factor = std::lerp(relative_load, 1, kFixedLatencyShare);
  return std::max(std::chrono::duration_cast<Duration>(get_latency(now) * factor),
                  get_unresponsive_latency(now));
}

bool PeerLoad::is_silent(TimePoint now) const {
  return get_silence(now) >=
         std::clamp(get_mean_latency() * 3 / 2, objective_.get_silence_timeout(), objective_.latency);
}

bool PeerLoad::has_missed_ping(TimePoint now) const {
  return is_silent(now) && unanswered_ping_time_ &&
         now - *unanswered_ping_time_ >= objective_.get_step_timeout();
}

bool PeerLoad::is_down(TimePoint now) const {
  return may_be_down(now) && has_recent_stall(now);
}

bool PeerLoad::may_be_down(TimePoint now) const {
  return get_silence(now) >= objective_.get_failure_timeout() ||
         (failure_time_ && !is_failure_caused_by_load_ && is_stalled(now));
}

bool PeerLoad::has_recent_stall(TimePoint now) const {
  const Duration timeout = objective_.get_stall_timeout();
  return get_silence(now) >= timeout || (failure_time_ && now - *failure_time_ < timeout);
}

bool PeerLoad::is_stalled(TimePoint now) const {
  return has_recent_stall(now) || (failure_time_ && open_request_count_ != 0);
}

bool PeerLoad::try_start_ping(TimePoint now) {
  if (now < next_ping_time_ || !(failure_time_ || is_silent(now))) {
    return false;
  }
  next_ping_time_ = now + objective_.latency;
  unanswered_ping_time_ = unanswered_ping_time_.value_or(now);
  return true;
}

}  // namespace driftless
