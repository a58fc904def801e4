#include "index/cells/layout/cell_layout.h"

#include "common/hash.h"

namespace driftless {

std::span<std::byte> PartitionStorage::allocate(size_t size_bytes, PageSize page_size) {
  const MutexLock lock(mutex_);
  return take_bytes(size_bytes, page_size);
}

std::span<std::byte> PartitionStorage::allocate_hot_lines(size_t size_bytes, PageSize page_size) {
  constexpr size_t kHotChunkBytes = size_t{64} << 10;
  const MutexLock lock(mutex_);
  if (size_bytes > free_hot_bytes_.size()) {
    free_hot_bytes_ =
        take_bytes(std::max(size_bytes, page_size == PageSize::kHuge ? kHotChunkBytes : 0), page_size);
  }
  return std::exchange(free_hot_bytes_, free_hot_bytes_.subspan(size_bytes)).first(size_bytes);
}

std::span<std::byte> PartitionStorage::take_bytes(size_t size_bytes, PageSize page_size) {
  constexpr size_t kHugeMappingBytes = size_t{128} << 20;
  const size_t padded_bytes = (size_bytes / sizeof(CacheLine) + 1) * sizeof(CacheLine);
  if (padded_bytes > free_bytes_.size()) {
    const size_t mapping_bytes = std::max(padded_bytes, page_size == PageSize::kHuge ? kHugeMappingBytes : 0);
    free_bytes_ = mappings_.emplace_back(mapping_bytes, page_size).view_bytes();
  }
  return std::exchange(free_bytes_, free_bytes_.subspan(padded_bytes)).first(size_bytes);
}

CellLayout::Location CellLayout::locate_row(LayoutEntry row) const {
  const uint32_t slot = get_slot(row);
  const Partition& partition = partitions[word_partitions[std::min(slot / kTileRowCount / kWordTileCount,
                                                                   word_partitions.size() - 1)]];
  return {&partition, static_cast<Slot>(slot - partition.first_tile * kTileRowCount)};
}

void CellLayout::summarize_partitions() {
  first_summaries = {0};
  for (size_t index = 0; const Partition& partition : partitions) {
    std::ranges::copy(summarize_ranges(partition, index++), std::back_inserter(range_summaries));
    first_summaries.push_back(range_summaries.size());
    max_norm = std::max(max_norm, partition.max_norm);
  }
}

bool CellLayout::holds_passage(LayoutEntry row, const CellPassage& passage, VectorFingerprint fingerprint,
                               size_t check_number) const {
  // Checksums cover all postings against damage. This sample also covers their construction, at 0.3 us a
  // term.
  constexpr size_t kCheckedTermCount = 4;
  const Location location = locate_row(row);
  const Partition& partition = *location.partition;
  const CellRange* range = partition.is_damaged ? nullptr : partition.find_range(location.slot);
  if (range == nullptr || range->cell != passage.cell) {
    return false;
  }
  const uint32_t element = range->get_element(location.slot);
  const std::span<const LayoutEntry> rows = partition.get_rows(element);
  if (partition.fingerprints[element] != fingerprint ||
      partition.get_coordinates(*range, location.slot) != passage.coordinates ||
      std::ranges::find(rows, row) == rows.end()) {
    return false;
  }
  bool has_postings = true;
  for (size_t index = 0; index < std::min(kCheckedTermCount, passage.terms.size()); ++index) {
    const TermKey key = passage.terms[(hash_bytes("", check_number) + index) % passage.terms.size()];
    has_postings &= partition.postings.find_list(key).contains(location.slot);
  }
  if (!has_postings) {
    partition.mark_damaged();
  }
  return has_postings;
}

bool CellLayout::visit_rows(const Partition& partition, RangeViews views,
                            absl::FunctionRef<bool(LayoutEntry)> visit) const {
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (views[index] == nullptr) {
      continue;
    }
    for (uint32_t row = ranges[index].first_row; const uint32_t slot : get_slots(index)) {
      if (slot / kTileRowCount - partition.first_tile < partition.tile_count &&
          is_row_visible(*views[index], row) && !visit({index, row})) {
        return false;
      }
      ++row;
    }
  }
  return true;
}

void CellLayout::verify_part(size_t check_number) const {
  const size_t index = check_number % partitions.size();
  if (const Partition& partition = partitions[index];
      partition.verify_checksum() &&
      !(partition.max_norm <= max_norm &&
        std::ranges::equal(get_range_summaries(index), summarize_ranges(partition, index)))) {
    partition.mark_damaged();
  }
  filter_index.verify_part(check_number);
  if (index == 0) {
    term_directory.verify_checksum();
  }
}

void CellLayout::visit_damaged_rows(RangeViews views, absl::FunctionRef<bool(LayoutEntry)> visit) const {
  for (const Partition& partition : partitions) {
    if (partition.is_damaged && !partition.is_vacated && !visit_rows(partition, views, visit)) {
      return;
    }
  }
}

bool CellLayout::is_damaged() const {
  return filter_index.is_damaged() || term_directory.is_damaged() || has_damaged_partition;
}

size_t CellLayout::get_size_bytes() const {
  size_t size_bytes =
      term_directory.get_size_bytes() + filter_index.get_size_bytes() +
      sizeof(uint32_t) * (segment_slots.back().first_index + get_slots(segment_slots.size() - 1).size());
  for (const Partition& partition : partitions) {
    size_bytes += partition.bytes.size() + partition.list_word_cones().size_bytes();
  }
  return size_bytes;
}

}  // namespace driftless
