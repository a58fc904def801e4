// Counts and latency percentiles of the requests scheduled in an interval.
#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <vector>

#include "benchmark/records.h"

namespace driftless {

class RequestStatistics {
 public:
  void add_request(const RequestRecord& record);

  uint64_t get_count(Outcome outcome) const { return counts_[to_underlying(outcome)]; }
  // Returns 1 without requests.
  double get_full_share() const;

  // Latency counts from the scheduled time. A miss counts as infinite, so the result may be infinite.
  double compute_latency_ms(double quantile) const;

  boost::json::object format_json(double duration_s) const;

 private:
  uint64_t request_count_ = 0;
  uint64_t hedged_count_ = 0;
  std::array<uint64_t, to_underlying(Outcome::kDropped) + 1> counts_{};
  std::vector<double> full_latencies_ms_;
  std::vector<double> answered_latencies_ms_;  // Of full and partial answers.
};

struct IntervalStatistics {
  IntervalStatistics(const std::deque<SearchRecord>& search_records,
                     const std::deque<WriteRecord>& write_records, TimePoint begin,
                     double interval_duration_s);

  boost::json::object format_json() const;

  double duration_s;
  RequestStatistics searches;
  std::array<RequestStatistics, kQueryKindNames.size()> searches_by_kind;
  std::array<RequestStatistics, kFilterKindNames.size()> searches_by_filter_kind;
  RequestStatistics writes;
  std::vector<RequestStatistics> searches_by_gateway;  // Of the searches that were sent.
  uint64_t distinct_query_count = 0;
  std::vector<uint32_t> excluded_shards;  // Of any partial answer, ascending.
};

// Returns, for each of kLatencyPartNames, its percentiles over the interval's answered searches, and its mean
// over the slowest hundredth of them.
boost::json::object format_latency_parts(const std::deque<SearchRecord>& search_records, TimePoint begin,
                                         double duration_s);

}  // namespace driftless
