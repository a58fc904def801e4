#include "storage/tables/synced_prefix.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <boost/endian/buffers.hpp>
#include <charconv>
#include <cstring>
#include <fstream>
#include <optional>

#include "common/concurrency/mutex.h"
#include "common/files/file.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::string_view kMarkerDirectory = "synced";
constexpr std::string_view kMarkerExtension = ".prefix";
constexpr std::string_view kManifestPrefix = "MANIFEST-";

struct Marker {
  boost::endian::big_uint64_buf_t size_bytes;
  boost::endian::big_uint64_buf_t prefix_hash;
  boost::endian::big_uint64_buf_t checksum;

  uint64_t compute_checksum() const { return XXH3_64bits(this, offsetof(Marker, checksum)); }
};

// These follow the Marker in its file, each with its complement, and never change. Older markers lack some.
enum class MarkerField : uint8_t { kBirthTimeNs, kPredecessorChecksum };

std::string encode_field(uint64_t value) {
  const std::array<boost::endian::big_uint64_buf_t, 2> words{boost::endian::big_uint64_buf_t(value),
                                                             boost::endian::big_uint64_buf_t(~value)};
  return {reinterpret_cast<const char*>(words.data()), sizeof(words)};
}

// Returns nothing if it is missing or damaged.
std::optional<uint64_t> read_field(const fs::path& marker_path, MarkerField field) {
  constexpr size_t kFieldBytes = 2 * sizeof(uint64_t);
  std::string bytes = read_file(marker_path).value_or("");
  bytes.erase(0, sizeof(Marker) + static_cast<size_t>(field) * kFieldBytes);
  boost::endian::big_uint64_buf_t value{0};
  std::memcpy(value.data(), bytes.data(), std::min(bytes.size(), sizeof(value)));
  return bytes.starts_with(encode_field(value.value())) ? std::optional(value.value()) : std::nullopt;
}

bool needs_marker(const fs::path& path) {
  return path.extension() == ".log" || path.filename().string().starts_with(kManifestPrefix);
}

fs::path get_marker_path(const fs::path& path) {
  return (path.parent_path() / kMarkerDirectory / path.filename()).concat(kMarkerExtension);
}

// Thread-safe.
class PrefixHasher {
 public:
  PrefixHasher() { XXH3_64bits_reset(&state_); }

  void append(std::string_view bytes) {
    const MutexLock lock(mutex_);
    XXH3_64bits_update(&state_, bytes.data(), bytes.size());
    size_bytes_ += bytes.size();
  }

  Marker make_marker() const {
    const MutexLock lock(mutex_);
    Marker marker{};
    marker.size_bytes = size_bytes_;
    marker.prefix_hash = XXH3_64bits_digest(&state_);
    marker.checksum = marker.compute_checksum();
    return marker;
  }

 private:
  XXH3_state_t state_ GUARDED_BY(mutex_){};
  uint64_t size_bytes_ GUARDED_BY(mutex_) = 0;
  mutable Mutex mutex_;
};

// One thread at a time appends, while others may sync.
class MarkedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  MarkedFile(std::unique_ptr<FSWritableFile> file, std::unique_ptr<rocksdb::FSRandomRWFile> marker_file,
             std::shared_ptr<PrefixHasher> hasher)
      : FSWritableFileOwnerWrapper(std::move(file)),
        hasher_(std::move(hasher)),
        marker_file_(std::move(marker_file)) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    IOStatus status = target()->Append(data, options, context);
    if (status.ok()) {
      hasher_->append(data.ToStringView());
    }
    return status;
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    const Marker marker = hasher_->make_marker();
    if (IOStatus status = target()->Sync(options, context); !status.ok()) {
      return status;
    }
    return marker_file_->Write(0, {reinterpret_cast<const char*>(&marker), sizeof(marker)}, options, context);
  }

 private:
  const std::shared_ptr<PrefixHasher> hasher_;
  const std::unique_ptr<rocksdb::FSRandomRWFile> marker_file_;
};

class MarkingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  MarkingFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "MarkingFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status = remove_marker(path);
    status = status.ok() ? target()->NewWritableFile(path, options, file, context) : status;
    if (!status.ok() || !needs_marker(path)) {
      return status;
    }
    const fs::path marker_path = get_marker_path(path);
    std::unique_ptr<rocksdb::FSRandomRWFile> marker_file;
    status = target()->CreateDirIfMissing(marker_path.parent_path(), {}, context);
    // No power loss may leave the marker without its file.
    status = status.ok() ? sync_parent_directory(path) : status;
    const auto hasher = std::make_shared<PrefixHasher>();
    const std::string content = std::string(sizeof(Marker), '\0') + encode_field(read_birth_time_ns(path)) +
                                (path.ends_with(".log") ? encode_field(replace_current_log(hasher)) : "");
    status = status.ok() ? rocksdb::WriteStringToFile(target(), content, marker_path) : status;
    status = status.ok() ? target()->NewRandomRWFile(marker_path, {}, &marker_file, context) : status;
    if (status.ok()) {
      *file = std::make_unique<MarkedFile>(std::move(*file), std::move(marker_file), hasher);
    }
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options, IODebugContext* context) override {
    const IOStatus status = remove_marker(path);
    return status.ok() ? target()->DeleteFile(path, options, context) : status;
  }

 private:
  // Returns the checksum of the open log's Marker, or zero if none is open. RocksDB creates a log only while
  // all writers wait, so the previous one is complete. It leaves a log only if that has a record.
  uint64_t replace_current_log(const std::shared_ptr<PrefixHasher>& hasher) {
    const MutexLock lock(mutex_);
    const std::shared_ptr<PrefixHasher> previous = std::exchange(current_log_hasher_, hasher).lock();
    return previous ? previous->make_marker().checksum.value() : 0;
  }

  static IOStatus sync_parent_directory(const fs::path& path) {
    const Status status = sync_directory(path.parent_path());
    return status ? IOStatus::OK() : IOStatus::IOError(status.error().message);
  }

  IOStatus remove_marker(const fs::path& path) {
    const fs::path marker_path = get_marker_path(path);
    if (!needs_marker(path) || target()->FileExists(marker_path, {}, nullptr).IsNotFound()) {
      return IOStatus::OK();
    }
    const IOStatus status = target()->DeleteFile(marker_path, {}, nullptr);
    return status.ok() ? sync_parent_directory(marker_path) : status;
  }

  Mutex mutex_;
  std::weak_ptr<PrefixHasher> current_log_hasher_ GUARDED_BY(mutex_);
};

std::optional<Marker> read_marker(const fs::path& path) {
  const std::string bytes = read_file(path).value_or("");
  Marker marker{};
  std::memcpy(&marker, bytes.data(), std::min(bytes.size(), sizeof(marker)));
  return marker.checksum.value() == marker.compute_checksum() ? std::optional(marker) : std::nullopt;
}

Marker compute_marker(const fs::path& path, uint64_t max_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string buffer(size_t{1} << 18, '\0');
  PrefixHasher hasher;
  while (file && max_bytes > 0) {
    file.read(buffer.data(), static_cast<std::streamsize>(std::min(buffer.size(), max_bytes)));
    hasher.append(std::string_view(buffer).substr(0, file.gcount()));
    max_bytes -= file.gcount();
  }
  return hasher.make_marker();
}

bool is_copied_file(const fs::path& path) {
  const uint64_t expected_ns = read_field(get_marker_path(path), MarkerField::kBirthTimeNs).value_or(0);
  const uint64_t actual_ns = read_birth_time_ns(path);
  return expected_ns != 0 && actual_ns != 0 && expected_ns != actual_ns;
}

}  // namespace

std::shared_ptr<rocksdb::FileSystem> create_marking_file_system() {
  return std::make_shared<MarkingFileSystem>();
}

// An operator accepts the loss of a log's end by deleting its marker.
bool has_other_predecessor(const fs::path& path, const fs::path& previous_path) {
  const auto expected_checksum = read_field(get_marker_path(path), MarkerField::kPredecessorChecksum);
  std::error_code ignored;
  return expected_checksum && exists(get_marker_path(previous_path), ignored) &&
         *expected_checksum != compute_marker(previous_path, UINT64_MAX).checksum.value();
}

bool has_recorded_predecessor(const fs::path& path) {
  return read_field(get_marker_path(path), MarkerField::kPredecessorChecksum).has_value();
}

bool has_copied_logs(const fs::path& directory) {
  std::error_code ignored;
  for (fs::directory_iterator entry(directory / kMarkerDirectory, ignored); entry != end(entry);
       entry.increment(ignored)) {
    if (is_copied_file(directory / entry->path().stem())) {
      return true;
    }
  }
  return false;
}

uint64_t parse_file_number(std::string_view name) {
  name.remove_prefix(name.starts_with(kManifestPrefix) ? kManifestPrefix.size() : 0);
  uint64_t number = 0;
  return std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc() ? number : 0;
}

rocksdb::Status verify_synced_prefixes(const fs::path& directory, MinFileNumbers min_numbers) {
  std::error_code ignored;
  for (fs::directory_iterator entry(directory / kMarkerDirectory, ignored); entry != end(entry);
       entry.increment(ignored)) {
    const std::optional<Marker> expected = read_marker(entry->path());
    const std::string name = entry->path().stem();
    const uint64_t min_number = name.starts_with(kManifestPrefix) ? min_numbers.manifest : min_numbers.log;
    if (!expected || parse_file_number(name) < min_number) {
      continue;
    }
    const fs::path path = directory / name;
    const Marker actual = compute_marker(path, expected->size_bytes.value());
    if (actual.checksum.value() != expected->checksum.value()) {
      return rocksdb::Status::Corruption(
          fmt::format("{} is missing or damaged: {} expects size_bytes={} hash={:016x}, actual size_bytes={} "
                      "hash={:016x}",
                      path.string(), entry->path().string(), expected->size_bytes.value(),
                      expected->prefix_hash.value(), actual.size_bytes.value(), actual.prefix_hash.value()));
    }
  }
  return rocksdb::Status::OK();
}

}  // namespace driftless
