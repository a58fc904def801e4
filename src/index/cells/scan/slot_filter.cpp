#include "index/cells/scan/slot_filter.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

// A damaged slot number must not write out of bounds.
[[DRIFTLESS_MULTIVERSIONED]] void insert_slots(const RowBitmap& rows, uint32_t first_row,
                                               std::span<const uint32_t> slots, std::span<LaneMask> lanes,
                                               std::span<uint64_t> tiles) {
  rows.visit_rows([=](uint32_t row) {
    if (row - first_row < slots.size()) {
      const uint32_t slot = slots[row - first_row];
      const size_t tile = std::min<size_t>(slot / kTileRowCount, lanes.size() - 1);
      lanes[tile] |= LaneMask{1} << slot % kTileRowCount;
      tiles[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
    }
  });
}

}  // namespace

SlotFilter::SlotFilter(const RowFilter& filter, const SearchLayout& search_layout) {
  const CellLayout& layout = get_cell_layout(search_layout.view->layout);
  lanes_.resize(layout.tile_count);
  tiles_.resize(layout.tile_count / kWordTileCount);
  for (size_t index = 0; index < layout.segment_slots.size(); ++index) {
    if (const std::optional<SearchRow> row = search_layout.find_row({index, 0});
        row && filter.get_bitmap(row->segment)) {
      insert_slots(*filter.get_bitmap(row->segment), layout.segment_slots[index].first_row,
                   layout.get_slots(index), lanes_, tiles_);
    }
  }
}

bool SlotFilter::restrict_scan(PartitionScan& scan) const {
  const Partition& partition = *scan.partition;
  scan.accepted_lanes = &lanes_[partition.first_tile];
  scan.accepted_tiles = &tiles_[partition.first_tile / kWordTileCount];
  return std::ranges::any_of(
      std::span(scan.accepted_tiles, (partition.tile_count + kWordTileCount - 1) / kWordTileCount),
      [](uint64_t tiles) { return tiles != 0; });
}

}  // namespace driftless
