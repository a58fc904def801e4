#include "common/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace driftless {
namespace {

prometheus::Registry& get_registry() {
  static prometheus::Registry registry;
  return registry;
}

template <typename Builder>
auto& get_family(Builder builder, const std::string& name, const std::string& help) {
  return builder.Name("driftless_" + name).Help(help).Register(get_registry());
}

}  // namespace

prometheus::Counter& get_counter(const std::string& name, const std::string& help,
                                 const MetricLabels& labels) {
  return get_family(prometheus::BuildCounter(), name, help).Add(labels);
}

prometheus::Gauge& get_gauge(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return get_family(prometheus::BuildGauge(), name, help).Add(labels);
}

prometheus::Histogram& get_latency_histogram(const std::string& name, const std::string& help,
                                             const MetricLabels& labels) {
  const prometheus::Histogram::BucketBoundaries bounds_seconds{
      0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10};
  return get_family(prometheus::BuildHistogram(), name, help).Add(labels, bounds_seconds);
}

std::string format_metrics() {
  return prometheus::TextSerializer().Serialize(get_registry().Collect());
}

}  // namespace driftless
