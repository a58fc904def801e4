#include "storage/vectors/vector_file.h"

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <set>

#include "common/files/disk_reserve.h"
#include "common/hash.h"
#include "storage/vectors/vector_record.h"

namespace driftless {
namespace {

constexpr uint64_t kMaxDataBytes = uint64_t{1} << 40;
constexpr size_t kMaxRecordBytes = (size_t{1} << 24) - 1;

// A batch lies within one aligned group of this many slots.
constexpr uint64_t kGroupSlotCount = 64;
// A batch that replaces this many records moves the others of its group too. Otherwise they would keep the
// blocks of the replaced ones allocated (journal/bug-999-partial-repair-fills-the-disk.md).
constexpr size_t kMinReplacedRecordsToMoveGroup = kGroupSlotCount / 8;
constexpr uint64_t kSlotsPerRead = 8192;
// Replaced records are freed in ranges of this size, or of this share of a small file. One call for each
// batch took longer than the rest of a repair on a file system that discards blocks
// (journal/vector-files.md).
constexpr uint64_t kMinFreedBytes = uint64_t{8} << 20;
constexpr uint64_t kFileBytesPerFreedByte = 64;
// Smaller ranges are freed too, once they add up to this many times that size.
constexpr uint64_t kMaxZeroBytesFactor = 4;
// A data file is compacted when it takes more than twice the size of its records, plus this.
constexpr uint64_t kCompactionSlackBytes = uint64_t{256} << 10;
// That is checked after a replacement, and once erasures have removed one part in this many of the file.
constexpr uint64_t kAllocatedBytesPerErasedByte = 16;
// A compaction that may not fit ends when the file has grown by one part in this many of the free space.
constexpr uint64_t kFreeBytesPerGrowthByte = 8;
// Writes wait for one step of a compaction, or of the clearing of gaps.
constexpr size_t kGapsPerStep = 1024;
constexpr Version kVersionsPerStep = 1024;

uint32_t compute_checksum(uint64_t record_index, std::string_view record) {
  return hash_bytes(record, record_index);
}

uint64_t get_record_index(const StoredVector* vector) {
  return vector->version / kRecordVersionCount;
}

uint64_t get_group_index(const StoredVector* vector) {
  return get_record_index(vector) / kGroupSlotCount;
}

}  // namespace

struct __attribute__((packed)) VectorFile::Slot {
  uint64_t offset : 40;
  uint64_t size_bytes : 24;  // Of the record. Zero in an empty slot.
  uint32_t checksum;

  static Slot locate_record(uint64_t record_index, uint64_t offset, std::string_view record) {
    DRIFTLESS_CHECK(record.size() <= kMaxRecordBytes);
    return record.empty() ? Slot{} : Slot{offset, record.size(), compute_checksum(record_index, record)};
  }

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
  const uint64_t slot_count = slots_.get_size() / sizeof(Slot);
  std::vector<Extent> extents = {{data_.get_size(), data_.get_size()}};
  std::vector<Slot> slots;
  for (uint64_t index = 0; status.ok() && index < slot_count; index += kSlotsPerRead) {
    status = read_slots(index, std::min(slot_count, index + kSlotsPerRead), slots);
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
  std::vector<Extent> gaps;  // Records only grow at the end of the file, so a gap stays one.
  rocksdb::Status status = list_gaps(gaps);
  for (size_t index = 0; status.ok() && index < gaps.size(); index += kGapsPerStep) {
    const MutexLock lock(mutex_);
    status = data_.clear_extents(std::span(gaps).subspan(index, std::min(kGapsPerStep, gaps.size() - index)));
  }
  return status.ok() && data_.get_size() > 0 ? data_.sync_file() : status;
}

rocksdb::Status VectorFile::compact_if_fragmented() {
  MutexLock state_lock(mutex_);
  const bool has_erasures =
      erased_bytes_ != 0 && erased_bytes_ >= data_.get_allocated_bytes() / kAllocatedBytesPerErasedByte;
  if (!std::exchange(may_be_fragmented_, false) && !has_erasures) {
    return {};
  }
  erased_bytes_ = has_erasures ? 0 : erased_bytes_;
  state_lock.unlock();
  std::vector<Extent> gaps;
  rocksdb::Status status = list_gaps(gaps);
  uint64_t record_bytes = data_.get_size();
  for (const Extent gap : gaps) {
    record_bytes -= gap.get_size();
  }
  const uint64_t initial_bytes = data_.get_allocated_bytes();
  // On a file system that cannot free blocks, a compaction would only enlarge the file.
  if (!status.ok() || gaps.empty() || initial_bytes <= 2 * record_bytes + kCompactionSlackBytes ||
      !data_.free_blocks(gaps.front())) {
    return status;
  }
  // Erasures keep the records in order, so each step frees more than it writes. After replacements, the old
  // blocks may be freed only at the end.
  std::error_code error;
  const std::filesystem::space_info disk = space(data_.get_path(), error);
  const bool has_room = disk.available >= 2 * record_bytes + compute_disk_reserve_bytes(disk.capacity);
  if (error || (!has_room && !has_erasures)) {
    const MutexLock lock(mutex_);
    may_be_fragmented_ = true;
    return {};
  }
  return move_records(has_room ? UINT64_MAX : initial_bytes + disk.available / kFreeBytesPerGrowthByte);
}

rocksdb::Status VectorFile::move_records(uint64_t max_allocated_bytes) {
  rocksdb::Status status;
  const Version end = slots_.get_size() / sizeof(Slot) * kRecordVersionCount;
  for (Version version = 0; status.ok() && version < end; version += kVersionsPerStep) {
    const MutexLock lock(mutex_);
    if (data_.get_allocated_bytes() > max_allocated_bytes) {
      may_be_fragmented_ = true;
      break;
    }
    const bool has_other_replacements = may_be_fragmented_;
    std::vector<StoredVector> vectors;
    status = read_vectors({version, version + kVersionsPerStep}, vectors);
    status = status.ok() ? write_batches(vectors) : status;
    may_be_fragmented_ = has_other_replacements;
  }
  status = status.ok() ? clear_unreferenced_data() : status;
  return status.ok() ? slots_.sync_file() : status;
}

rocksdb::Status VectorFile::write_vectors(std::span<const StoredVector> vectors) {
  record_data_access(0);
  const MutexLock lock(mutex_);
  return write_batches(vectors);
}

rocksdb::Status VectorFile::write_batches(std::span<const StoredVector> vectors) {
  std::vector<const StoredVector*> batch;
  for (const StoredVector& vector : vectors) {
    if (!batch.empty() && (vector.version <= batch.back()->version ||
                           get_group_index(&vector) != get_group_index(batch.back()))) {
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
  const uint64_t first_index = get_group_index(batch.front()) * kGroupSlotCount;
  std::vector<Slot> slots;
  rocksdb::Status status = read_slots(first_index, first_index + kGroupSlotCount, slots);
  std::bitset<kGroupSlotCount> are_replaced;
  for (const StoredVector* vector : batch) {
    const uint64_t slot_index = get_record_index(vector) - first_index;
    are_replaced[slot_index] = slots[slot_index].size_bytes > 0;
  }
  const bool moves_group = are_replaced.count() >= kMinReplacedRecordsToMoveGroup;
  size_t changed_begin = kGroupSlotCount;
  size_t changed_end = 0;
  std::vector<Slot> old_slots;
  const uint64_t data_offset = data_.get_size();
  std::string records;
  std::string old_record;
  std::string record;
  for (uint64_t index = first_index; status.ok() && index < first_index + kGroupSlotCount; ++index) {
    const size_t vector_count = std::ranges::upper_bound(batch, index, {}, get_record_index) - batch.begin();
    Slot& slot = slots[index - first_index];
    if (vector_count == 0 && !moves_group) {
      continue;
    }
    status = read_record(index, slot, old_record);
    if (vector_count == 0 && old_record.empty()) {
      continue;
    }
    changed_begin = std::min(changed_begin, index - first_index);
    changed_end = index - first_index + 1;
    merge_record(index, old_record, std::exchange(batch, batch.subspan(vector_count)).first(vector_count),
                 record);
    // The last record of the file grows where it is, or single writes would leave mostly zeros.
    const bool is_extended = records.empty() && !old_record.empty() && slot.get_extent().end == data_offset &&
                             record.starts_with(old_record);
    const size_t kept_bytes = is_extended ? old_record.size() : 0;
    if (!is_extended) {
      old_slots.push_back(slot);
    }
    slot = Slot::locate_record(index, data_offset + records.size() - kept_bytes, record);
    records.append(record, kept_bytes);
  }
  if (data_offset + records.size() > kMaxDataBytes) {
    return rocksdb::Status::NoSpace("the vector file has reached 1 TiB");
  }
  status = status.ok() ? clear_replaced_records(old_slots) : status;
  status = status.ok() ? data_.write_bytes(data_offset, std::as_bytes(std::span(records))) : status;
  return status.ok()
             ? slots_.write_bytes((first_index + changed_begin) * sizeof(Slot),
                                  std::as_bytes(std::span(slots).first(changed_end).subspan(changed_begin)))
             : status;
}

rocksdb::Status VectorFile::read_record(uint64_t record_index, const Slot& slot, std::string& record) const {
  record.resize(slot.size_bytes);
  rocksdb::Status status = record.empty()
                               ? rocksdb::Status()
                               : data_.read_bytes(slot.offset, std::as_writable_bytes(std::span(record)));
  record.resize(status.ok() && slot.checksum == compute_checksum(record_index, record) ? record.size() : 0);
  return status;
}

void VectorFile::merge_record(uint64_t record_index, std::string_view old_record,
                              std::span<const StoredVector* const> replacements, std::string& record) const {
  std::array<bool, kRecordVersionCount> are_kept{};
  for (Version index = 0; index < kRecordVersionCount; ++index) {
    are_kept[index] = !is_erased(record_index * kRecordVersionCount + index);
  }
  const auto append_replacements = [&](Version end) {
    for (; !replacements.empty() && replacements.front()->version < end;
         replacements = replacements.subspan(1)) {
      append_record_entry(*replacements.front(), space_, record);
      are_kept[replacements.front()->version % kRecordVersionCount] = false;
    }
  };
  record.clear();
  visit_record_entries(old_record, record_index, space_, [&](const StoredVector& vector) {
    append_replacements(vector.version + 1);
    if (are_kept[vector.version % kRecordVersionCount]) {
      append_record_entry(vector, space_, record);
    }
  });
  append_replacements((record_index + 1) * kRecordVersionCount);
}

rocksdb::Status VectorFile::visit_vectors(VersionRange range,
                                          absl::FunctionRef<void(const StoredVector&)> visitor) const {
  rocksdb::Status retry_status;
  // A concurrent write may have changed the record since its slot was read.
  const rocksdb::Status status = visit_records(range, visitor, [&](VersionRange record_range) {
    std::vector<StoredVector> vectors;
    if (const MutexLock lock(mutex_); retry_status.ok()) {
      retry_status = read_vectors(record_range, vectors);
    }
    std::ranges::for_each(vectors, visitor);
  });
  return status.ok() ? retry_status : status;
}

rocksdb::Status VectorFile::read_vectors(VersionRange range, std::vector<StoredVector>& vectors) const {
  return visit_records(
      range, [&](const StoredVector& vector) { vectors.push_back(vector); }, [](VersionRange /*range*/) {});
}

rocksdb::Status VectorFile::visit_records(VersionRange range,
                                          absl::FunctionRef<void(const StoredVector&)> visitor,
                                          absl::FunctionRef<void(VersionRange)> on_mismatch) const {
  const uint64_t first_index = range.begin / kRecordVersionCount;
  std::vector<Slot> slots;
  rocksdb::Status status =
      read_slots(first_index, (range.end + kRecordVersionCount - 1) / kRecordVersionCount, slots);
  const auto visit_entry = [&](const StoredVector& vector) {
    if (vector.version >= range.begin && vector.version < range.end) {
      visitor(vector);
    }
  };
  std::string records;
  for (std::span<const Slot> remaining = slots; status.ok() && !remaining.empty();) {
    const Slot* slot = remaining.data();
    const Extent extent = Slot::take_adjacent_records(remaining);
    records.resize(extent.get_size());
    record_data_access(records.size());
    status = data_.read_bytes(extent.begin, std::as_writable_bytes(std::span(records)));
    for (; status.ok() && slot != remaining.data(); ++slot) {
      if (slot->size_bytes == 0) {
        continue;
      }
      const auto record = std::string_view(records).substr(slot->offset - extent.begin, slot->size_bytes);
      const uint64_t index = first_index + (slot - slots.data());
      if (slot->checksum == compute_checksum(index, record)) {
        visit_record_entries(record, index, space_, visit_entry);
      } else {
        on_mismatch({std::max(range.begin, index * kRecordVersionCount),
                     std::min(range.end, (index + 1) * kRecordVersionCount)});
      }
    }
  }
  return status;
}

rocksdb::Status VectorFile::erase_vectors(std::span<const Version> versions) {
  std::set<uint64_t> record_indexes;
  MutexLock lock(mutex_);
  for (const Version version : versions) {
    are_erased_.resize(std::max<size_t>(are_erased_.size(), version + 1));
    are_erased_[version] = true;
    record_indexes.insert(version / kRecordVersionCount);
  }
  lock.unlock();
  for (const uint64_t index : record_indexes) {
    const MutexLock record_lock(mutex_);
    if (rocksdb::Status status = remove_erased_entries(index); !status.ok()) {
      return status;
    }
  }
  return {};
}

// It overwrites the record only after its checksum has confirmed the slot. Otherwise it clears both.
rocksdb::Status VectorFile::remove_erased_entries(uint64_t record_index) {
  std::vector<Slot> slots;
  std::string old_record;
  std::string record;
  rocksdb::Status status = read_slots(record_index, record_index + 1, slots);
  status = status.ok() ? read_record(record_index, slots[0], old_record) : status;
  merge_record(record_index, old_record, {}, record);
  const Extent extent = slots[0].get_extent();
  erased_bytes_ += extent.get_size() - record.size();
  slots[0] = Slot::locate_record(record_index, extent.begin, record);
  status = status.ok() ? data_.write_bytes(extent.begin, std::as_bytes(std::span(record))) : status;
  status = status.ok() ? data_.clear_extents({{Extent{extent.begin + record.size(), extent.end}}}) : status;
  const Extent slot_extent{record_index * sizeof(Slot), (record_index + 1) * sizeof(Slot)};
  return !status.ok()     ? status
         : record.empty() ? slots_.clear_extents({{slot_extent}})
                          : slots_.write_bytes(slot_extent.begin, std::as_bytes(std::span(slots)));
}

rocksdb::Status VectorFile::sync_files() const {
  const rocksdb::Status status = data_.sync_file();
  return status.ok() ? slots_.sync_file() : status;
}

void VectorFile::record_data_access(uint64_t read_bytes) const {
  MutexLock lock(cache_mutex_);
  const CacheAction action = cache_policy_.record_access(read_bytes, Clock::now());
  lock.unlock();
  data_.apply_cache_action(action);
}

void VectorFile::remove_files() const {
  std::error_code ignored;  // The next failed read tries again.
  remove(slots_.get_path(), ignored);
  remove(data_.get_path(), ignored);
}

rocksdb::Status VectorFile::read_slots(uint64_t begin_index, uint64_t end_index,
                                       std::vector<Slot>& slots) const {
  slots.assign(end_index - begin_index, Slot{});
  rocksdb::Status status =
      slots_.read_bytes(begin_index * sizeof(Slot), std::as_writable_bytes(std::span(slots)));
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
  const uint64_t min_freed_bytes = std::min(kMinFreedBytes, data_.get_size() / kFileBytesPerFreedByte);
  for (Extent range : zero_blocks) {
    range.end = std::min(range.end, data_.get_size());  // Later records may share the last block.
    auto other = zero_ranges_.upper_bound(range.end);
    while (other != zero_ranges_.begin() && std::prev(other)->second >= range.begin) {
      --other;
      range = {std::min(range.begin, other->first), std::max(range.end, other->second)};
      zero_bytes_ -= other->second - other->first;
      other = zero_ranges_.erase(other);
    }
    if (range.get_size() < min_freed_bytes) {
      zero_ranges_.emplace(range.begin, range.end);
      zero_bytes_ += range.get_size();
    } else {
      data_.free_blocks(range);  // A failure only leaves them allocated.
    }
  }
  while (zero_bytes_ > kMaxZeroBytesFactor * min_freed_bytes) {
    const Extent range{zero_ranges_.begin()->first, zero_ranges_.begin()->second};
    zero_ranges_.erase(zero_ranges_.begin());
    zero_bytes_ -= range.get_size();
    data_.free_blocks(range);
  }
  return status;
}

}  // namespace driftless
