#include "storage/vectors/vector_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <system_error>

#include "common/gradual_release.h"
#include "common/hash.h"

namespace driftless {
namespace {

constexpr uint64_t kBlockBytes = 4096;
// Large bursts of dirty pages would delay the log's fsync.
constexpr uint64_t kWritebackBytes = uint64_t{4} << 20;

struct Slot {
  Code code;
  std::array<char, sizeof(SpaceId)> measured_space;
  uint32_t checksum;

  // Never zero, so a hole is no vector.
  uint32_t compute_checksum(Version version) const {
    return hash_bytes({reinterpret_cast<const char*>(this), offsetof(Slot, checksum)}, version) | 1;
  }
};
static_assert(std::endian::native == std::endian::little && sizeof(Slot) == 140);

bool are_all_zero(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{}; });
}

}  // namespace

VectorFile::~VectorFile() {
  if (descriptor_ >= 0) {
    GradualRelease::get_instance().close_file(descriptor_);
  }
}

rocksdb::Status VectorFile::open_file() {
  std::error_code ignored;  // Opening then reports the cause.
  create_directories(path_.parent_path(), ignored);
  descriptor_ = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  return descriptor_ < 0 ? make_system_error() : rocksdb::Status::OK();
}

rocksdb::Status VectorFile::write_vectors(std::span<const StoredVector> vectors) {
  std::vector<Slot> run;
  run.reserve(vectors.size());
  const ReaderLock lock(erasure_mutex_);
  for (size_t index = 0; index < vectors.size(); ++index) {
    const auto& [version, measured_space, code] = vectors[index];
    if (is_erased(version)) {
      continue;
    }
    Slot& slot = run.emplace_back(code, std::bit_cast<decltype(Slot::measured_space)>(measured_space));
    slot.checksum = slot.compute_checksum(version);
    if (index + 1 < vectors.size() && vectors[index + 1].version == version + 1 && !is_erased(version + 1)) {
      continue;
    }
    if (auto status = write_bytes((version + 1 - run.size()) * sizeof(Slot), std::as_bytes(std::span(run)));
        !status.ok()) {
      return status;
    }
    run.clear();
  }
  const uint64_t size_bytes = vectors.size() * sizeof(Slot);
  if (written_bytes_.fetch_add(size_bytes) % kWritebackBytes + size_bytes >= kWritebackBytes) {
    sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  return {};
}

rocksdb::Status VectorFile::visit_vectors(VersionRange range,
                                          absl::FunctionRef<void(const StoredVector&)> visitor) const {
  std::vector<Slot> slots(range.end - range.begin);
  rocksdb::Status status = read_bytes(range.begin * sizeof(Slot), std::as_writable_bytes(std::span(slots)));
  for (Version version = range.begin; status.ok() && version < range.end; ++version) {
    if (const Slot& slot = slots[version - range.begin];
        slot.checksum != 0 && slot.checksum == slot.compute_checksum(version)) {
      visitor({version, std::bit_cast<SpaceId>(slot.measured_space), slot.code});
    }
  }
  return status;
}

rocksdb::Status VectorFile::erase_vector(Version version) {
  const uint64_t offset = version * sizeof(Slot);
  const uint64_t first_block_offset = offset - offset % kBlockBytes;
  std::array<std::byte, 2 * kBlockBytes> blocks{};
  const auto slot = std::span(blocks).subspan(offset % kBlockBytes, sizeof(Slot));
  const WriterLock lock(erasure_mutex_);
  are_erased_.resize(std::max<size_t>(are_erased_.size(), version + 1));
  are_erased_[version] = true;
  if (auto status = read_bytes(first_block_offset, blocks); !status.ok() || are_all_zero(slot)) {
    return status;
  }
  std::ranges::fill(slot, std::byte{});
  rocksdb::Status status = write_bytes(offset, slot);
  for (const uint64_t block_offset : {uint64_t{0}, kBlockBytes}) {
    if (are_all_zero(std::span(blocks).subspan(block_offset, kBlockBytes))) {
      // A failure only leaves the block allocated.
      fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(first_block_offset + block_offset), kBlockBytes);
    }
  }
  return status;
}

rocksdb::Status VectorFile::sync_file() const {
  return fdatasync(descriptor_) == 0 ? rocksdb::Status::OK() : make_system_error();
}

rocksdb::Status VectorFile::read_bytes(uint64_t offset, std::span<std::byte> bytes) const {
  return pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)) < 0
             ? make_system_error()
             : rocksdb::Status::OK();
}

rocksdb::Status VectorFile::write_bytes(uint64_t offset, std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t byte_count = pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count < 0) {
      return make_system_error();
    }
    offset += byte_count;
    bytes = bytes.subspan(byte_count);
  }
  return {};
}

rocksdb::Status VectorFile::make_system_error() const {
  const std::string cause = std::system_category().message(errno);
  return rocksdb::Status::IOError(path_.string(), cause);
}

}  // namespace driftless
