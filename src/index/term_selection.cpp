#include "index/term_selection.h"

#include "index/cells/cell_column.h"
#include "index/cells/layout/cell_layout.h"

namespace driftless {
namespace {

// Returns the slots of an intact partition that satisfy all clauses.
std::vector<Slot> intersect_postings(const Partition& partition, const TermClauses& clauses) {
  SlotSet selection;
  selection.lanes.fill(~LaneMask{0});
  selection.tiles.fill(~uint64_t{0});
  const auto buffer = std::make_unique_for_overwrite<Slot[]>(partition.tile_count * kTileRowCount + 1);
  std::vector<Slot> slots;
  for (const std::vector<TermKey>& clause : clauses) {
    const SlotSet candidates = std::exchange(selection, {});
    slots.clear();
    for (const TermKey key : clause) {
      const PostingList list = partition.postings.find_list(key);
      const size_t count = list.bytes == nullptr ? 0 : list.select_slots(candidates, buffer.get());
      for (const Slot slot : std::span(buffer.get(), count)) {
        if (!selection.contains(slot)) {
          selection.insert(slots.emplace_back(slot));
        }
      }
    }
    if (slots.empty()) {
      break;
    }
  }
  return slots;
}

bool satisfies_clauses(const CellPassage& passage, const TermClauses& clauses) {
  return std::ranges::all_of(clauses, [&](const std::vector<TermKey>& clause) {
    return std::ranges::any_of(clause,
                               [&](TermKey key) { return std::ranges::binary_search(passage.terms, key); });
  });
}

}  // namespace

void retain_rows_with_terms(const IndexSnapshot& snapshot, const TermClauses& clauses,
                            std::span<RowBitmap> rows) {
  const CellAxes* axes = snapshot.get_scorer()->find_cell_axes();
  if (axes == nullptr || clauses.empty()) {
    return;
  }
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
      for (const Slot slot : intersect_postings(partition, clauses)) {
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
        if (satisfies_clauses(passage, clauses)) {
          matches[index].insert(row);
        }
      }
    }
    rows[index].intersect(matches[index], /*is_negated=*/false);
  }
}

}  // namespace driftless
