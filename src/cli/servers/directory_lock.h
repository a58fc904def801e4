// Keeps two processes from using one directory at once.
#pragma once

#include <filesystem>
#include <utility>

#include "common/types.h"

namespace driftless {

// An flock(2) on the directory itself. It ends with this object or its process, and no child inherits it.
class DirectoryLock {
 public:
  // Creates the directory if necessary, for its owner only. Fails with kConflict if another process holds the
  // lock for longer than timeout.
  [[nodiscard]] static Result<DirectoryLock> acquire(const std::filesystem::path& directory,
                                                     Duration timeout);

  DirectoryLock(DirectoryLock&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~DirectoryLock();

 private:
  explicit DirectoryLock(int descriptor) : descriptor_(descriptor) {}
  int descriptor_;
};

}  // namespace driftless
