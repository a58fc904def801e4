// The file system that RocksDB runs on. Private to this module.
//
// At the first failed write or sync, it stops changing the disk, which then looks as after a crash at that
// moment. RocksDB is not told that the write failed, because Debian's build aborts when it touches a file
// again after an error. So check get_failure() before trusting any success. See journal/storage-failures.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <functional>

#include "common/concurrency/mutex.h"
#include "storage/tables/synced_prefix.h"

namespace driftless {

// Thread-safe.
class FailStopFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  // on_failure runs once, on the thread whose write failed.
  explicit FailStopFileSystem(std::function<void(const rocksdb::Status&)> on_failure)
      : FileSystemWrapper(create_marking_file_system()), on_failure_(std::move(on_failure)) {}

  // Returns the first failure, or OK.
  rocksdb::IOStatus get_failure() const;
  // Runs operation unless one has failed. Returns whether it ran and succeeded.
  bool try_write(absl::FunctionRef<rocksdb::IOStatus()> operation);

  const char* Name() const override { return "FailStopFileSystem"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                       std::unique_ptr<rocksdb::FSWritableFile>* file,
                                       rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override;

 private:
  rocksdb::IOStatus open_file(std::unique_ptr<rocksdb::FSWritableFile>& file,
                              absl::FunctionRef<rocksdb::IOStatus()> open);

  const std::function<void(const rocksdb::Status&)> on_failure_;
  std::atomic<bool> has_failed_ = false;
  mutable Mutex mutex_;
  rocksdb::IOStatus failure_ GUARDED_BY(mutex_);
};

}  // namespace driftless
