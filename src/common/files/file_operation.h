// The file operations that are in progress in this process. One that does not end shows a hung disk.
#pragma once

#include <cstdint>

namespace driftless {

// Registers an operation for the lifetime of the object.
class FileOperation {
 public:
  FileOperation();
  ~FileOperation();
  FileOperation(const FileOperation&) = delete;
  FileOperation& operator=(const FileOperation&) = delete;

  // Returns the ID of the oldest operation in progress, or zero. IDs are not reused. Thread-safe.
  static uint64_t get_oldest_id();

 private:
  uint64_t id_ = 0;
};

}  // namespace driftless
