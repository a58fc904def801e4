#include "index/term_selection.h"

#include <ranges>

#include "index/cells/cell_column.h"
#include "index/cells/layout/cell_layout.h"

namespace driftless {
namespace {

// Returns the slots of an intact partition that have all the keys.
std::vector<Slot> intersect_postings(const Partition& partition, std::span<const TermKey> keys) {
  std::vector<PostingList> lists;
  for (const TermKey key : keys) {
    if (lists.emplace_back(partition.postings.find_list(key)).bytes == nullptr) {
      return {};
    }
  }
  SlotSet selection;
  selection.lanes.fill(~LaneMask{0});
  selection.tiles.fill(~uint64_t{0});
  const auto buffer = std::make_unique_for_overwrite<Slot[]>(partition.tile_count * kTileRowCount + 1);
  size_t count = 0;
  // Rarer terms have greater keys.
  for (const PostingList list : lists | std::views::reverse) {
    count = list.select_slots(selection, buffer.get());
    selection = {};
    std::for_each_n(buffer.get(), count, [&](Slot slot) { selection.insert(slot); });
  }
  return {buffer.get(), buffer.get() + count};
}

}  // namespace

void retain_rows_with_terms(const IndexSnapshot& snapshot, std::span<const TermKey> keys,
                            std::span<RowBitmap> rows) {
  const CellAxes* axes = snapshot.get_scorer()->find_cell_axes();
  if (axes == nullptr || keys.empty()) {
    return;
  }
  std::vector<TermKey> sorted_keys(keys.begin(), keys.end());
  std::ranges::sort(sorted_keys);
  sorted_keys.erase(std::unique(sorted_keys.begin(), sorted_keys.end()), sorted_keys.end());
  const std::vector<SegmentView>& segments = snapshot.get_segments();
  std::vector<RowBitmap> matches;
  matches.reserve(segments.size());
  for (const SegmentView& view : segments) {
    matches.emplace_back(view.row_count);
  }
  RowPosition covered_end = 0;
  for (const LayoutView& view : snapshot.get_layouts()) {
    const CellLayout& layout = get_cell_layout(view.layout);
    covered_end = layout.positions.end;
    const auto insert_row = [&](LayoutEntry row) {
      if (const uint32_t index = view.segment_indexes[row.get_segment_index()];
          index != LayoutView::kDroppedSegment) {
        matches[index].insert(row.get_row());
      }
      return true;
    };
    for (const Partition& partition : layout.partitions) {
      if (partition.is_damaged) {
        layout.visit_rows(partition, insert_row);
        continue;
      }
      for (const Slot slot : intersect_postings(partition, sorted_keys)) {
        std::ranges::for_each(partition.get_rows(partition.find_range(slot)->get_element(slot)), insert_row);
      }
    }
  }
  CellPassage passage;
  for (size_t index = 0; index < segments.size(); ++index) {
    const SegmentView& view = segments[index];
    for (uint32_t row = find_row(view, covered_end); row < view.row_count; ++row) {
      if (rows[index].contains(row) && is_row_visible(view, row)) {
        DRIFTLESS_CHECK(decode_cell_passage(get_encoded_vector(view, row), *axes, passage));
        if (std::ranges::includes(passage.terms, sorted_keys)) {
          matches[index].insert(row);
        }
      }
    }
    rows[index].intersect(matches[index], /*is_negated=*/false);
  }
}

}  // namespace driftless
