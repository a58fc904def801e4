#include "cli/servers/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <thread>

namespace driftless {

Result<DirectoryLock> DirectoryLock::acquire(const std::filesystem::path& directory, Duration timeout) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory.string(), error.message());
  }
  DirectoryLock lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const TimePoint deadline = Clock::now() + timeout;
  while (lock.descriptor_ < 0 || flock(lock.descriptor_, LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return make_error(ErrorCode::kIoError, "cannot lock {}: {}", directory.string(), std::strerror(errno));
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kConflict, "another process is using {}", directory.string());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return lock;
}

DirectoryLock::~DirectoryLock() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

}  // namespace driftless
