// What a run measures.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "latency_simulator/distributions.h"
#include "search/search_messages.h"

namespace driftless::latency {

enum class Outcome : uint8_t {
  kFull,
  kPartial,  // Exact, and without drifted shards only.
  kHealthyShardExcluded,
  kRefused,  // Or failed.
  kWrong,
};

// Returns the quantile in milliseconds, or 0 without samples.
double compute_quantile_ms(std::vector<Seconds> samples, double quantile);

struct Recorder {
  // Of the answered searches, from their scheduled send time.
  std::vector<Seconds> latencies;
  std::map<Outcome, size_t> outcome_counts;
  std::map<std::string, std::vector<Seconds>> stage_latencies;
  size_t scan_count = 0;
  size_t update_count = 0;
  size_t fetch_count = 0;
  size_t text_count = 0;  // That nodes have sent.
  size_t repetition_count = 0;
  // A unit is one query on one shard of a node.
  size_t first_unit_count = 0;
  size_t retried_unit_count = 0;
  // Shares of the measured interval.
  double node_scan_utilization = 0;
  double node_task_utilization = 0;
  double max_gateway_utilization = 0;
  double max_gateway_thread_utilization = 0;

  void record_search(Outcome outcome, Seconds latency);
  void record_call(const SendScan& call);
  void record_stages(const SearchTimes& times);

  double get_p50_ms() const { return compute_quantile_ms(latencies, 0.5); }
  double get_p99_ms() const { return compute_quantile_ms(latencies, 0.99); }
  double get_share(Outcome outcome) const;
  std::string format_summary() const;
  std::string format_details(Seconds duration) const;
};

}  // namespace driftless::latency
