#include "benchmark/benchmark_run.h"

#include <cmath>
#include <thread>

#include "benchmark/answer_log.h"
#include "benchmark/statistics.h"
#include "common/files/file.h"
#include "common/json.h"

namespace driftless {
namespace {

constexpr double kMinFullShare = 0.999;
constexpr double kCapacityGrowthFactor = 1.5;
constexpr double kCapacityPrecision = 1.04;
constexpr size_t kMaxCapacityStepCount = 16;

double convert_to_unix_time(TimePoint time) {
  return std::chrono::duration<double>(time.time_since_epoch() + get_unix_time_offset()).count();
}

boost::json::object format_kinds(std::span<const char* const> names,
                                 std::span<const RequestStatistics> statistics, double duration_s) {
  boost::json::object kinds;
  for (size_t kind = 0; kind < names.size(); ++kind) {
    kinds[names[kind]] = statistics[kind].format_json(duration_s);
  }
  return kinds;
}

boost::json::object summarize_wall_changes(Result<std::vector<double>> latencies_ms) {
  boost::json::object summary;
  if (!latencies_ms) {
    summary["error"] = latencies_ms.error().message;
    return summary;
  }
  std::ranges::sort(*latencies_ms);
  summary["count"] = latencies_ms->size();
  if (!latencies_ms->empty()) {
    summary["p50_ms"] = std::llround((*latencies_ms)[latencies_ms->size() / 2]);
    summary["max_ms"] = std::llround(latencies_ms->back());
  }
  return summary;
}

// Runs the steps of options, and appends one report for each. Returns whether the last met the objective.
bool run_steps(LoadGenerator& generator, const RunOptions& options, boost::json::array& reports) {
  const std::vector<LoadPhase> phases = plan_phases(options);
  auto next_phase = phases.begin();
  std::vector<double> durations_s(options.rates.size(), options.duration_s);
  fmt::print(stderr, "sending traffic\n");
  TimePoint begin =
      convert_seconds(options.warmup_s) + generator.run_phases([&]() -> std::optional<LoadPhase> {
        if (next_phase != phases.end()) {
          return *next_phase++;
        }
        if (!options.should_extend || !options.should_extend()) {
          return std::nullopt;
        }
        durations_s.back() += options.window_s;
        return LoadPhase{options.window_s, options.rates.back(), options.writes_per_s};
      });
  std::deque<SearchRecord> search_records = generator.get_searches();
  if (options.merge_searches) {
    options.merge_searches(search_records);
  }
  const auto summarize = [&](double offset_s, double duration_s) {
    return IntervalStatistics(search_records, generator.get_writes(), begin + convert_seconds(offset_s),
                              duration_s);
  };
  const auto summarize_windows = [&](double window_s, double step_duration_s) {
    boost::json::array windows;
    for (size_t index = 0; static_cast<double>(index) * window_s < step_duration_s; ++index) {
      const double offset_s = static_cast<double>(index) * window_s;
      boost::json::object window =
          summarize(offset_s, std::min(window_s, step_duration_s - offset_s)).format_json();
      window["start_s"] = offset_s;
      windows.push_back(std::move(window));
    }
    return windows;
  };
  bool meets_objective = false;
  for (size_t step = 0; step < options.rates.size(); ++step) {
    const double rate = options.rates[step];
    const double step_duration_s = durations_s[step];
    const IntervalStatistics total = summarize(0, step_duration_s);
    const RequestStatistics& searches = total.searches;
    meets_objective =
        searches.compute_latency_ms(0.99) <= options.max_p99_ms && searches.get_full_share() >= kMinFullShare;
    fmt::print(stderr, "{:.0f} searches/s: p50 {:.1f} ms, p99 {:.1f} ms, {:.3f}% full\n", rate,
               searches.compute_latency_ms(0.5), searches.compute_latency_ms(0.99),
               100 * searches.get_full_share());
    boost::json::object report = total.format_json();
    report["rate"] = std::llround(rate);
    report["start_unix_s"] = convert_to_unix_time(begin);
    report["meets_objective"] = meets_objective;
    report["query_kinds"] = format_kinds(kQueryKindNames, total.searches_by_kind, step_duration_s);
    report["filter_kinds"] = format_kinds(kFilterKindNames, total.searches_by_filter_kind, step_duration_s);
    report["latency_parts"] = format_latency_parts(search_records, begin, step_duration_s);
    boost::json::array& gateways = report["gateways"].emplace_array();
    for (const RequestStatistics& statistics : total.searches_by_gateway) {
      gateways.push_back(statistics.format_json(step_duration_s));
    }
    report["windows"] = summarize_windows(options.window_s, step_duration_s);
    if (options.timeline_step_s > 0) {
      report["timeline"] = summarize_windows(options.timeline_step_s, step_duration_s);
    }
    reports.push_back(std::move(report));
    begin += convert_seconds(step_duration_s);
  }
  return meets_objective;
}

// Returns the highest tested rate that met the objective, or 0.
double find_capacity(LoadGenerator& generator, RunOptions options, boost::json::array& reports) {
  double passed_rate = 0;
  double failed_rate = std::numeric_limits<double>::infinity();
  double rate = options.rates.front();
  while (failed_rate > passed_rate * kCapacityPrecision && reports.size() < kMaxCapacityStepCount) {
    options.rates = {rate};
    (run_steps(generator, options, reports) ? passed_rate : failed_rate) = rate;
    if (passed_rate == 0) {
      rate /= kCapacityGrowthFactor;
    } else {
      rate = std::isinf(failed_rate) ? rate * kCapacityGrowthFactor : std::sqrt(passed_rate * failed_rate);
    }
  }
  return passed_rate;
}

}  // namespace

std::vector<LoadPhase> plan_phases(const RunOptions& options) {
  std::vector<LoadPhase> phases = {{options.warmup_s, options.rates.front(), options.writes_per_s}};
  const double burst_end_s = options.burst_start_s + options.burst_duration_s;
  double begin_s = 0;
  for (const double rate : options.rates) {
    const double step_end_s = begin_s + options.duration_s;
    for (const auto& [limit_s, writes_per_s] :
         {std::pair(options.burst_start_s, options.writes_per_s),
          std::pair(burst_end_s, options.burst_writes_per_s), std::pair(step_end_s, options.writes_per_s)}) {
      if (const double end_s = std::min(limit_s, step_end_s); end_s > begin_s) {
        phases.push_back({end_s - begin_s, rate, writes_per_s});
        begin_s = end_s;
      }
    }
  }
  return phases;
}

Result<RunReport> run_benchmark(const Corpus& corpus, const Embedder& embedder,
                                const LoadOptions& load_options, const RunOptions& options) {
  const Result<std::unique_ptr<LoadGenerator>> created = LoadGenerator::create(corpus, load_options);
  DRIFTLESS_RETURN_IF_ERROR(created);
  LoadGenerator& generator = **created;

  generator.open_connections(std::ranges::max(options.rates));
  std::this_thread::sleep_for(convert_seconds(options.start_unix_s - convert_to_unix_time(Clock::now())));
  RunReport report;
  boost::json::array steps;
  if (options.find_capacity) {
    report.json["capacity_per_s"] = std::llround(find_capacity(generator, options, steps));
  } else {
    run_steps(generator, options, steps);
  }
  report.json["steps"] = std::move(steps);
  report.json["request_errors"] = boost::json::value_from(generator.get_error_messages());

  if (WallDriver* driver = generator.get_wall_driver()) {
    report.json["wall_changes"] = summarize_wall_changes(driver->stop_changes());
  }

  const Status restored = generator.restore_corpus();
  if (!options.search_log_path.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(
        write_file_atomically(options.search_log_path, format_search_log(generator.get_searches())));
  }
  const AnswerLog log{generator.get_samples(), generator.get_writes()};
  const Status checked = options.answer_log_path.empty()
                             ? check_answer_logs(corpus, embedder, {log}, {}, report.json)
                             : write_file_atomically(options.answer_log_path, format_answer_log(log));
  report.status = checked ? restored : checked;
  return report;
}

}  // namespace driftless
