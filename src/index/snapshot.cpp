#include "index/snapshot.h"

#include "index/layout/shared_layouts.h"

namespace driftless {

IndexSnapshot::IndexSnapshot(SpaceId space, SpaceScorerPointer scorer, std::vector<SegmentView> segments,
                             uint64_t end_position, std::shared_ptr<const SharedLayouts> layouts,
                             uint64_t member_id)
    : space_(space),
      scorer_(std::move(scorer)),
      segments_(std::move(segments)),
      end_position_(end_position),
      layouts_(std::move(layouts)),
      member_id_(member_id) {}

std::vector<LayoutView> IndexSnapshot::get_layouts() const {
  return layouts_->get_layout_set()->layouts;
}

const IndexSnapshot::AttributeTypes& IndexSnapshot::get_attribute_types() const {
  std::call_once(attribute_types_flag_, [this] {
    for (uint32_t index = 0; index < segments_.size(); ++index) {
      const AttributeIndex& attributes = *segments_[index].attributes;
      attribute_types_.table_types.add_summary(attributes.get_type_summary());
      if (attributes.get_first_buffered_row() < segments_[index].row_count) {
        attribute_types_.buffered_segments.push_back(index);
      }
    }
  });
  return attribute_types_;
}

bool is_row_hidden(const SegmentView& view, uint32_t row) {
  return (*view.is_hidden)(view.segment->get_id(row).format(), view.segment->get_version(row));
}

IndexSnapshotPointer IndexSnapshot::hide_rows(RowPredicate is_hidden) const {
  const auto predicate = std::make_shared<const RowPredicate>(std::move(is_hidden));
  const auto copy =
      std::make_shared<IndexSnapshot>(space_, scorer_, segments_, end_position_, layouts_, member_id_);
  copy->original_ = shared_from_this();
  for (SegmentView& view : copy->segments_) {
    view.is_hidden = predicate;
  }
  return copy;
}

size_t IndexSnapshot::count_rows_without_layout() const {
  return static_cast<size_t>(
      estimate_live_rows(segments_, layouts_->get_layout_set()->get_flushed_end(member_id_)));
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
  for (const LayoutSetPointer layout_set = layouts_->get_layout_set();
       const LayoutView& view : layout_set->layouts) {
    const std::vector<const SegmentView*> views = view.layout->match_segments(segments_);
    view.layout->visit_damaged_rows(views, [&](LayoutEntry entry) {
      add_row(*views[entry.get_segment_index()], entry.get_row());
      return true;
    });
  }
  return rows;
}

}  // namespace driftless
