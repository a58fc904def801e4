// Turns the exception of one request into its error, so that the process goes on.
#pragma once

#include <spdlog/spdlog.h>

#include <exception>

#include "common/concurrency/coroutine.h"
#include "common/result.h"

namespace driftless {

inline Error make_defect_error() {
  return {ErrorCode::kInternal, "the request has met a defect, which the server's log describes"};
}

// Only the log gets the exception's text, which may quote data that the caller must not see.
inline Error report_exception(const std::exception& exception) {
  spdlog::error("a request has thrown an exception: {}", exception.what());
  return make_defect_error();
}

// For a step of a request whose responder answers by itself when it is destroyed.
inline void run_request_step(const auto& step) {
  try {
    step();
  } catch (const std::exception& exception) {
    report_exception(exception);
  }
}

inline Task<> run_request_task(Task<> task) {
  try {
    co_await std::move(task);
  } catch (const std::exception& exception) {
    report_exception(exception);
  }
}

}  // namespace driftless
