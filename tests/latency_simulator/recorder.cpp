#include "latency_simulator/recorder.h"

#include <numeric>

namespace driftless::latency {

double compute_quantile_ms(std::vector<Seconds> samples, double quantile) {
  if (samples.empty()) {
    return 0;
  }
  const auto sample =
      samples.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(samples.size() - 1));
  std::ranges::nth_element(samples, sample);
  return *sample / 1ms;
}

void Recorder::record_search(Outcome outcome, Seconds latency) {
  ++outcome_counts[outcome];
  if (outcome != Outcome::kRefused) {
    latencies.push_back(latency);
  }
}

void Recorder::record_call(const SendScan& call) {
  ++scan_count;
  (call.purpose == CallPurpose::kRetry ? retried_unit_count : first_unit_count) +=
      call.shards->size() * call.plans->size();
}

void Recorder::record_stages(const SearchTimes& times) {
  for (const auto& [stage, duration] :
       {std::pair("batch", times.batch), std::pair("scan", times.scan), std::pair("slowest-node", times.node),
        std::pair("fetch", times.fetch)}) {
    if (duration != Duration::zero()) {
      stage_latencies[stage].emplace_back(duration);
    }
  }
  repetition_count += times.has_repeated_scan ? 1 : 0;
}

double Recorder::get_share(Outcome outcome) const {
  double matching_count = 0;
  double total_count = 0;
  for (const auto& [other_outcome, count] : outcome_counts) {
    matching_count += other_outcome == outcome ? static_cast<double>(count) : 0;
    total_count += static_cast<double>(count);
  }
  return matching_count / total_count;
}

std::string Recorder::format_summary() const {
  return fmt::format(
      "p50={:.1f} p99={:.1f} p99.9={:.1f} ms full={:.2f}% partial={:.2f}% healthy_excluded={:.2f}% "
      "refused={:.2f}% wrong={:.2f}%",
      get_p50_ms(), get_p99_ms(), compute_quantile_ms(latencies, 0.999), 100 * get_share(Outcome::kFull),
      100 * get_share(Outcome::kPartial), 100 * get_share(Outcome::kHealthyShardExcluded),
      100 * get_share(Outcome::kRefused), 100 * get_share(Outcome::kWrong));
}

std::string Recorder::format_details(Seconds duration) const {
  std::string text = "  count, mean/p99 in ms:";
  for (const auto& [stage, samples] : stage_latencies) {
    text += fmt::format(" {}={},{:.1f}/{:.1f}", stage, samples.size(),
                        std::reduce(samples.begin(), samples.end()) / samples.size() / 1ms,
                        compute_quantile_ms(samples, 0.99));
  }
  text += "\n  p99 of each tenth of the answers:";
  for (size_t index = 0; index < 10; ++index) {
    const auto find_boundary = [&](size_t tenth_count) {
      return latencies.begin() + static_cast<ptrdiff_t>(tenth_count * latencies.size() / 10);
    };
    text +=
        fmt::format(" {:.0f}", compute_quantile_ms({find_boundary(index), find_boundary(index + 1)}, 0.99));
  }
  return text + fmt::format(
                    "\n  scans/s={:.0f} updates/s={:.0f} fetches/s={:.0f} texts/s={:.0f} repetitions={} "
                    "retried={:.1f}% "
                    "nodes: scan={:.0f}% other={:.0f}% "
                    "busiest gateway={:.0f}%, thread={:.0f}%",
                    static_cast<double>(scan_count) / duration.count(),
                    static_cast<double>(update_count) / duration.count(),
                    static_cast<double>(fetch_count) / duration.count(),
                    static_cast<double>(text_count) / duration.count(), repetition_count,
                    100 * static_cast<double>(retried_unit_count) / static_cast<double>(first_unit_count),
                    100 * node_scan_utilization, 100 * node_task_utilization, 100 * max_gateway_utilization,
                    100 * max_gateway_thread_utilization);
}

}  // namespace driftless::latency
