// One run of `driftless bench run`: load, statistics, and the check of sampled answers.
#pragma once

#include <boost/json/object.hpp>

#include "benchmark/load_generator.h"
#include "embedding/embedder.h"

namespace driftless {

struct RunOptions {
  // Each rate is one step of duration_s, with no pause between steps.
  std::vector<double> rates = {1000};
  double duration_s = 30;
  double warmup_s = 2;         // At the first rate. Not reported.
  double timeline_step_s = 0;  // If positive, a second series of windows is reported, for plots.
  double window_s = 10;
  double writes_per_s = 35;
  // Replaces writes_per_s for an interval, which is counted from the end of the warm-up.
  double burst_writes_per_s = 3500;
  double burst_start_s = 0;
  double burst_duration_s = 0;
  // If set, it is called at the end of the last step. While it returns true, that step gains another window.
  std::function<bool()> should_extend;
  double start_unix_s = 0;  // The warm-up does not begin before this time.
  // If set, it is called after the traffic, and adds the searches of other generators to those to report.
  std::function<void(std::deque<SearchRecord>&)> merge_searches;
  // If set, every search is saved there, for the report of another generator.
  std::filesystem::path search_log_path;
  // Repeats the first step at other rates, to find the highest that meets the objective.
  bool find_capacity = false;
  // The objective: this p99, with 99.9% of answers full.
  double max_p99_ms = 50;
  // If set, the sampled answers are saved there instead of being checked.
  std::filesystem::path answer_log_path;
};

// Splits the warm-up and the steps into intervals with constant rates.
std::vector<LoadPhase> plan_phases(const RunOptions& options);

struct RunReport {
  boost::json::object json;  // docs/internals/benchmark.md describes the fields.
  Status status;             // An error if an answer was wrong, or the corpus could not be restored.
};

// The cluster must hold exactly corpus, in the space of embedder. Logs progress to standard error.
[[nodiscard]] Result<RunReport> run_benchmark(const Corpus& corpus, const Embedder& embedder,
                                              const LoadOptions& load_options, const RunOptions& options);

}  // namespace driftless
