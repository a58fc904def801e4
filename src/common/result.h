// Expected failures are returned as Result<T>; programmer errors abort through DRIFTLESS_CHECK.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

// Makes a discarded Result an error of clang-tidy and a warning of GCC, which needs the attribute before
// the definition.
namespace tl {
template <class T, class E>
class [[nodiscard]] expected;  // NOLINT(readability-identifier-naming)
}  // namespace tl

#include <tl/expected.hpp>

namespace driftless {

// The numbers are part of the RPC frame format: append only.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound = 2,
  kTooLarge = 3,
  kUnauthenticated = 4,
  kForbidden = 5,
  kConflict = 6,
  kOverloaded = 7,     // Refused before any work; a write was not applied.
  kNotPrimary = 8,     // Wrong replica or stale configuration; a write was not applied.
  kSpaceMismatch = 9,  // The request's spaces are not the open ones; a write was not applied.
  kDrifted = 10,       // An embedder failed a check; a write was not applied.
  kUnavailable = 11,   // A write's outcome is unknown.
  kTimeout = 12,       // A write's outcome is unknown.
  kCorruption = 13,
  kIoError = 14,
  kInternal = 15,
  kPreconditionFailed = 16,
  kClusterMismatch = 17,  // The peer belongs to another cluster; a write was not applied.
  kLast = kClusterMismatch,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

template <typename Value>
using Result = tl::expected<Value, Error>;
using Status = Result<void>;

// Returns the snake_case name that the HTTP API reports, such as "invalid_argument".
std::string_view get_error_name(ErrorCode code);

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace driftless

// Asserts an invariant, in release builds too.
#define DRIFTLESS_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::driftless::abort_on_failed_check(#condition, __FILE__, __LINE__))

// Returns the error of a Result or Status from the enclosing function.
#define DRIFTLESS_RETURN_IF_ERROR(expression)                    \
  do {                                                           \
    if (auto&& checked_result = (expression); !checked_result) { \
      return tl::unexpected(checked_result.error());             \
    }                                                            \
  } while (false)
