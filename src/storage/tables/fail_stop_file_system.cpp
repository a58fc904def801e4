#include "storage/tables/fail_stop_file_system.h"

namespace driftless {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class FailStopFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  FailStopFile(FailStopFileSystem& file_system, std::unique_ptr<FSWritableFile> file)
      : FSWritableFileOwnerWrapper(std::move(file)), file_system_(file_system) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    return write([&] { return target()->Append(data, options, context); });
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*checksum*/, IODebugContext* context) override {
    return Append(data, options, context);
  }
  IOStatus Truncate(uint64_t size, const IOOptions& options, IODebugContext* context) override {
    return write([&] { return target()->Truncate(size, options, context); });
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return write([&] { return target()->Sync(options, context); });
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    return write([&] { return target()->Fsync(options, context); });
  }
  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& options,
                     IODebugContext* context) override {
    return write([&] { return target()->RangeSync(offset, size, options, context); });
  }
  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    return write([&] { return target()->Close(options, context); });
  }

 private:
  IOStatus write(absl::FunctionRef<IOStatus()> operation) {
    file_system_.try_write(operation);
    return IOStatus::OK();
  }

  FailStopFileSystem& file_system_;
};

}  // namespace

IOStatus FailStopFileSystem::get_failure() const {
  if (!has_failed_) {
    return IOStatus::OK();
  }
  const MutexLock lock(mutex_);
  return failure_;
}

bool FailStopFileSystem::try_write(absl::FunctionRef<IOStatus()> operation) {
  if (has_failed_) {
    return false;
  }
  const IOStatus status = operation();
  if (status.ok()) {
    return true;
  }
  const MutexLock lock(mutex_);
  if (!has_failed_) {
    failure_ = status;
    on_failure_(status);  // Before has_failed_ can cause any other error.
    has_failed_ = true;
  }
  return false;
}

IOStatus FailStopFileSystem::open_file(std::unique_ptr<rocksdb::FSWritableFile>& file,
                                       absl::FunctionRef<IOStatus()> open) {
  if (!try_write(open)) {
    return get_failure();
  }
  file = std::make_unique<FailStopFile>(*this, std::move(file));
  return IOStatus::OK();
}

IOStatus FailStopFileSystem::NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                             std::unique_ptr<rocksdb::FSWritableFile>* file,
                                             IODebugContext* context) {
  return open_file(*file, [&] { return target()->NewWritableFile(path, options, file, context); });
}

IOStatus FailStopFileSystem::ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                                std::unique_ptr<rocksdb::FSWritableFile>* file,
                                                IODebugContext* context) {
  return open_file(*file, [&] { return target()->ReopenWritableFile(path, options, file, context); });
}

IOStatus FailStopFileSystem::RenameFile(const std::string& source, const std::string& destination,
                                        const IOOptions& options, IODebugContext* context) {
  return has_failed_ ? get_failure() : target()->RenameFile(source, destination, options, context);
}

IOStatus FailStopFileSystem::DeleteFile(const std::string& path, const IOOptions& options,
                                        IODebugContext* context) {
  return has_failed_ ? get_failure() : target()->DeleteFile(path, options, context);
}

}  // namespace driftless
