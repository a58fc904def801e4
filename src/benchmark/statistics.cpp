#include "benchmark/statistics.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "common/json.h"

namespace driftless {
namespace {

// Returns the nearest-rank quantile of value_count values, of which those not listed are infinite.
double compute_quantile(std::vector<double> values, size_t value_count, double quantile) {
  const auto rank = static_cast<size_t>(std::ceil(quantile * static_cast<double>(value_count)));
  if (rank == 0) {
    return 0;
  }
  if (rank > values.size()) {
    return std::numeric_limits<double>::infinity();
  }
  const auto position = values.begin() + static_cast<ptrdiff_t>(rank - 1);
  std::ranges::nth_element(values, position);
  return *position;
}

boost::json::value format_latency(double latency_ms) {
  return std::isinf(latency_ms) ? boost::json::value()
                                : boost::json::value(std::round(latency_ms * 100) / 100);
}

template <typename Record>
auto select_records(const std::deque<Record>& records, TimePoint begin, double duration_s) {
  return std::ranges::subrange(
      std::ranges::lower_bound(records, begin, {}, &Record::scheduled_time),
      std::ranges::lower_bound(records, begin + convert_seconds(duration_s), {}, &Record::scheduled_time));
}

}  // namespace

void RequestStatistics::add_request(const RequestRecord& record) {
  ++request_count_;
  hedged_count_ += record.is_hedged ? 1 : 0;
  ++counts_[to_underlying(record.outcome)];
  const std::chrono::duration<double, std::milli> latency = record.reply_time - record.scheduled_time;
  if (record.outcome == Outcome::kFull) {
    full_latencies_ms_.push_back(latency.count());
  }
  if (record.outcome == Outcome::kFull || record.outcome == Outcome::kPartial) {
    answered_latencies_ms_.push_back(latency.count());
  }
}

double RequestStatistics::get_full_share() const {
  return request_count_ == 0
             ? 1
             : static_cast<double>(get_count(Outcome::kFull)) / static_cast<double>(request_count_);
}

double RequestStatistics::compute_latency_ms(double quantile) const {
  return compute_quantile(full_latencies_ms_, request_count_, quantile);
}

boost::json::object RequestStatistics::format_json(double duration_s) const {
  const auto format_answered_latency = [&](double quantile) {
    return format_latency(compute_quantile(answered_latencies_ms_, answered_latencies_ms_.size(), quantile));
  };
  return {{"count", request_count_},
          {"full", get_count(Outcome::kFull)},
          {"partial", get_count(Outcome::kPartial)},
          {"refused", get_count(Outcome::kRefused)},
          {"timeout", get_count(Outcome::kTimeout)},
          {"error", get_count(Outcome::kError)},
          {"dropped", get_count(Outcome::kDropped)},
          {"hedged", hedged_count_},
          {"full_share", get_full_share()},
          {"full_per_s", std::llround(static_cast<double>(get_count(Outcome::kFull)) / duration_s)},
          {"p50_ms", format_latency(compute_latency_ms(0.5))},
          {"p99_ms", format_latency(compute_latency_ms(0.99))},
          {"p999_ms", format_latency(compute_latency_ms(0.999))},
          {"answered_p50_ms", format_answered_latency(0.5)},
          {"answered_p99_ms", format_answered_latency(0.99)},
          {"answered_max_ms", format_answered_latency(1)}};
}

IntervalStatistics::IntervalStatistics(const std::deque<SearchRecord>& search_records,
                                       const std::deque<WriteRecord>& write_records, TimePoint begin,
                                       double interval_duration_s)
    : duration_s(interval_duration_s) {
  absl::flat_hash_set<uint64_t> text_hashes;
  std::set<uint32_t> shards;
  for (const SearchRecord& record : select_records(search_records, begin, duration_s)) {
    searches.add_request(record);
    searches_by_kind[to_underlying(record.kind)].add_request(record);
    searches_by_filter_kind[to_underlying(record.filter_kind)].add_request(record);
    if (record.outcome != Outcome::kDropped) {
      searches_by_gateway.resize(std::max<size_t>(searches_by_gateway.size(), record.gateway_index + 1));
      searches_by_gateway[record.gateway_index].add_request(record);
    }
    text_hashes.insert(record.text_hash);
    shards.insert(record.excluded_shards.begin(), record.excluded_shards.end());
  }
  for (const WriteRecord& record : select_records(write_records, begin, duration_s)) {
    writes.add_request(record);
  }
  distinct_query_count = text_hashes.size();
  excluded_shards.assign(shards.begin(), shards.end());
}

boost::json::object IntervalStatistics::format_json() const {
  return {{"duration_s", duration_s},
          {"searches", searches.format_json(duration_s)},
          {"writes", writes.format_json(duration_s)},
          {"distinct_query_count", distinct_query_count},
          {"excluded_shards", boost::json::value_from(excluded_shards)}};
}

boost::json::object format_latency_parts(const std::deque<SearchRecord>& search_records, TimePoint begin,
                                         double duration_s) {
  std::vector<const SearchRecord*> records;
  for (const SearchRecord& record : select_records(search_records, begin, duration_s)) {
    if (record.outcome == Outcome::kFull || record.outcome == Outcome::kPartial) {
      records.push_back(&record);
    }
  }
  std::ranges::sort(records, std::greater(),
                    [](const SearchRecord* record) { return record->reply_time - record->scheduled_time; });
  const ptrdiff_t tail_count = (std::ssize(records) + 99) / 100;
  boost::json::object parts;
  for (size_t part = 0; part < kLatencyPartNames.size() && !records.empty(); ++part) {
    std::vector<double> values_ms(records.size());
    std::ranges::transform(records, values_ms.begin(), [part](const SearchRecord* record) {
      return record->latency_parts[part] / 1000.0;
    });
    const double tail_sum_ms = std::reduce(values_ms.begin(), values_ms.begin() + tail_count);
    parts[kLatencyPartNames[part]] = {
        {"p50_ms", format_latency(compute_quantile(values_ms, values_ms.size(), 0.5))},
        {"p99_ms", format_latency(compute_quantile(values_ms, values_ms.size(), 0.99))},
        {"tail_mean_ms", format_latency(tail_sum_ms / static_cast<double>(tail_count))}};
  }
  return parts;
}

}  // namespace driftless
