#pragma once

#include <filesystem>

#include "common/result.h"

namespace driftless {

// Runs an operation on the files below root that uses the throwing overloads of std::filesystem.
Status catch_file_errors(const std::filesystem::path& root, const auto& operation) {
  try {
    return operation();
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "cannot access the files of {}: {}", root.string(), error.what());
  }
}

}  // namespace driftless
