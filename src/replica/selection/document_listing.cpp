#include "replica/selection/document_listing.h"

#include <set>

#include "common/passages/document_id.h"
#include "index/store/segment.h"

namespace driftless {

void list_documents(const IndexSnapshot& snapshot, const SegmentRows& rows,
                    const proto::SelectRequest& request, proto::SelectResponse& response) {
  std::set<std::string_view> ids;
  std::string_view previous_id;  // The passages of a document are mostly neighbors.
  for (size_t index = 0; index < rows.size(); ++index) {
    const SegmentView& view = snapshot.get_segments()[index];
    rows[index].visit_rows([&](uint32_t row) {
      const auto location =
          is_row_visible(view, row) ? view.segment->get_verified_id(row).find_location() : std::nullopt;
      if (location && std::exchange(previous_id, location->document_id) != location->document_id &&
          location->document_id > request.after_id() && ids.insert(location->document_id).second &&
          ids.size() > request.limit()) {
        ids.erase(std::prev(ids.end()));
      }
    });
  }
  for (const std::string_view id : ids) {
    response.add_document_ids(id.data(), id.size());
  }
}

}  // namespace driftless
