#include "storage/texts/pack_blocks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "common/hash.h"

namespace driftless {
namespace {

// Big-endian.
std::string encode_checksum(std::string_view content, uint64_t seed, size_t checksum_bytes) {
  const uint64_t hash = __builtin_bswap64(hash_bytes(content, seed));
  return {reinterpret_cast<const char*>(&hash) + sizeof(hash) - checksum_bytes, checksum_bytes};
}

}  // namespace

void append_checked_block(std::string& output, std::string_view content, uint64_t seed,
                          size_t checksum_bytes) {
  output.append(content).append(encode_checksum(content, seed, checksum_bytes));
}

std::string_view get_block_content(std::string_view block, size_t checksum_bytes) {
  return block.substr(0, block.size() - std::min(block.size(), checksum_bytes));
}

bool is_block_intact(std::string_view block, uint64_t seed, size_t checksum_bytes) {
  return block.size() > checksum_bytes &&
         block.ends_with(encode_checksum(get_block_content(block, checksum_bytes), seed, checksum_bytes));
}

rocksdb::Status PackFile::open_file() {
  descriptor_ = open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor_ < 0) {
    return convert_errno();
  }
  // Otherwise each read visits the inode's times. It has no effect on the file of another user.
  fcntl(descriptor_, F_SETFL, O_NOATIME);
  return {};
}

bool PackFile::create_unnamed_file(const std::string& directory, std::string_view content) {
  descriptor_ = open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR);
  return write(descriptor_, content.data(), content.size()) == std::ssize(content);
}

void PackFile::close_file() {
  close(std::exchange(descriptor_, -1));
}

uint64_t PackFile::get_size() const {
  return std::max<off_t>(0, lseek(descriptor_, 0, SEEK_END));
}

int64_t PackFile::read_modification_time_ns() const {
  struct stat status = {};
  return fstat(descriptor_, &status) == 0 ? status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec
                                          : 0;
}

rocksdb::Status PackFile::read_bytes(uint64_t offset, size_t size_bytes, std::string& bytes) const {
  bytes.resize(size_bytes);
  // A read that reaches a bad sector is short, and only the next one fails.
  size_t read_bytes = 0;
  for (ssize_t step_bytes = 1; step_bytes > 0 && read_bytes < size_bytes; read_bytes += step_bytes) {
    step_bytes = pread(descriptor_, &bytes[read_bytes], size_bytes - read_bytes,
                       static_cast<off_t>(offset + read_bytes));
    if (step_bytes < 0) {
      return convert_errno();
    }
  }
  bytes.resize(read_bytes);
  return {};
}

rocksdb::Status PackFile::read_block(uint64_t offset, size_t size_bytes, uint64_t seed, size_t checksum_bytes,
                                     std::string_view& content) const {
  thread_local std::string block;
  if (rocksdb::Status status = read_bytes(offset, size_bytes, block); !status.ok()) {
    return status;
  }
  content = get_block_content(block, checksum_bytes);
  if (block.size() != size_bytes || !is_block_intact(block, seed, checksum_bytes)) {
    return rocksdb::Status::Corruption(
        fmt::format("checksum mismatch in {}: offset={}, size={}", path_, offset, size_bytes));
  }
  return {};
}

rocksdb::Status PackFile::convert_errno() const {
  switch (errno) {
    case ENOENT:
      return rocksdb::Status::Corruption(path_, strerror(errno));
    case EIO:
      return rocksdb::Status::TryAgain(path_, strerror(errno));
    default:
      return rocksdb::Status::IOError(path_, strerror(errno));
  }
}

}  // namespace driftless
