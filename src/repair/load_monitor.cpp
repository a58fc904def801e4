#include "repair/load_monitor.h"

#include <algorithm>

#include "common/metrics.h"
#include "proto/drift.pb.h"

namespace driftless {
namespace {

using std::chrono::milliseconds;

// Leaves the rest of a search's 50 ms for the slowest of its scans, the network and the texts.
constexpr Duration kTargetLatency = milliseconds(20);
constexpr size_t kTargetPercentile = 95;
// The window is extended, up to the maximum, until it has kMinSampleCount samples.
constexpr Duration kMinWindow = milliseconds(200);
constexpr Duration kMaxWindow = milliseconds(2000);
constexpr size_t kMinSampleCount = 40;

constexpr Duration kAdjustmentInterval = milliseconds(20);
constexpr Duration kPeerPollInterval = milliseconds(100);
constexpr Duration kPeerReportLifetime = 3 * kPeerPollInterval;

}  // namespace

std::optional<double> LatencyWindow::compute_latency_ratio(TimePoint now) {
  while (!samples_.empty() &&
         now - samples_.front().time > (samples_.size() > kMinSampleCount ? kMinWindow : kMaxWindow)) {
    samples_.pop_front();
  }
  if (samples_.empty()) {
    return std::nullopt;
  }
  std::vector<Duration> latencies(samples_.size());
  std::ranges::transform(samples_, latencies.begin(), &Sample::latency);
  const auto percentile =
      latencies.begin() + static_cast<ptrdiff_t>(latencies.size() * kTargetPercentile / 100);
  std::ranges::nth_element(latencies, percentile);
  return std::chrono::duration<double>(*percentile) / kTargetLatency;
}

LoadMonitor::LoadMonitor(EventLoop& loop, RpcClient& rpc, ScanEngine& engine, BackgroundBudget& budget,
                         Callback<HostedReplicas()> describe_replicas)
    : rpc_(rpc), engine_(engine), budget_(budget), describe_replicas_(std::move(describe_replicas)) {
  loop.post_periodically(kAdjustmentInterval, [this] { adjust_budget(); });
  loop.post_periodically(kPeerPollInterval, [this] { poll_peers(); });
}

void LoadMonitor::register_methods(RpcServer& server) {
  server.register_method<proto::LoadRequest, proto::LoadResponse>(
      [this](const proto::LoadRequest&, Responder<proto::LoadResponse> respond) {
        proto::LoadResponse response;
        response.set_latency_ratio(own_latency_ratio_);
        respond(response);
      });
}

void LoadMonitor::adjust_budget() {
  static prometheus::Gauge& budget_gauge =
      get_gauge("background_budget_cores", "The cores that background work may use.");
  static prometheus::Gauge& ratio_gauge =
      get_gauge("scan_latency_ratio", "This node's recent scan latency, as a multiple of its target.");
  const TimePoint now = Clock::now();
  const ScanActivity activity = engine_.take_activity();
  for (const Duration latency : activity.latencies) {
    latencies_.add_sample(now, latency);
  }
  LoadObservation load{latencies_.compute_latency_ratio(now), unscanned_share_, activity.task_time};
  own_latency_ratio_ = load.latency_ratio.value_or(0);
  absl::erase_if(peer_reports_,
                 [&](const auto& entry) { return now - entry.second.time > kPeerReportLifetime; });
  for (const auto& [address, report] : peer_reports_) {
    load.latency_ratio = std::max(load.latency_ratio.value_or(0), report.latency_ratio);
  }
  budget_.observe_load(load, now);
  engine_.set_thread_limit(budget_.get_scan_thread_limit());
  budget_gauge.Set(budget_.get_cores());
  ratio_gauge.Set(own_latency_ratio_);
}

void LoadMonitor::poll_peers() {
  const HostedReplicas replicas = describe_replicas_();
  unscanned_share_ = replicas.unscanned_share;
  if (!budget_.is_in_use()) {
    return;
  }
  for (const std::string& address : replicas.peer_addresses) {
    rpc_.call<proto::LoadResponse>(address, proto::LoadRequest(), kPeerReportLifetime,
                                   [this, address](const Result<proto::LoadResponse>& response) {
                                     if (response && response->latency_ratio() > 0) {
                                       peer_reports_[address] = {Clock::now(), response->latency_ratio()};
                                     }
                                   });
  }
}

}  // namespace driftless
