// How a fit reports its progress.
#pragma once

#include <functional>
#include <string_view>

namespace driftless {

// Receives one line for each stage, on the thread that started the fit.
using FitProgress = std::function<void(std::string_view message)>;

inline void ignore_progress(std::string_view /*message*/) {}

}  // namespace driftless
