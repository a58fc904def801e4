#include "index/cells/layout/source_rows.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "index/cells/cell_column.h"
#include "index/cells/postings/posting_merger.h"

namespace driftless {

SourceRows::SourceRows(const Layout& layout, std::vector<SegmentView> segments,
                       std::vector<LayoutPointer> old_layouts, const CellAxes& axes)
    : layout_(layout), segments_(std::move(segments)), old_layouts_(std::move(old_layouts)), axes_(axes) {
  for (const LayoutPointer& old_layout : old_layouts_) {
    for (const Partition& partition : get_cell_layout(old_layout).partitions) {
      partitions_.push_back({&partition, old_segments_.size()});
    }
    std::vector<const SegmentView*>& views = old_segments_.emplace_back();
    for (const SegmentRange& range : old_layout->ranges) {
      const std::optional<LayoutEntry> entry = layout.find_entry(range.segment_number, range.first_row);
      views.push_back(entry ? &segments_[entry->get_segment_index()] : nullptr);
    }
  }
  DRIFTLESS_CHECK(partitions_.size() < SourceRow::kNoPartition);
}

bool SourceRows::collect_rows(size_t source, std::span<std::vector<SourceRow>> cell_rows) const {
  if (old_layouts_.empty()) {
    const SegmentView& view = segments_[source];
    for (uint32_t row = layout_.ranges[source].first_row; row < layout_.ranges[source].end_row; ++row) {
      if (is_row_visible(view, row)) {
        const auto cell = static_cast<uint8_t>(get_encoded_vector(view, row).front());
        DRIFTLESS_CHECK(cell < cell_rows.size());
        cell_rows[cell].push_back({{source, row}});
      }
    }
    return true;
  }
  const auto [partition, layout_index] = partitions_[source];
  const std::vector<const SegmentView*>& segments = old_segments_[layout_index];
  if (!partition->verify_checksum()) {
    return !get_cell_layout(old_layouts_[layout_index]).has_visible_rows(*partition, segments);
  }
  for (const CellRange& range : partition->ranges) {
    for (uint32_t slot = range.get_first_slot(); slot < range.get_first_slot() + range.slot_count; ++slot) {
      for (const LayoutEntry row : partition->get_rows(range.get_element(slot))) {
        if (is_entry_visible(segments, row)) {
          const size_t segment_index = segments[row.get_segment_index()] - segments_.data();
          cell_rows[range.cell].push_back(
              {{segment_index, row.get_row()}, static_cast<uint16_t>(source), static_cast<Slot>(slot)});
        }
      }
    }
  }
  return true;
}

const std::string_view& SourceRows::get_vector(SourceRow row) const {
  return get_encoded_vector(segments_[row.entry.get_segment_index()], row.entry.get_row());
}

// GCC deletes the calls of a function that only prefetches.
template <typename GetRow>
[[gnu::always_inline]] inline void SourceRows::prefetch_vectors(size_t index, size_t count,
                                                                const GetRow& get_row) const {
  constexpr size_t kPrefetchDistance = 16;
  if (old_layouts_.empty() && index + 2 * kPrefetchDistance < count) {
    __builtin_prefetch(&get_vector(get_row(index + 2 * kPrefetchDistance)));
    const std::string_view vector = get_vector(get_row(index + kPrefetchDistance));
    prefetch_bytes(vector.data(), vector.size());
  }
}

std::pair<CellCoordinates, VectorFingerprint> SourceRows::read_summary(SourceRow row) const {
  if (old_layouts_.empty()) {
    const std::string_view vector = get_vector(row);
    return {get_cell_coordinates(vector, axes_), layout_.row_count < kMinShortFingerprintRowCount
                                                     ? VectorFingerprint::compute(vector)
                                                     : VectorFingerprint::compute_short(vector)};
  }
  const Partition& partition = *partitions_[row.partition].partition;
  const CellRange& range = *partition.find_range(row.slot);
  return {partition.get_coordinates(range, row.slot),
          partition.fingerprints[range.get_element(row.slot)].value};
}

SourceCell SourceRows::arrange_cell(std::span<const SourceRow> rows) const {
  SourceCell cell;
  std::vector<SourceSlot> slots;
  std::vector<CellCoordinates> coordinates;
  slots.reserve(rows.size());
  coordinates.reserve(rows.size());
  absl::flat_hash_map<uint64_t, uint32_t> slot_indexes(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    prefetch_vectors(index, rows.size(), [&](size_t later_index) { return rows[later_index]; });
    const auto [row_coordinates, fingerprint] = read_summary(rows[index]);
    const auto has_same_vector = [&](uint32_t slot_index) {
      return old_layouts_.empty()
                 ? get_vector(slots[slot_index].row) == get_vector(rows[index])
                 : coordinates[slot_index] == row_coordinates && slots[slot_index].fingerprint == fingerprint;
    };
    // Vectors whose fingerprints collide take the following keys.
    uint64_t key = fingerprint.bits;
    uint32_t slot_index = 0;
    do {
      slot_index = old_layouts_.empty() || fingerprint.is_complete()
                       ? slot_indexes.try_emplace(key++, slots.size()).first->second
                       : slots.size();
    } while (slot_index < slots.size() && !has_same_vector(slot_index));
    if (slot_index == slots.size()) {
      slots.push_back({.row = rows[index], .fingerprint = fingerprint});
      coordinates.push_back(row_coordinates);
      continue;
    }
    SourceSlot& slot = slots[slot_index];
    if (slot.duplicate_list == UINT32_MAX) {
      slot.duplicate_list = cell.duplicate_lists.size();
      cell.duplicate_lists.push_back({slot.row.entry});
      if (!slot.fingerprint.is_complete()) {
        slot.fingerprint = VectorFingerprint::compute(get_vector(slot.row));
      }
    }
    cell.duplicate_lists[slot.duplicate_list].push_back(rows[index].entry);
  }
  for (std::vector<LayoutEntry>& list : cell.duplicate_lists) {
    std::vector<std::pair<RowId, LayoutEntry>> ids;
    ids.reserve(list.size());
    for (const LayoutEntry row : list) {
      ids.emplace_back(segments_[row.get_segment_index()].segment->get_id(row.get_row()), row);
    }
    std::ranges::sort(ids, {}, [](const auto& id) { return id.first; });
    std::ranges::copy(std::views::values(ids), list.begin());
  }
  TileArrangement arrangement = arrange_tiles(coordinates);
  cell.tile_bounds = std::move(arrangement.bounds);
  cell.slots.resize(slots.size());
  std::ranges::transform(arrangement.order, cell.slots.begin(), [&](uint32_t index) { return slots[index]; });
  return cell;
}

std::vector<CellCoordinates> SourceRows::read_vectors(std::span<const SlotAssignment> rows,
                                                      PostingWorkspace& workspace) const {
  std::vector<CellCoordinates> coordinates(rows.size());
  if (old_layouts_.empty()) {
    workspace.inverter.reserve_rows(rows.size());
    std::array<std::string_view, kTileRowCount> tile_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      prefetch_vectors(index, rows.size(), [&](size_t later_index) { return rows[later_index].row; });
      const std::string_view vector = get_vector(rows[index].row);
      coordinates[index] = get_cell_coordinates(vector, axes_);
      const size_t lane = rows[index].slot % kTileRowCount;
      tile_rows[lane] = vector.substr(1 + axes_.axis_count);
      if (index + 1 == rows.size() || rows[index + 1].slot % kTileRowCount == 0) {
        workspace.inverter.add_tile(std::span(tile_rows).first(lane + 1));
      }
    }
    workspace.inverter.write_lists(workspace.writer);
    return coordinates;
  }
  std::vector<MergeSource> sources;
  absl::flat_hash_map<uint16_t, size_t> source_indexes;  // By partition.
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto [row, slot] = rows[index];
    coordinates[index] = read_summary(row).first;
    const auto [entry, is_new] = source_indexes.try_emplace(row.partition, sources.size());
    if (is_new) {
      sources.emplace_back(partitions_[row.partition].partition->postings);
    }
    sources[entry->second].map_slot(row.slot, slot);
  }
  merge_postings(sources, workspace.writer);
  return coordinates;
}

}  // namespace driftless
