// Some of the measured runs. `simulate_latency calibrate` runs all of them.
#include <gtest/gtest.h>

#include "latency_simulator/released/measured_runs.h"
#include "latency_simulator/run.h"

namespace driftless::latency {
namespace {

using Calibration = testing::TestWithParam<std::string>;

TEST_P(Calibration, reproduces_measured_latency_within_30_percent) {
  std::vector<MeasuredRun> runs = list_measured_runs();
  const auto run = std::ranges::find(runs, GetParam(), &MeasuredRun::name);
  ASSERT_NE(run, runs.end());
  if (run->scenario.node_count > 12) {
    run->scenario.duration =
        1s;  // The others keep the measured 10 s, in which one stall does not decide p99.
  }
  const Recorder result = run_scenario(run->scenario);
  EXPECT_NEAR(run->p50.value().compute_error(result.get_p50_ms()), 0, 0.3) << result.format_summary();
  EXPECT_NEAR(run->p99.compute_error(result.get_p99_ms()), 0, 0.3) << result.format_summary();
}

INSTANTIATE_TEST_SUITE_P(Released, Calibration,
                         testing::Values("slice_1000", "slice_4000", "depth_1000", "depth_6000", "width_6000",
                                         "one_shard_burst_6000"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace driftless::latency
