// A new directory that is deleted with its content at the end of a test.
#pragma once

#include <filesystem>

#include "common/hash.h"

namespace driftless {

class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directory(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("driftless-" + encode_hex(generate_random_bytes(8)));
};

}  // namespace driftless
