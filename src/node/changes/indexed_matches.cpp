#include "node/changes/indexed_matches.h"

#include <algorithm>

#include "index/selection.h"
#include "index/store/segment.h"

namespace driftless {
namespace {

Result<std::vector<Version>> list_versions(const IndexSnapshot& index, const Filter& filter,
                                           TimePoint deadline) {
  const Result<SegmentRows> rows = select_rows(index, filter, deadline);
  DRIFTLESS_RETURN_IF_ERROR(rows);
  std::vector<Version> versions;
  for (size_t segment_index = 0; const SegmentView& view : index.get_segments()) {
    (*rows)[segment_index++].visit_rows([&](uint32_t row) {
      if (is_row_visible(view, row)) {
        std::ignore = view.segment->get_verified_id(row);  // Marks the segment if the row is damaged.
        versions.push_back(view.segment->get_version(row));
      }
      return true;
    });
  }
  DRIFTLESS_RETURN_IF_ERROR(verify_filtered_selection(index, filter));
  std::ranges::sort(versions);
  return versions;
}

}  // namespace

Result<IndexedMatches> list_indexed_matches(const ReplicaData& data, const Filter& filter,
                                            TimePoint deadline) {
  const proto::ShardState state = data.store->get_state();
  for (const proto::SpaceState& space : state.open_spaces()) {
    if (const auto snapshot = data.vectors->acquire_snapshot(SpaceId{space.space()})) {
      Result<std::vector<Version>> versions = list_versions(*snapshot->index, filter, deadline);
      DRIFTLESS_RETURN_IF_ERROR(versions);
      if (snapshot->is_still_verified() && !data.is_discarded) {
        return IndexedMatches{std::move(*versions), snapshot->complete_position};
      }
    }
  }
  return make_error(ErrorCode::kUnavailable, "the index of shard {} is not verified",
                    to_underlying(data.store->get_shard()));
}

Result<std::shared_ptr<const ShardView>> create_shard_view(const ReplicaData& data) {
  return data.access_store([](const ShardStore& store) -> Result<std::shared_ptr<const ShardView>> {
    return store.create_view();
  });
}

}  // namespace driftless
