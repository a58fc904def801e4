#include "index/snapshot.h"

#include "index/store/segment.h"

namespace driftless {

IndexSnapshot::IndexSnapshot(SpaceId space, std::vector<SegmentView> segments)
    : space_(space), segments_(std::move(segments)) {}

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
