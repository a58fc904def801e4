#include "common/files/output_file.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <memory>

#include "common/files/file.h"
#include "common/hash.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// Unlike fs::canonical, it also follows a link to a file that does not exist yet.
fs::path resolve_links(fs::path path) {
  for (std::error_code error; fs::is_symlink(path, error);) {
    path = path.parent_path() / fs::read_symlink(path, error);
  }
  return path;
}

}  // namespace

bool is_standard_output(const fs::path& path) {
  struct stat file {};
  struct stat output {};
  return path == "-" || (stat(path.c_str(), &file) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
                         file.st_dev == output.st_dev && file.st_ino == output.st_ino);
}

Status write_output_file(const fs::path& path, absl::FunctionRef<Status(OutputWriter)> write_content) {
  const auto check_call = [&](bool has_succeeded) {
    return has_succeeded
               ? Status()
               : make_error(ErrorCode::kIoError, "cannot write {}: {}", path.string(), std::strerror(errno));
  };
  struct stat existing {};
  const bool exists = stat(path.c_str(), &existing) == 0;
  DRIFTLESS_RETURN_IF_ERROR(check_call(exists || errno == ENOENT));
  const bool is_direct = is_standard_output(path) || (exists && !S_ISREG(existing.st_mode));
  const std::string target_path = is_direct ? path : resolve_links(path);
  const std::string temporary_path = target_path + ".tmp-" + encode_hex(generate_random_bytes(4));
  const std::unique_ptr<FILE, decltype(&std::fclose)> file(
      is_standard_output(path) ? fdopen(dup(STDOUT_FILENO), "wb")
                               : std::fopen((is_direct ? target_path : temporary_path).c_str(), "wbe"),
      std::fclose);
  DRIFTLESS_RETURN_IF_ERROR(check_call(file != nullptr));
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  const int descriptor = fileno(file.get());
  DRIFTLESS_RETURN_IF_ERROR(check_call(is_direct || !exists || fchmod(descriptor, existing.st_mode) == 0));
  DRIFTLESS_RETURN_IF_ERROR(write_content([&](std::string_view bytes) {
    return check_call(std::fwrite(bytes.data(), 1, bytes.size(), file.get()) == bytes.size());
  }));
  DRIFTLESS_RETURN_IF_ERROR(check_call(std::fflush(file.get()) == 0));
  if (is_direct) {
    return {};
  }
  DRIFTLESS_RETURN_IF_ERROR(
      check_call(fsync(descriptor) == 0 && std::rename(temporary_path.c_str(), target_path.c_str()) == 0));
  return sync_directory(fs::absolute(target_path).parent_path());
}

}  // namespace driftless
