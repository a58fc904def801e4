// A command fails if it loses its output, but not if it loses a diagnostic.
#pragma once

#include <fmt/format.h>

#include <cstdio>

#include "common/result.h"

namespace driftless {

// Writes to standard error. Unlike fmt::print, it does not throw if that fails.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

[[nodiscard]] inline Status flush_standard_output() {
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write to standard output: {}",
                      std::generic_category().message(errno));
  }
  return {};
}

}  // namespace driftless
