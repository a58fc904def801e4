#include "storage/vectors/sparse_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <vector>

#include "common/gradual_release.h"

namespace driftless {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t kClearWindowBytes = uint64_t{1} << 20;
// Large bursts of dirty pages would delay the log's fsync.
constexpr uint64_t kWritebackBytes = uint64_t{4} << 20;

bool are_all_zero(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{}; });
}

}  // namespace

SparseFile::~SparseFile() {
  if (descriptor_ >= 0) {
    GradualRelease::get_instance().close_file(descriptor_);
  }
}

rocksdb::Status SparseFile::open_file() {
  std::error_code ignored;  // Opening then reports the cause.
  create_directories(path_.parent_path(), ignored);
  descriptor_ = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  const off_t size_bytes = descriptor_ < 0 ? -1 : lseek(descriptor_, 0, SEEK_END);
  if (size_bytes < 0) {
    return make_system_error();
  }
  size_bytes_ = size_bytes;
  return {};
}

rocksdb::Status SparseFile::read_bytes(uint64_t offset, std::span<std::byte> bytes) const {
  return pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)) < 0
             ? make_system_error()
             : rocksdb::Status::OK();
}

rocksdb::Status SparseFile::write_bytes(uint64_t offset, std::span<const std::byte> bytes) {
  bytes_since_writeback_ += bytes.size();
  while (!bytes.empty()) {
    const ssize_t byte_count = pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_system_error();
    }
    offset += byte_count;
    size_bytes_ = std::max(get_size(), offset);
    bytes = bytes.subspan(byte_count);
  }
  if (bytes_since_writeback_ >= kWritebackBytes) {
    bytes_since_writeback_ = 0;
    sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

rocksdb::Status SparseFile::clear_extent(Extent extent) {
  extent.end = std::min(extent.end, get_size());
  while (extent.begin < extent.end) {
    const off_t data_offset = lseek(descriptor_, static_cast<off_t>(extent.begin), SEEK_DATA);
    if (data_offset < 0) {
      return errno == ENXIO ? rocksdb::Status::OK() : make_system_error();  // ENXIO: only a hole is left.
    }
    const uint64_t begin = std::min<uint64_t>(data_offset, extent.end);
    extent.begin = std::min(extent.end, begin + kClearWindowBytes);
    if (auto status = clear_window({begin, extent.begin}); !status.ok()) {
      return status;
    }
  }
  return {};
}

rocksdb::Status SparseFile::clear_window(Extent window) {
  Extent blocks{window.begin / kBlockBytes * kBlockBytes,
                (window.end + kBlockBytes - 1) / kBlockBytes * kBlockBytes};
  std::vector<std::byte> content(blocks.get_size());
  const auto cleared = std::span(content).subspan(window.begin - blocks.begin, window.get_size());
  if (auto status = read_bytes(blocks.begin, content); !status.ok() || are_all_zero(cleared)) {
    return status;
  }
  std::ranges::fill(cleared, std::byte{});
  rocksdb::Status status = write_bytes(window.begin, cleared);
  blocks.begin += are_all_zero(std::span(content).first(kBlockBytes)) ? 0 : kBlockBytes;
  blocks.end -= are_all_zero(std::span(content).last(kBlockBytes)) ? 0 : kBlockBytes;
  if (blocks.begin < blocks.end) {
    // A failure only leaves the blocks allocated.
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(blocks.begin),
              static_cast<off_t>(blocks.get_size()));
  }
  return status;
}

rocksdb::Status SparseFile::sync_file() const {
  return fdatasync(descriptor_) == 0 ? rocksdb::Status::OK() : make_system_error();
}

rocksdb::Status SparseFile::make_system_error() const {
  const std::string cause = std::system_category().message(errno);
  return rocksdb::Status::IOError(path_.string(), cause);
}

}  // namespace driftless
