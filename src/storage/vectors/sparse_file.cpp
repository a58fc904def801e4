#include "storage/vectors/sparse_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <system_error>
#include <vector>

#include "common/gradual_release.h"

namespace driftless {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr uint64_t kClearWindowBytes = uint64_t{1} << 20;
// Large bursts of dirty pages would delay the log's fsync.
constexpr uint64_t kWritebackBytes = uint64_t{4} << 20;
// The end of a file is still being written, so it stays in the page cache.
constexpr uint64_t kCachedTailBytes = 2 * kWritebackBytes;

bool are_all_zero(std::span<const std::byte> bytes) {
  return bytes.empty() ||
         (bytes[0] == std::byte{} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

uint64_t round_down_to_block(uint64_t offset) {
  return offset / kBlockBytes * kBlockBytes;
}

uint64_t round_up_to_block(uint64_t offset) {
  return round_down_to_block(offset + kBlockBytes - 1);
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
  writeback_offset_ = size_bytes_ = size_bytes;
  return {};
}

uint64_t SparseFile::get_allocated_bytes() const {
  struct stat file_status = {};
  return fstat(descriptor_, &file_status) == 0 ? file_status.st_blocks * S_BLKSIZE : 0;
}

rocksdb::Status SparseFile::read_bytes(uint64_t offset, std::span<std::byte> bytes) const {
  if (pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)) >= 0) {
    return {};
  }
  const bool is_read_error = errno == EIO;
  rocksdb::Status status = make_system_error();
  if (is_read_error) {
    on_read_error_();
  }
  return status;
}

rocksdb::Status SparseFile::write_bytes(uint64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_system_error();
    }
    offset += byte_count;
    size_bytes_ = std::max(get_size(), offset);
    bytes = bytes.subspan(byte_count);
  }
  // Overwritten blocks are left out, since most are freed before the kernel would write them.
  if (get_size() - writeback_offset_ >= kWritebackBytes) {
    sync_file_range(descriptor_, static_cast<off_t>(std::exchange(writeback_offset_, get_size())), 0,
                    SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

bool SparseFile::free_blocks(Extent blocks) const {
  return fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(blocks.begin),
                   static_cast<off_t>(blocks.get_size())) == 0;
}

rocksdb::Status SparseFile::clear_extents(std::span<const Extent> extents) {
  std::vector<Extent> remaining;
  for (Extent extent : extents) {
    if (const Extent blocks{round_up_to_block(extent.begin), round_down_to_block(extent.end)};
        blocks.begin < blocks.end && free_blocks(blocks)) {
      remaining.push_back({std::exchange(extent.begin, blocks.end), blocks.begin});
    }
    remaining.push_back(extent);
  }
  std::vector<Extent> zero_blocks;
  rocksdb::Status status = overwrite_extents(std::move(remaining), zero_blocks);
  for (const Extent blocks : zero_blocks) {
    free_blocks(blocks);  // A failure only leaves them allocated.
  }
  return status;
}

rocksdb::Status SparseFile::overwrite_extents(std::vector<Extent> extents, std::vector<Extent>& zero_blocks) {
  std::ranges::sort(extents, {}, &Extent::begin);
  std::vector<Extent> pieces;  // They ascend, and none exceeds a window.
  for (uint64_t offset = 0; const Extent extent : extents) {
    const uint64_t end = std::min(extent.end, get_size());
    for (offset = std::max(offset, extent.begin); offset < end; offset = pieces.back().end) {
      pieces.push_back({offset, std::min(end, offset + kClearWindowBytes)});
    }
  }
  rocksdb::Status status;
  for (size_t begin = 0, end = 1; status.ok() && begin < pieces.size(); ++end) {
    // A window skips no block, so that it fills no hole.
    if (end == pieces.size() || pieces[end].end - pieces[begin].begin > kClearWindowBytes ||
        pieces[end].begin - pieces[end - 1].end >= kBlockBytes) {
      status = overwrite_window(std::span(pieces).subspan(begin, end - begin), zero_blocks);
      begin = end;
    }
  }
  return status;
}

rocksdb::Status SparseFile::overwrite_window(std::span<const Extent> extents,
                                             std::vector<Extent>& zero_blocks) {
  const uint64_t offset = round_down_to_block(extents.front().begin);
  std::vector<std::byte> content(round_up_to_block(extents.back().end) - offset);
  const auto get_bytes = [&](Extent extent) {
    return std::span(content).subspan(extent.begin - offset, extent.get_size());
  };
  if (auto status = read_bytes(offset, content);
      !status.ok() || std::ranges::all_of(extents, are_all_zero, get_bytes)) {
    return status;
  }
  for (const Extent extent : extents) {
    std::ranges::fill(get_bytes(extent), std::byte{});
  }
  rocksdb::Status status =
      write_bytes(extents.front().begin, get_bytes({extents.front().begin, extents.back().end}));
  const uint64_t end_offset = offset + content.size();
  for (Extent blocks{offset, offset}; blocks.end <= end_offset; blocks.end += kBlockBytes) {
    if (blocks.end == end_offset || !are_all_zero(get_bytes({blocks.end, blocks.end + kBlockBytes}))) {
      if (blocks.begin < blocks.end) {
        zero_blocks.push_back(blocks);
      }
      blocks.begin = blocks.end + kBlockBytes;
    }
  }
  return status;
}

rocksdb::Status SparseFile::sync_file() const {
  return fdatasync(descriptor_) == 0 ? rocksdb::Status::OK() : make_system_error();
}

void SparseFile::apply_cache_action(CacheAction action) const {
  if (action != CacheAction::kNone) {
    posix_fadvise(descriptor_, 0, 0, action == CacheAction::kRelease ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }
  if (const uint64_t size_bytes = get_size();
      action == CacheAction::kRelease && size_bytes > kCachedTailBytes) {
    posix_fadvise(descriptor_, 0, static_cast<off_t>(size_bytes - kCachedTailBytes), POSIX_FADV_DONTNEED);
  }
}

rocksdb::Status SparseFile::make_system_error() const {
  const std::string cause = std::system_category().message(errno);
  return rocksdb::Status::IOError(path_.string(), cause);
}

}  // namespace driftless
