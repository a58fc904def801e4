#include "storage/database_files.h"

#include <fcntl.h>

#include <algorithm>
#include <regex>
#include <vector>

#include "storage/texts/pack_blocks.h"

namespace driftless {

namespace fs = std::filesystem;

namespace {

// Evicts the file from the page cache first, so that the disk has to answer.
rocksdb::Status read_first_byte_from_disk(const fs::path& path) {
  PackFile file(path);
  if (rocksdb::Status status = file.open_file(); !status.ok()) {
    return status;
  }
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  std::string bytes;
  return file.read_bytes(0, 1, bytes);
}

}  // namespace

bool is_database_entry(const fs::path& relative_path) {
  static const std::regex pattern(
      R"((\d+\.(sst|log|dbtmp)|(MANIFEST|OPTIONS)-\d+(\.dbtmp)?|LOG(\.old\.\d+)?|CURRENT|IDENTITY|LOCK|)"
      R"(birth|published|suspect|handed-over|forked|)"
      R"(synced(/(\d+\.log|MANIFEST-\d+)\.prefix)?|)"
      R"(processes(/[0-9a-f]{16}\.(state|running|stopped|superseded))?|)"
      R"(texts(/\d+(/(\d+\.(pack|patch)|[0-9a-f]{16}-[12]\.dictionary))?)?|)"
      R"(words(/\d+(/\d+\.words)?)?|)"
      R"(vectors(/\d+(/[0-9a-f]{16}\.(slots|vectors)\d+)?)?))"
      R"((\.tmp((-driftless)?-\w{6})?)?)");
  return std::regex_match(relative_path.string(), pattern);
}

bool has_unreadable_header_file(const fs::path& database_directory) {
  if (!read_first_byte_from_disk(database_directory / "CURRENT").IsTryAgain() &&
      !read_first_byte_from_disk(database_directory / "IDENTITY").IsTryAgain()) {
    return false;
  }
  std::error_code error;
  for (fs::directory_iterator entry(database_directory, error); entry != end(entry); entry.increment(error)) {
    if (entry->path().filename().string().starts_with("MANIFEST-") &&
        read_first_byte_from_disk(*entry).ok()) {
      return true;
    }
  }
  return false;
}

std::error_code remove_database_entry(const fs::path& database_directory, const fs::path& path) {
  const auto is_owned = [&](const fs::path& entry) {
    return is_database_entry(entry.lexically_relative(database_directory));
  };
  try {
    // Each directory precedes its entries.
    std::vector<fs::path> paths(is_owned(path) ? 1 : 0, path);
    for (size_t index = 0; index < paths.size(); ++index) {
      if (std::error_code ignored; is_directory(paths[index], ignored)) {
        std::copy_if(fs::directory_iterator(paths[index]), {}, std::back_inserter(paths), is_owned);
      }
    }
    for (; !paths.empty(); paths.pop_back()) {
      if (std::error_code ignored;
          !is_directory(paths.back(), ignored) || (!is_symlink(paths.back()) && fs::is_empty(paths.back()))) {
        remove(paths.back());
      }
    }
    return {};
  } catch (const fs::filesystem_error& error) {
    return error.code();
  }
}

}  // namespace driftless
