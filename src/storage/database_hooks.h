// How a database reaches the process that runs it.
#pragma once

#include <functional>

#include "common/result.h"

namespace driftless {

// Runs on any thread, for each kCorruption or kIoError. Only reopening the database clears an error.
using FailureHandler = std::function<void(const Error&)>;

struct DatabaseHooks {
  FailureHandler on_failure = [](const Error& /*error*/) {};
};

}  // namespace driftless
