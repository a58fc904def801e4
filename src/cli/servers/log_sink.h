// The log output of a server process.
#pragma once

#include <spdlog/common.h>

namespace driftless {

// Returns a sink that writes to standard output on a thread of its own, so that a full pipe or a hung disk
// stops no thread that logs. While the output keeps up, a call returns after its line is written, and a crash
// loses no line. Otherwise up to 1 MiB is buffered, and further lines are dropped and counted.
spdlog::sink_ptr create_log_sink();

}  // namespace driftless
