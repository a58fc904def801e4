#include "node/search_delay_monitor.h"

#include <limits>

#include "common/concurrency/pacer.h"
#include "common/metrics.h"

namespace driftless {

void SearchDelayMonitor::start(size_t core_count) {
  Pacer::get_instance().start(core_count);
  schedule_measurement();
}

void SearchDelayMonitor::stop() {
  Pacer::get_instance().stop();
}

void SearchDelayMonitor::schedule_measurement() {
  loop_.post_after(PacingBudget::kInterval,
                   [this, due_time = Clock::now() + PacingBudget::kInterval] { measure_delay(due_time); });
}

void SearchDelayMonitor::measure_delay(TimePoint due_time) {
  static prometheus::Gauge& gauge = get_gauge(
      "background_budget_cores", "Cores that paced work may use beyond its minimum, or +Inf without a limit");
  const ScanStatistics statistics = engine_.get_statistics();
  const auto wait_count = static_cast<int64_t>(statistics.wait_count - last_statistics_.wait_count);
  // A search that has not started yet shows an overload sooner than those that have.
  Duration delay = engine_.get_queueing_delay();
  if (wait_count > 0) {
    delay = std::max(delay, (statistics.wait_time - last_statistics_.wait_time) / wait_count) +
            (Clock::now() - due_time);
  }
  last_statistics_ = statistics;
  gauge.Set(Pacer::get_instance().record_delay(delay).value_or(std::numeric_limits<double>::infinity()));
  schedule_measurement();
}

}  // namespace driftless
