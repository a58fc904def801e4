// The process-wide Prometheus registry. Look a metric up once and keep the reference.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <string>

namespace driftless {

using MetricLabels = std::map<std::string, std::string>;

// Each name gets the prefix "driftless_". Equal names and labels give the same metric.
prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const MetricLabels& labels = {});
prometheus::Gauge& get_gauge(const std::string& name, const std::string& help,
                             const MetricLabels& labels = {});
// A histogram of seconds, with buckets from 100 microseconds to 10 seconds.
prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const MetricLabels& labels = {});

// Returns all metrics in the Prometheus text format.
std::string format_metrics();

}  // namespace driftless
