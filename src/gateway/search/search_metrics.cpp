#include "gateway/search/search_metrics.h"

#include <vector>

#include "common/metrics.h"

namespace driftless {

void observe_stage(SearchStage stage, Duration duration) {
  static const std::vector<prometheus::Histogram*> histograms = [] {
    std::vector<prometheus::Histogram*> result;
    for (const char* name : {"embed", "tick", "scan", "aggregate", "network", "prefetch", "confirm", "fetch",
                             "verify", "total"}) {
      result.push_back(&get_latency_histogram("search_stage_seconds", "Duration of each stage of a search.",
                                              {{"stage", name}}));
    }
    return result;
  }();
  histograms[to_underlying(stage)]->Observe(std::chrono::duration<double>(duration).count());
}

void count_search_batch(size_t search_count) {
  static prometheus::Counter& batch_counter =
      get_counter("search_batches_total", "Batches sent to the nodes.");
  static prometheus::Counter& query_counter =
      get_counter("search_batched_queries_total", "Queries in those batches, including repeated ones.");
  batch_counter.Increment();
  query_counter.Increment(static_cast<double>(search_count));
}

void count_search(SearchOutcome outcome) {
  static const std::vector<prometheus::Counter*> counters = [] {
    std::vector<prometheus::Counter*> result;
    for (const char* name : {"full", "partial", "refused", "failed"}) {
      result.push_back(&get_counter("searches_total", "Searches by outcome.", {{"outcome", name}}));
    }
    result.push_back(&get_counter("searches_abandoned_total", "Searches whose client has disconnected."));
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

void set_search_limit(double search_count) {
  static prometheus::Gauge& gauge = get_gauge("search_limit", "Searches that may run at once.");
  gauge.Set(search_count);
}

}  // namespace driftless
