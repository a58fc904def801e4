// Runs of release 41f7d39 on real machines, which the simulator has to reproduce.
#pragma once

#include "latency_simulator/scenario.h"

namespace driftless::latency {

// The least and the greatest value of the repetitions of a run, in milliseconds.
struct MeasuredRange {
  double minimum_ms = 0;
  double maximum_ms = minimum_ms;

  // Returns the relative difference between value_ms and the nearest value of the range.
  double compute_error(double value_ms) const {
    return value_ms / std::clamp(value_ms, minimum_ms, maximum_ms) - 1;
  }
};

struct MeasuredRun {
  std::string name;
  Scenario scenario;
  std::optional<MeasuredRange> p50;
  MeasuredRange p99;
};

std::vector<MeasuredRun> list_measured_runs();

}  // namespace driftless::latency
