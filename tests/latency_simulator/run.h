// Runs a scenario under open-loop load. The result depends only on the scenario.
#pragma once

#include "latency_simulator/recorder.h"
#include "latency_simulator/scenario.h"

namespace driftless::latency {

Recorder run_scenario(const Scenario& scenario);

}  // namespace driftless::latency
