#include "replica/selection/stored_passages.h"

namespace driftless {

Status visit_stored_passages(const ShardStore& store, std::span<const Version> versions,
                             absl::FunctionRef<void(size_t, const proto::StoredPassage&)> visitor) {
  proto::StoredPassage passage;
  std::vector<bool> is_visited(versions.size());
  const auto visit_row = [&](size_t index, std::string_view row) {
    if (!is_visited[index] && !row.empty() &&
        passage.ParseFromArray(row.data(), static_cast<int>(row.size()))) {
      is_visited[index] = true;
      visitor(index, passage);
    }
  };
  store.visit_cached_passages(versions, visit_row);
  std::vector<size_t> uncached_indexes;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (!is_visited[index]) {
      uncached_indexes.push_back(index);
      store.prefetch_passage(versions[index]);
    }
  }
  std::string row;
  for (const size_t index : uncached_indexes) {
    DRIFTLESS_RETURN_IF_ERROR(store.fetch_serialized_passage(versions[index], row));
    visit_row(index, row);
    if (!is_visited[index]) {
      return make_error(ErrorCode::kUnavailable, "shard {} no longer has the text of a selected passage",
                        to_underlying(store.get_shard()));
    }
  }
  return {};
}

}  // namespace driftless
