#include "index/cells/layout/cell_layout.h"

#include "common/hash.h"

namespace driftless {

std::span<std::byte> PartitionStorage::allocate(size_t size_bytes, PageSize page_size) {
  constexpr size_t kHugeMappingBytes = size_t{128} << 20;
  const size_t padded_bytes = (size_bytes / sizeof(CacheLine) + 1) * sizeof(CacheLine);
  const MutexLock lock(mutex_);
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

std::optional<LayoutEntry> CellLayout::find_entry(const Segment& segment, uint32_t row) const {
  if (segment.get_position(row) < positions.begin || segment.get_position(row) >= positions.end) {
    return std::nullopt;
  }
  return LayoutEntry(
      std::ranges::lower_bound(segment_numbers, segment.get_number()) - segment_numbers.begin(), row);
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
    partition.is_damaged = true;
  }
  return has_postings;
}

void CellLayout::visit_rows(const Partition& partition, absl::FunctionRef<bool(LayoutEntry)> visit) const {
  for (size_t index = 0; index < segment_slots.size(); ++index) {
    for (uint32_t row = segment_slots[index].first_row; const uint32_t slot : get_slots(index)) {
      if (slot / kTileRowCount - partition.first_tile < partition.tile_count && !visit({index, row})) {
        return;
      }
      ++row;
    }
  }
}

void CellLayout::visit_damaged_rows(std::optional<size_t> check_number,
                                    absl::FunctionRef<void(LayoutEntry)> visit) const {
  if (check_number) {
    partitions[*check_number % partitions.size()].verify_checksum();
    filter_index.verify_part(*check_number);
    if (*check_number % partitions.size() == 0) {
      term_directory.verify_checksum();
    }
  }
  for (const Partition& partition : partitions) {
    if (partition.is_damaged) {
      visit_rows(partition, [&](LayoutEntry row) {
        visit(row);
        return true;
      });
    }
  }
}

size_t CellLayout::get_size_bytes() const {
  size_t size_bytes =
      term_directory.get_size_bytes() + filter_index.get_size_bytes() +
      sizeof(uint32_t) * (segment_slots.back().first_index + get_slots(segment_slots.size() - 1).size());
  for (const Partition& partition : partitions) {
    size_bytes += partition.bytes.size();
  }
  return size_bytes;
}

std::vector<const SegmentView*> match_segments(const Layout& layout, std::span<const SegmentView> segments) {
  const auto get_number = [](const SegmentView& view) { return view.segment->get_number(); };
  std::vector<const SegmentView*> matches(layout.segment_numbers.size());
  std::ranges::transform(layout.segment_numbers, matches.begin(), [&](uint64_t number) {
    const auto view = std::ranges::lower_bound(segments, number, {}, get_number);
    return view != segments.end() && get_number(*view) == number ? &*view : nullptr;
  });
  return matches;
}

bool has_visible_rows(const CellLayout& layout, const Partition& partition,
                      std::span<const SegmentView* const> segments) {
  bool is_found = false;
  layout.visit_rows(partition,
                    [&](LayoutEntry row) { return !(is_found = is_entry_visible(segments, row)); });
  return is_found;
}

}  // namespace driftless
