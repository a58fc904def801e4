#include "index/cells/scan/slot_filter.h"

#include "index/multiversioned.h"

namespace driftless {
namespace {

// Some of the 64 rows from one on.
struct SlotRun {
  const uint32_t* slots;
  uint64_t rows;
};

// slots are those of the rows from first_row on.
void append_runs(const RowBitmap& rows, size_t first_row, std::span<const uint32_t> slots,
                 std::vector<SlotRun>& runs) {
  const size_t end_row = first_row + slots.size();
  const std::span<const uint64_t> words = rows.get_words();
  // Whether a word is empty is unpredictable, so a first pass without branches finds the others.
  std::array<uint16_t, Segment::kMaxCapacity / 64 + 1> word_indexes;
  size_t word_count = 0;
  for (size_t word = first_row / 64; word * 64 < end_row; ++word) {
    word_indexes[word_count] = word;
    word_count += words[word] != 0 ? 1 : 0;
  }
  for (const size_t word : std::span(word_indexes).first(word_count)) {
    const size_t row = std::max(first_row, word * 64);
    const uint64_t bits =
        (words[word] & ~uint64_t{0} >> (64 - std::min<size_t>(64, end_row - word * 64))) >> row % 64;
    if (bits != 0) {
      runs.push_back({&slots[row - first_row], bits});
    }
  }
}

[[DRIFTLESS_MULTIVERSIONED]] void insert_slots(std::span<const SlotRun> runs, std::span<LaneMask> lanes,
                                               std::span<uint64_t> tiles) {
  constexpr size_t kPrefetchDistance = 32;
  for (size_t index = 0; index < runs.size(); ++index) {
    const SlotRun upcoming = runs[std::min(index + kPrefetchDistance, runs.size() - 1)];
    const size_t first = std::countr_zero(upcoming.rows);
    const size_t last = std::bit_width(upcoming.rows) - 1;
    for (const size_t row : {first, (2 * first + last) / 3, (first + 2 * last) / 3, last}) {
      __builtin_prefetch(upcoming.slots + row);
    }
    visit_bits(runs[index].rows, [=, slots = runs[index].slots](size_t row) {
      // A damaged slot number must not write out of bounds.
      const size_t tile = std::min<size_t>(slots[row] / kTileRowCount, lanes.size() - 1);
      lanes[tile] |= LaneMask{1} << slots[row] % kTileRowCount;
      tiles[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
    });
  }
}

}  // namespace

SlotFilter::SlotFilter(const RowFilter& filter, const SearchLayout& search_layout) {
  const CellLayout& layout = get_cell_layout(search_layout.view->layout);
  lanes_.resize(layout.tile_count);
  tiles_.resize(layout.tile_count / kWordTileCount);
  std::vector<SlotRun> runs;
  for (size_t index = 0; index < layout.segment_slots.size(); ++index) {
    if (const std::optional<SearchRow> row = search_layout.find_row({index, 0});
        row && filter.get_bitmap(row->segment)) {
      append_runs(*filter.get_bitmap(row->segment), layout.segment_slots[index].first_row,
                  layout.get_slots(index), runs);
    }
  }
  insert_slots(runs, lanes_, tiles_);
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
