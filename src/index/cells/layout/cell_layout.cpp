#include "index/cells/layout/cell_layout.h"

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
  const Partition& partition =
      partitions[std::ranges::upper_bound(first_tiles, slot / kTileRowCount) - first_tiles.begin() - 1];
  return {&partition, static_cast<Slot>(slot - partition.first_tile * kTileRowCount)};
}

std::optional<LayoutEntry> CellLayout::find_entry(const Segment& segment, uint32_t row) const {
  if (segment.get_position(row) < positions.begin || segment.get_position(row) >= positions.end) {
    return std::nullopt;
  }
  return LayoutEntry(
      std::ranges::lower_bound(segment_numbers, segment.get_number()) - segment_numbers.begin(), row);
}

bool CellLayout::holds_passage(LayoutEntry row, const CellPassage& passage,
                               VectorFingerprint fingerprint) const {
  const Location location = locate_row(row);
  const Partition& partition = *location.partition;
  const CellRange* range = partition.is_damaged ? nullptr : partition.find_range(location.slot);
  if (range == nullptr || range->cell != passage.cell) {
    return false;
  }
  // Three passes let the cache misses of all terms overlap.
  for (const TermKey key : passage.terms) {
    partition.postings.prefetch_entry(key);
  }
  std::vector<PostingList> lists(passage.terms.size());
  for (size_t index = 0; index < lists.size(); ++index) {
    lists[index] = partition.postings.find_list(passage.terms[index]);
    __builtin_prefetch(lists[index].bytes);
  }
  const uint32_t element = range->get_element(location.slot);
  const std::span<const LayoutEntry> rows = partition.get_rows(element);
  return partition.fingerprints[element] == fingerprint &&
         partition.get_coordinates(element) == passage.coordinates &&
         std::ranges::find(rows, row) != rows.end() &&
         std::ranges::all_of(lists, [&](PostingList list) { return list.contains(location.slot); });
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

void CellLayout::visit_damaged_rows(size_t check_number, absl::FunctionRef<void(LayoutEntry)> visit) const {
  partitions[check_number % partitions.size()].verify_checksum();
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
