#include "storage/vectors/vector_file.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/hash.h"

namespace driftless {
namespace {

constexpr uint64_t kMaxDataBytes = uint64_t{1} << 40;
constexpr size_t kMaxRecordBytes = (size_t{1} << 23) - 1;

// Reading and writing this many unchanged slots costs less than the system calls of another batch.
constexpr Version kMaxSkippedSlotCount = 64;
constexpr Version kSlotsPerRead = 8192;
// Replaced records are freed in ranges of this size, or of this share of a small file. One call for each
// batch took longer than the rest of a repair on a file system that discards blocks
// (journal/vector-files.md).
constexpr uint64_t kMinFreedBytes = uint64_t{8} << 20;
constexpr uint64_t kFileBytesPerFreedByte = 64;
// A data file is compacted when it takes more than twice the size of its records, plus this.
constexpr uint64_t kCompactionSlackBytes = uint64_t{256} << 10;
// Writes wait for one step of a compaction, or of the clearing of gaps.
constexpr size_t kRecordsPerStep = 1024;

uint32_t compute_checksum(Version version, std::string_view record) {
  return hash_bytes(record, version);
}

}  // namespace

// A record in the data file is the vector, followed by its measured space if that is not the file's.
struct __attribute__((packed)) VectorFile::Slot {
  uint64_t offset : 40;
  uint64_t size_bytes : 23;  // Of the record. Zero in an empty slot.
  uint64_t has_other_space : 1;
  uint32_t checksum;

  Extent get_extent() const { return {offset, uint64_t{offset} + size_bytes}; }

  // Returns the extent of the first slot and of the slots whose records directly follow it, and removes those
  // from slots.
  static Extent take_adjacent_records(std::span<const Slot>& slots) {
    Extent extent = slots.front().get_extent();
    for (slots = slots.subspan(1);
         !slots.empty() && (slots[0].size_bytes == 0 || slots[0].offset == extent.end);
         slots = slots.subspan(1)) {
      extent.end += slots[0].size_bytes;
    }
    return extent;
  }

  static void append_extents(std::span<const Slot> slots, std::vector<Extent>& extents) {
    while (!slots.empty()) {
      if (const Extent extent = take_adjacent_records(slots); extent.get_size() > 0) {
        extents.push_back(extent);
      }
    }
  }
};

rocksdb::Status VectorFile::open_files() {
  static_assert(std::endian::native == std::endian::little && sizeof(Slot) == 12);
  rocksdb::Status status = slots_.open_file();
  status = status.ok() ? data_.open_file() : status;
  return status.ok() ? clear_unreferenced_data() : status;
}

rocksdb::Status VectorFile::list_gaps(std::vector<Extent>& gaps) const {
  const MutexLock lock(mutex_);
  rocksdb::Status status;
  const Version slot_count = slots_.get_size() / sizeof(Slot);
  std::vector<Extent> extents = {{data_.get_size(), data_.get_size()}};
  std::vector<Slot> slots;
  for (Version version = 0; status.ok() && version < slot_count; version += kSlotsPerRead) {
    status = read_slots({version, std::min(slot_count, version + kSlotsPerRead)}, slots);
    Slot::append_extents(slots, extents);
  }
  std::ranges::sort(extents, {}, &Extent::begin);
  gaps.clear();
  for (uint64_t covered_end = 0; const Extent& extent : extents) {
    if (covered_end < extent.begin) {
      gaps.push_back({covered_end, extent.begin});
    }
    covered_end = std::max(covered_end, extent.end);
  }
  return status;
}

rocksdb::Status VectorFile::clear_unreferenced_data() {
  std::vector<Extent> gaps;  // Records are only appended, so a gap stays one.
  rocksdb::Status status = list_gaps(gaps);
  for (size_t index = 0; status.ok() && index < gaps.size(); index += kRecordsPerStep) {
    const MutexLock lock(mutex_);
    status =
        data_.clear_extents(std::span(gaps).subspan(index, std::min(kRecordsPerStep, gaps.size() - index)));
  }
  return status.ok() && data_.get_size() > 0 ? data_.sync_file() : status;
}

rocksdb::Status VectorFile::compact_if_fragmented() {
  if (const MutexLock lock(mutex_); !std::exchange(may_be_fragmented_, false)) {
    return {};
  }
  std::vector<Extent> gaps;
  rocksdb::Status status = list_gaps(gaps);
  uint64_t record_bytes = data_.get_size();
  for (const Extent gap : gaps) {
    record_bytes -= gap.get_size();
  }
  // On a file system that cannot free blocks, a compaction would only enlarge the file.
  if (!status.ok() || gaps.empty() ||
      data_.get_allocated_bytes() <= 2 * record_bytes + kCompactionSlackBytes ||
      !data_.free_blocks(gaps.front())) {
    return status;
  }
  // The old blocks may be freed only at the end.
  if (std::error_code error; space(data_.get_path(), error).available < 2 * record_bytes || error) {
    const MutexLock lock(mutex_);
    may_be_fragmented_ = true;
    return {};
  }
  const Version slot_count = slots_.get_size() / sizeof(Slot);
  for (Version version = 0; status.ok() && version < slot_count; version += kRecordsPerStep) {
    const MutexLock lock(mutex_);
    const bool has_other_replacements = may_be_fragmented_;
    std::vector<StoredVector> vectors;
    status = read_vectors({version, version + kRecordsPerStep}, vectors);
    status = status.ok() ? write_batches(vectors) : status;
    may_be_fragmented_ = has_other_replacements;
  }
  status = status.ok() ? clear_unreferenced_data() : status;
  return status.ok() ? slots_.sync_file() : status;
}

rocksdb::Status VectorFile::write_vectors(std::span<const StoredVector> vectors) {
  const MutexLock lock(mutex_);
  return write_batches(vectors);
}

rocksdb::Status VectorFile::write_batches(std::span<const StoredVector> vectors) {
  std::vector<const StoredVector*> batch;
  for (const StoredVector& vector : vectors) {
    if (!batch.empty() && (vector.version <= batch.back()->version ||
                           vector.version - batch.back()->version > kMaxSkippedSlotCount)) {
      if (auto status = write_batch(std::exchange(batch, {})); !status.ok()) {
        return status;
      }
    }
    if (!is_erased(vector.version)) {
      batch.push_back(&vector);
    }
  }
  return batch.empty() ? rocksdb::Status() : write_batch(batch);
}

rocksdb::Status VectorFile::write_batch(std::span<const StoredVector* const> batch) {
  const Version first_version = batch.front()->version;
  std::vector<Slot> slots;
  rocksdb::Status status = read_slots({first_version, batch.back()->version + 1}, slots);
  std::vector<Slot> old_slots;
  old_slots.reserve(batch.size());
  const uint64_t data_offset = data_.get_size();
  std::string records;
  for (const StoredVector* stored : batch) {
    const auto& [version, measured_space, vector] = *stored;
    const size_t record_offset = records.size();
    records += vector;
    if (measured_space != space_) {
      records.append(reinterpret_cast<const char*>(&measured_space), sizeof(SpaceId));
    }
    const std::string_view record = std::string_view(records).substr(record_offset);
    DRIFTLESS_CHECK(record.size() <= kMaxRecordBytes);
    old_slots.push_back(std::exchange(slots[version - first_version],
                                      Slot{data_offset + record_offset, record.size(),
                                           measured_space != space_, compute_checksum(version, record)}));
  }
  if (data_offset + records.size() > kMaxDataBytes) {
    return rocksdb::Status::NoSpace("the vector file has reached 1 TiB");
  }
  status = status.ok() ? clear_replaced_records(old_slots) : status;
  status = status.ok() ? data_.write_bytes(data_offset, std::as_bytes(std::span(records))) : status;
  return status.ok() ? slots_.write_bytes(first_version * sizeof(Slot), std::as_bytes(std::span(slots)))
                     : status;
}

rocksdb::Status VectorFile::visit_vectors(VersionRange range,
                                          absl::FunctionRef<void(const StoredVector&)> visitor) const {
  rocksdb::Status retry_status;
  // A concurrent write may have moved the record since its slot was read.
  const rocksdb::Status status = visit_records(range, visitor, [&](Version version) {
    std::vector<StoredVector> vectors;
    if (const MutexLock lock(mutex_); retry_status.ok()) {
      retry_status = read_vectors({version, version + 1}, vectors);
    }
    std::ranges::for_each(vectors, visitor);
  });
  return status.ok() ? retry_status : status;
}

rocksdb::Status VectorFile::read_vectors(VersionRange range, std::vector<StoredVector>& vectors) const {
  return visit_records(
      range, [&](const StoredVector& vector) { vectors.push_back(vector); }, [](Version /*version*/) {});
}

rocksdb::Status VectorFile::visit_records(VersionRange range,
                                          absl::FunctionRef<void(const StoredVector&)> visitor,
                                          absl::FunctionRef<void(Version)> on_mismatch) const {
  std::vector<Slot> slots;
  rocksdb::Status status = read_slots(range, slots);
  std::string records;
  StoredVector stored;
  for (std::span<const Slot> remaining = slots; status.ok() && !remaining.empty();) {
    const Slot* slot = remaining.data();
    const Extent extent = Slot::take_adjacent_records(remaining);
    records.resize(extent.get_size());
    status = data_.read_bytes(extent.begin, std::as_writable_bytes(std::span(records)));
    for (; status.ok() && slot != remaining.data(); ++slot) {
      const size_t space_bytes = slot->has_other_space * sizeof(SpaceId);
      if (slot->size_bytes < std::max<size_t>(1, space_bytes)) {
        continue;
      }
      const auto record = std::string_view(records).substr(slot->offset - extent.begin, slot->size_bytes);
      stored.version = range.begin + (slot - slots.data());
      if (slot->checksum == compute_checksum(stored.version, record)) {
        stored.vector = record.substr(0, record.size() - space_bytes);
        stored.measured_space = space_;
        std::memcpy(&stored.measured_space, record.data() + stored.vector.size(), space_bytes);
        visitor(stored);
      } else {
        on_mismatch(stored.version);
      }
    }
  }
  return status;
}

rocksdb::Status VectorFile::erase_vector(Version version) {
  const MutexLock lock(mutex_);
  are_erased_.resize(std::max<size_t>(are_erased_.size(), version + 1));
  are_erased_[version] = true;
  std::vector<Slot> slots;
  rocksdb::Status status = read_slots({version, version + 1}, slots);
  status = status.ok() ? data_.clear_extents({{slots.front().get_extent()}}) : status;
  return status.ok() ? slots_.clear_extents({{Extent{version * sizeof(Slot), (version + 1) * sizeof(Slot)}}})
                     : status;
}

rocksdb::Status VectorFile::sync_files() const {
  const rocksdb::Status status = data_.sync_file();
  return status.ok() ? slots_.sync_file() : status;
}

void VectorFile::remove_files() const {
  std::error_code ignored;  // The next failed read tries again.
  remove(slots_.get_path(), ignored);
  remove(data_.get_path(), ignored);
}

rocksdb::Status VectorFile::read_slots(VersionRange range, std::vector<Slot>& slots) const {
  slots.assign(range.end - range.begin, Slot{});
  rocksdb::Status status =
      slots_.read_bytes(range.begin * sizeof(Slot), std::as_writable_bytes(std::span(slots)));
  std::ranges::replace_if(
      slots, [data_size = data_.get_size()](const Slot& slot) { return slot.get_extent().end > data_size; },
      Slot{});
  return status;
}

rocksdb::Status VectorFile::clear_replaced_records(std::span<const Slot> slots) {
  std::vector<Extent> extents;
  Slot::append_extents(slots, extents);
  may_be_fragmented_ |= !extents.empty();
  std::vector<Extent> zero_blocks;
  rocksdb::Status status = data_.overwrite_extents(std::move(extents), zero_blocks);
  for (Extent range : zero_blocks) {
    range.end = std::min(range.end, data_.get_size());  // Later records may share the last block.
    auto other = zero_ranges_.upper_bound(range.end);
    while (other != zero_ranges_.begin() && std::prev(other)->second >= range.begin) {
      --other;
      range = {std::min(range.begin, other->first), std::max(range.end, other->second)};
      other = zero_ranges_.erase(other);
    }
    if (range.get_size() < std::min(kMinFreedBytes, data_.get_size() / kFileBytesPerFreedByte)) {
      zero_ranges_.emplace(range.begin, range.end);
    } else {
      data_.free_blocks(range);  // A failure only leaves them allocated.
    }
  }
  return status;
}

}  // namespace driftless
