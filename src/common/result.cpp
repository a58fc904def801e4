#include "common/result.h"

#include <cstdio>
#include <cstdlib>

namespace driftless {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return "invalid_argument";
    case ErrorCode::kNotFound:
      return "not_found";
    case ErrorCode::kTooLarge:
      return "too_large";
    case ErrorCode::kUnauthenticated:
      return "unauthenticated";
    case ErrorCode::kForbidden:
      return "forbidden";
    case ErrorCode::kConflict:
      return "conflict";
    case ErrorCode::kOverloaded:
      return "overloaded";
    case ErrorCode::kNotPrimary:
      return "not_primary";
    case ErrorCode::kSpaceMismatch:
      return "space_mismatch";
    case ErrorCode::kDrifted:
      return "drifted";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kCorruption:
      return "corruption";
    case ErrorCode::kIoError:
      return "io_error";
    case ErrorCode::kPreconditionFailed:
      return "precondition_failed";
    case ErrorCode::kClusterMismatch:
      return "cluster_mismatch";
    case ErrorCode::kInternal:
      break;
  }
  return "internal";
}

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace driftless
