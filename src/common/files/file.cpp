#include "common/files/file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>

#include "common/files/file_operation.h"

namespace driftless {
namespace {

// Precedes the random part of a temporary file's name. It names the product, because remove_temporary_files
// also runs in directories that hold an operator's files.
constexpr const char* kTemporaryInfix = ".tmp-driftless-";

using FilePointer = std::unique_ptr<FILE, decltype(&std::fclose)>;

tl::unexpected<Error> make_file_error(std::string_view operation, const std::filesystem::path& path) {
  return make_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError, "cannot {} {}: {}",
                    operation, path.string(), std::strerror(errno));
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path) {
  const FileOperation operation;
  const FilePointer file(std::fopen(path.c_str(), "rbe"), std::fclose);
  if (!file) {
    return make_file_error("open", path);
  }
  std::string content;
  if (struct stat status{}; fstat(fileno(file.get()), &status) == 0 && S_ISREG(status.st_mode)) {
    content.reserve(status.st_size);
  }
  std::array<char, 1 << 16> block;
  while (const size_t read_bytes = std::fread(block.data(), 1, block.size(), file.get())) {
    content.append(block.data(), read_bytes);
  }
  if (std::ferror(file.get()) != 0) {
    return make_file_error("read", path);
  }
  return content;
}

int64_t read_birth_time_ns(const std::filesystem::path& path) {
  struct statx status = {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0) {
    return 0;
  }
  return status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
}

Status sync_directory(const std::filesystem::path& path) {
  const FileOperation operation;
  const FilePointer directory(std::fopen(path.c_str(), "re"), std::fclose);
  if (!directory || fsync(fileno(directory.get())) != 0) {
    return make_file_error("sync", path);
  }
  return {};
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view content) {
  const FileOperation operation;
  std::string temporary_path = path.string() + kTemporaryInfix + "XXXXXX";
  const FilePointer file(fdopen(mkostemp(temporary_path.data(), O_CLOEXEC), "wb"), std::fclose);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot create {}: its directory is missing, full or not writable",
                      path.string());
  }
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  if (std::fwrite(content.data(), 1, content.size(), file.get()) != content.size() ||
      std::fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_error("write", path);
  }
  return sync_directory(std::filesystem::absolute(path).parent_path());
}

void remove_temporary_files(const std::filesystem::path& path) {
  const std::string prefix = path.filename().string() + kTemporaryInfix;
  std::error_code ignored;
  for (std::filesystem::directory_iterator file(path.parent_path() / ".", ignored); file != end(file);
       file.increment(ignored)) {
    if (const std::string name = file->path().filename();
        name.starts_with(prefix) && name.size() == (prefix + "XXXXXX").size()) {
      unlink(file->path().c_str());
    }
  }
}

}  // namespace driftless
