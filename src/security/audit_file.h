// The files of the audit log, one for each UTC day, which an operator may move or remove at any time.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "common/result.h"

namespace driftless {

// One thread may append while another one syncs.
class AuditFile {
 public:
  // Creates the file and its directory if they are missing, and removes an incomplete last line.
  [[nodiscard]] static Result<std::shared_ptr<AuditFile>> open(const std::filesystem::path& path);

  AuditFile(std::filesystem::path path, FILE* file);

  // Whether path leads to this file.
  bool has_path(const std::filesystem::path& path) const;
  [[nodiscard]] Status append_lines(std::string_view lines);
  // The first successful call also syncs the directory entries.
  [[nodiscard]] Status sync_lines();

 private:
  const std::filesystem::path path_;
  const std::unique_ptr<FILE, int (*)(FILE*)> file_;
  std::optional<std::pair<dev_t, ino_t>> identity_;
  bool is_directory_synced_ = false;
};

}  // namespace driftless
