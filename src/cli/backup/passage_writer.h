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

  // lines must end with a line terminator, or be empty. source is any number by which finish() can drop them.
  [[nodiscard]] Status add_page(std::string lines, uint64_t source = 0);
  // Returns the files once they are durable, without the pages of dropped_sources.
  [[nodiscard]] Result<std::vector<BackupFile>> finish(const std::set<uint64_t>& dropped_sources = {});

 private:
  struct StoredPage {
    uint64_t source = 0;
    size_t size_bytes = 0;
  };

  [[nodiscard]] Status drop_pages(size_t file_index, const std::set<uint64_t>& dropped_sources);
  [[nodiscard]] Status append_oldest_page();
  [[nodiscard]] Status write_open_file();

  const std::filesystem::path directory_;
  const size_t file_size_bytes_;
  std::deque<std::pair<uint64_t, std::future<std::string>>> compressed_pages_;
  std::string open_file_content_;
  std::vector<BackupFile> files_;
  std::vector<std::vector<StoredPage>> pages_{1};  // By file, including the open one.
};

}  // namespace driftless
