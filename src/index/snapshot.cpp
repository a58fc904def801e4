#include "index/snapshot.h"

#include "index/layout/layout.h"

namespace driftless {

IndexSnapshot::IndexSnapshot(SpaceId space, std::vector<SegmentView> segments,
                             const std::vector<LayoutPointer>& layouts)
    : space_(space), segments_(std::move(segments)) {
  auto view = segments_.begin();
  for (const LayoutPointer& layout : layouts) {
    std::vector<const SegmentView*> views;
    views.reserve(layout->segment_numbers.size());
    for (const uint64_t number : layout->segment_numbers) {
      while (view != segments_.end() && view->segment->get_number() < number) {
        ++view;
      }
      views.push_back(view != segments_.end() && view->segment->get_number() == number ? &*view : nullptr);
    }
    layouts_.push_back({layout, std::move(views)});
  }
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
        visitor(view.segment->get_id(row), view.segment->get_values(row));
      }
    }
  }
}

}  // namespace driftless
