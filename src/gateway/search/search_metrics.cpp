#include "gateway/search/search_metrics.h"

#include <fmt/compile.h>

#include <array>
#include <vector>

#include "common/metrics.h"

namespace driftless {
namespace {

std::vector<prometheus::Histogram*> get_stage_histograms(std::initializer_list<const char*> names) {
  std::vector<prometheus::Histogram*> histograms;
  for (const char* name : names) {
    histograms.push_back(&get_latency_histogram("search_stage_seconds", "Duration of each stage of a search.",
                                                {{"stage", name}}));
  }
  return histograms;
}

void observe_duration(prometheus::Histogram* histogram, Duration duration) {
  histogram->Observe(std::chrono::duration<double>(duration).count());
}

}  // namespace

void observe_stage(SearchStage stage, Duration duration) {
  static const auto histograms = get_stage_histograms({"embed", "network", "confirm", "verify", "total"});
  observe_duration(histograms[to_underlying(stage)], duration);
}

void observe_search_times(const SearchTimes& times) {
  static const auto histograms = get_stage_histograms({"batch", "scan", "node", "fetch"});
  static prometheus::Counter& repetition_counter = get_counter(
      "search_repeated_scans_total", "Searches that were scanned again, because a limit was too tight.");
  for (size_t index = 0; const Duration duration : {times.batch, times.scan, times.node, times.fetch}) {
    if (duration != Duration::zero()) {
      observe_duration(histograms[index], duration);
    }
    ++index;
  }
  if (times.has_repeated_scan) {
    repetition_counter.Increment();
  }
}

void observe_sample_search(Duration duration, bool has_guess) {
  static const auto histograms = get_stage_histograms({"sample"});
  static prometheus::Counter& guess_counter =
      get_counter("search_guessed_thresholds_total", "Searches that got a threshold from the search sample.");
  observe_duration(histograms.front(), duration);
  if (has_guess) {
    guess_counter.Increment();
  }
}

std::string format_server_timing(const SearchTimes& times) {
  const auto convert_to_ms = [](Duration duration) {
    return static_cast<double>(duration / std::chrono::microseconds(1)) / 1000;
  };
  std::array<char, 160> text;  // A double takes at most 24 characters.
  return {text.data(),
          fmt::format_to(text.data(), FMT_COMPILE("batch;dur={}, scan;dur={}, node;dur={}, fetch;dur={}"),
                         convert_to_ms(times.batch), convert_to_ms(times.scan), convert_to_ms(times.node),
                         convert_to_ms(times.fetch))};
}

void count_received_texts(TextSource source, size_t text_count) {
  static constexpr const char* kHelp = "Texts that nodes have sent for searches.";
  static prometheus::Counter& scan_counter = get_counter("search_texts_total", kHelp, {{"source", "scan"}});
  static prometheus::Counter& fetch_counter = get_counter("search_texts_total", kHelp, {{"source", "fetch"}});
  (source == TextSource::kScan ? scan_counter : fetch_counter).Increment(static_cast<double>(text_count));
}

void count_search(SearchOutcome outcome) {
  static const std::vector<prometheus::Counter*> counters = [] {
    std::vector<prometheus::Counter*> result;
    for (const char* name : {"full", "partial", "refused", "failed"}) {
      result.push_back(&get_counter("searches_total", "Searches by outcome.", {{"outcome", name}}));
    }
    result.push_back(&get_counter("searches_abandoned_total", "Searches whose client has disconnected."));
    result.push_back(&get_counter("searches_invalid_total", "Searches that the nodes refused as invalid."));
    return result;
  }();
  counters[to_underlying(outcome)]->Increment();
}

void count_node_request(NodeRequestKind kind) {
  static const std::vector<prometheus::Counter*> counters = [] {
    std::vector<prometheus::Counter*> result;
    for (const char* name : {"sent", "hedged", "failed"}) {
      result.push_back(&get_counter("gateway_node_requests_total",
                                    "Read requests to nodes, and those hedged or failed.", {{"kind", name}}));
    }
    return result;
  }();
  counters[to_underlying(kind)]->Increment();
}

void set_admission_gauges(double search_limit, double utilization) {
  static prometheus::Gauge& limit_gauge = get_gauge("search_limit", "Searches that may run at once.");
  static prometheus::Gauge& utilization_gauge = get_gauge(
      "gateway_utilization", "Utilization of the busiest event loop or of the cores, at the last search.");
  limit_gauge.Set(search_limit);
  utilization_gauge.Set(utilization);
}

}  // namespace driftless
