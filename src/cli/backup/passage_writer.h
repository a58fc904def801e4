// Compresses pages of JSON Lines on all cores, and writes them in order to numbered gzip files.
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "cli/backup/manifest.h"

namespace driftless {

// Not thread-safe.
class PassageFileWriter {
 public:
  static constexpr size_t kDefaultFileSizeBytes = size_t{32} << 20;

  // A file ends with the first page that brings it to file_size_bytes.
  explicit PassageFileWriter(std::filesystem::path directory, size_t file_size_bytes = kDefaultFileSizeBytes);

  // lines must end with a line terminator, or be empty.
  [[nodiscard]] Status add_page(std::string lines);
  // Returns all files so far, once they are durable. A further page begins a new file.
  [[nodiscard]] Result<std::vector<BackupFile>> finish();

 private:
  [[nodiscard]] Status append_oldest_page();
  [[nodiscard]] Status write_open_file();

  const std::filesystem::path directory_;
  const size_t file_size_bytes_;
  std::deque<std::future<std::string>> compressed_pages_;
  std::string open_file_content_;
  std::vector<BackupFile> files_;
};

}  // namespace driftless
