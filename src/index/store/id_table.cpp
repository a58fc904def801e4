#include "index/store/id_table.h"

#include <limits>

#include "common/hash.h"

namespace driftless {
namespace {

constexpr int kPartitionBits = 8;

}  // namespace

IdTable::Key::Key(RowId row_id) : id(row_id), hash(hash_bytes(id.stem, id.index / kEntryRowCount)) {}

IdTable::IdTable(const SegmentSlots& slots)
    : slots_(slots),
      partitions_(size_t{1} << kPartitionBits, Partition(0, EntryHash{this}, EntryEqual{this})) {}

void IdTable::reserve(size_t entry_count) {
  for (Partition& partition : partitions_) {
    partition.reserve(entry_count / partitions_.size() * 21 / 20);
  }
}

size_t IdTable::get_partition_index(const Key& key) {
  return key.hash >> (std::numeric_limits<size_t>::digits - kPartitionBits);
}

void IdTable::prefetch_entry(RowId id) const {
  const Key key(id);
  partitions_[get_partition_index(key)].prefetch(key);
}

std::optional<RowAddress> IdTable::resolve_entry(RowAddress entry, RowId id) const {
  const Segment& segment = get_segment(entry);
  const RowId first_id = segment.get_id(entry.row);
  if (first_id.index > id.index || first_id.index / kEntryRowCount != id.index / kEntryRowCount ||
      first_id.stem != id.stem) {
    return std::nullopt;
  }
  uint32_t row = entry.row;
  for (uint32_t index = first_id.index; index < id.index; ++index) {
    ++row;
    if (row == segment.get_row_count() || segment.starts_run(row)) {
      return std::nullopt;
    }
  }
  return segment.is_live(row) ? std::optional(RowAddress{entry.slot, static_cast<uint16_t>(row)})
                              : std::nullopt;
}

bool IdTable::has_live_row(RowAddress entry) const {
  const Segment& segment = get_segment(entry);
  const uint32_t end_row = std::min(
      segment.get_row_count(), entry.row + kEntryRowCount - segment.get_id(entry.row).index % kEntryRowCount);
  for (uint32_t row = entry.row; row < end_row && (row == entry.row || !segment.starts_run(row)); ++row) {
    if (segment.is_live(row)) {
      return true;
    }
  }
  return false;
}

bool IdTable::has_related_entry(RowId id) const {
  const RelatedKey key(id);
  return partitions_[get_partition_index(key)].contains(key);
}

std::optional<RowAddress> IdTable::find_row(RowId id) const {
  const Key key(id);
  const Partition& partition = partitions_[get_partition_index(key)];
  const auto entry = partition.find(key);
  return entry == partition.end() ? std::nullopt : resolve_entry(*entry, id);
}

void IdTable::insert_row(RowAddress address, RowId id) {
  const Segment& segment = get_segment(address);
  for (uint32_t row = address.row, index = id.index; index % kEntryRowCount != 0 && !segment.starts_run(row);
       --index) {
    if (segment.is_live(--row)) {
      return;  // The entry of that row stands for this one too.
    }
  }
  partitions_[get_partition_index(Key(id))].insert(address);
  ++entry_count_;
}

bool IdTable::delete_row(RowId id) {
  const Key key(id);
  Partition& partition = partitions_[get_partition_index(key)];
  const auto entry = partition.find(key);
  const std::optional<RowAddress> address =
      entry == partition.end() ? std::nullopt : resolve_entry(*entry, id);
  if (!address) {
    return false;
  }
  get_segment(*address).delete_row(address->row);
  if (!has_live_row(*entry)) {
    partition.erase(entry);
    --entry_count_;
  }
  return true;
}

}  // namespace driftless
