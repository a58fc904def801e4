#include "index/snapshot.h"

#include "index/layout/layout.h"

namespace driftless {

IndexSnapshot::IndexSnapshot(SpaceId space, SpaceScorerPointer scorer, std::vector<SegmentView> segments,
                             const std::vector<LayoutPointer>& layouts)
    : space_(space), scorer_(std::move(scorer)), segments_(std::move(segments)) {
  auto view = segments_.begin();
  for (const LayoutPointer& layout : layouts) {
    std::vector<uint32_t> indexes;
    indexes.reserve(layout->segment_numbers.size());
    for (const uint64_t number : layout->segment_numbers) {
      while (view != segments_.end() && view->segment->get_number() < number) {
        ++view;
      }
      const bool exists = view != segments_.end() && view->segment->get_number() == number;
      indexes.push_back(exists ? view - segments_.begin() : LayoutView::kDroppedSegment);
    }
    layouts_.push_back({layout, std::move(indexes)});
  }
}

bool is_row_hidden(const SegmentView& view, uint32_t row) {
  return (*view.is_hidden)(view.segment->get_id(row).format(), view.segment->get_version(row));
}

IndexSnapshotPointer IndexSnapshot::hide_rows(RowPredicate is_hidden) const {
  const auto predicate = std::make_shared<const RowPredicate>(std::move(is_hidden));
  const std::shared_ptr<IndexSnapshot> copy(new IndexSnapshot(*this));
  for (SegmentView& view : copy->segments_) {
    view.is_hidden = predicate;
  }
  return copy;
}

size_t IndexSnapshot::count_rows_without_layout() const {
  const RowPosition begin = layouts_.empty() ? 0 : layouts_.back().layout->positions.end;
  return static_cast<size_t>(estimate_live_rows(segments_, {begin, UINT64_MAX}));
}

size_t IndexSnapshot::get_row_count() const {
  size_t row_count = 0;
  for (const SegmentView& view : segments_) {
    row_count += view.row_count - view.deletion_count;
  }
  return row_count;
}

void IndexSnapshot::visit_rows(
    absl::FunctionRef<void(std::string_view id, const RowValues& values)> visitor) const {
  for (const SegmentView& view : segments_) {
    for (uint32_t row = 0; row < view.row_count; ++row) {
      if (is_row_visible(view, row)) {
        visitor(view.segment->get_id(row).format(), view.segment->get_values(row));
      }
    }
  }
}

std::vector<std::pair<std::string, Version>> IndexSnapshot::find_damaged_rows(size_t check_number) const {
  std::vector<std::pair<std::string, Version>> rows;
  const auto add_row = [&](const SegmentView& view, uint32_t row) {
    if (is_row_visible(view, row)) {
      rows.emplace_back(view.segment->get_id(row).format(), view.segment->get_version(row));
    }
  };
  for (const SegmentView& view : segments_) {
    const bool is_due = &view == &segments_[check_number % segments_.size()];
    for (const AttributeIndex::Part& part : view.attributes->get_parts()) {
      if (is_due ? part.table->verify_checksum() : !part.table->is_damaged()) {
        continue;
      }
      for (uint32_t row = part.first_row; row < part.first_row + part.table->get_row_count(); ++row) {
        add_row(view, row);
      }
    }
  }
  for (const LayoutView& view : layouts_) {
    const bool is_due = &view == &layouts_[check_number % layouts_.size()];
    view.layout->visit_damaged_rows(
        is_due ? std::optional(check_number / layouts_.size()) : std::nullopt, [&](LayoutEntry entry) {
          if (const uint32_t index = view.segment_indexes[entry.get_segment_index()];
              index != LayoutView::kDroppedSegment) {
            add_row(segments_[index], entry.get_row());
          }
        });
  }
  return rows;
}

}  // namespace driftless
