#include "index/scan/search_scope.h"

#include "index/layout/shared_layouts.h"
#include "index/prefetch.h"

namespace driftless {

SearchScope::SearchScope(std::vector<IndexSnapshotPointer> searched_snapshots)
    : snapshots(std::move(searched_snapshots)) {
  size_t segment_count = 0;
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    segment_count += snapshot->get_segments().size();
    prefetch_address(snapshot->get_segments().data());
  }
  segments.reserve(segment_count);
  for (const IndexSnapshotPointer& snapshot : snapshots) {
    add_snapshot(*snapshot);
  }
  std::ranges::for_each(layout_sets_, std::bind_front(&SearchScope::add_layouts, this));
}

SearchScope::MappedLayoutSet& SearchScope::map_layout_set(const SharedLayouts& owner) {
  if (const auto mapped = std::ranges::find(layout_sets_, &owner, &MappedLayoutSet::owner);
      mapped != layout_sets_.end()) {
    return *mapped;
  }
  MappedLayoutSet& mapped = layout_sets_.emplace_back(MappedLayoutSet{&owner, owner.get_layout_set()});
  mapped.segments.resize(mapped.layout_set->segment_indexes.size());
  return mapped;
}

void SearchScope::add_snapshot(const IndexSnapshot& snapshot) {
  MappedLayoutSet& mapped = map_layout_set(snapshot.get_shared_layouts());
  const LayoutSet& layout_set = *mapped.layout_set;
  const RowPosition flushed_end = layout_set.get_flushed_end(snapshot.get_member_id());
  for (const SegmentView& view : snapshot.get_segments()) {
    const auto index = static_cast<uint32_t>(segments.size());
    segments.push_back(&view);
    row_count += view.row_count;
    if (const auto entry = layout_set.segment_indexes.find(view.segment_number);
        entry != layout_set.segment_indexes.end()) {
      mapped.segments[entry->second] = {index, view.row_count};
      ++mapped.matched_count;
    }
    if (const uint32_t first_row = find_row(view, flushed_end); first_row < view.row_count) {
      first_uncovered_rows.push_back({index, first_row});
    }
  }
}

void SearchScope::add_layouts(const MappedLayoutSet& mapped) {
  for (const LayoutView& view : mapped.layout_set->layouts) {
    size_t foreign_count = 0;
    bool is_searched = mapped.matched_count == mapped.segments.size();
    if (!is_searched) {
      for (size_t index = 0; const SegmentRange& range : view.layout->ranges) {
        const bool has_range = range.first_row < mapped.segments[view.segment_indexes[index++]].row_count;
        is_searched |= has_range;
        foreign_count += has_range ? 0 : range.get_row_count();
      }
    }
    if (is_searched) {
      layouts.push_back({&view, mapped.segments.data()});
      foreign_row_count += foreign_count;
    }
  }
}

}  // namespace driftless
