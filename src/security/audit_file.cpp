#include "security/audit_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "common/files/file.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> make_file_error(std::string_view operation) {
  return make_error(ErrorCode::kUnavailable, "the gateway cannot {} its audit log: {}", operation,
                    std::strerror(errno));
}

// A full disk or a power loss can leave a part of a line, which would corrupt the next one.
bool remove_incomplete_line(int descriptor) {
  std::array<char, 4096> block;
  const off_t size_bytes = lseek(descriptor, 0, SEEK_END);
  off_t end = size_bytes;
  for (size_t newline = std::string_view::npos; end > 0 && newline == std::string_view::npos;) {
    const off_t begin = end - std::min<off_t>(end, block.size());
    if (pread(descriptor, block.data(), end - begin, begin) != end - begin) {
      return false;
    }
    newline = std::string_view(block.data(), end - begin).rfind('\n');
    end = newline == std::string_view::npos ? begin : begin + static_cast<off_t>(newline) + 1;
  }
  return end == size_bytes || ftruncate(descriptor, end) == 0;
}

}  // namespace

Result<std::shared_ptr<AuditFile>> AuditFile::open(const fs::path& path) {
  std::error_code ignored;  // fopen reports a missing directory.
  fs::create_directories(path.parent_path(), ignored);
  fs::permissions(path.parent_path(), fs::perms::owner_all, ignored);
  FILE* stream = std::fopen(path.c_str(), "a+be");
  if (stream == nullptr) {
    return make_file_error("open");
  }
  auto file = std::make_shared<AuditFile>(path, stream);
  if (!remove_incomplete_line(fileno(stream))) {
    return make_file_error("repair");
  }
  return file;
}

AuditFile::AuditFile(fs::path path, FILE* file) : path_(std::move(path)), file_(file, std::fclose) {
  if (struct stat opened{}; fstat(fileno(file), &opened) == 0) {
    identity_ = {opened.st_dev, opened.st_ino};
  }
}

bool AuditFile::has_path(const fs::path& path) const {
  struct stat named {};
  return stat(path.c_str(), &named) == 0 && identity_ == std::pair(named.st_dev, named.st_ino);
}

Status AuditFile::append_lines(std::string_view lines) {
  const int descriptor = fileno(file_.get());
  const ssize_t written_bytes = write(descriptor, lines.data(), lines.size());
  if (written_bytes == std::ssize(lines)) {
    return {};
  }
  if (written_bytes > 0 && remove_incomplete_line(descriptor)) {
    errno = ENOSPC;
  }
  return make_file_error("write");
}

Status AuditFile::sync_lines() {
  const fs::path directory = path_.parent_path();
  if (fdatasync(fileno(file_.get())) != 0 ||
      (!is_directory_synced_ && (!sync_directory(directory) || !sync_directory(directory.parent_path())))) {
    return make_file_error("sync");
  }
  is_directory_synced_ = true;
  return {};
}

}  // namespace driftless
