#include "replica/passage_reader.h"

#include <algorithm>

namespace driftless {

bool PassageReader::visit_cached_passages(PassageRowVisitor visitor) {
  std::ranges::sort(passages_);
  constexpr size_t kVisited = SIZE_MAX;
  std::vector<Version> versions;
  for (std::span<Passage> rest = passages_; !rest.empty(); rest = rest.subspan(versions.size())) {
    versions.clear();
    while (versions.size() < rest.size() && rest[versions.size()].shard == rest.front().shard) {
      versions.push_back(rest[versions.size()].version);
    }
    if (const ReplicaDataPointer data = host_.find_data(rest.front().shard)) {
      data->store->visit_cached_passages(versions, [&](size_t index, std::string_view row) {
        visitor(std::exchange(rest[index].index, kVisited), row);
      });
    }
  }
  std::erase_if(passages_, [](const Passage& passage) { return passage.index == kVisited; });
  return passages_.empty();
}

Status PassageReader::visit_remaining_passages(PassageRowVisitor visitor) {
  for (const Passage& passage : passages_) {
    if (const ReplicaDataPointer data = host_.find_data(passage.shard)) {
      data->store->prefetch_passage(passage.version);
    }
  }
  std::string row;
  for (const Passage& passage : std::exchange(passages_, {})) {
    if (const ReplicaDataPointer data = host_.find_data(passage.shard)) {
      const Status status = data->store->fetch_serialized_passage(passage.version, row);
      if (!status && status.error().code != ErrorCode::kUnavailable) {
        return status;
      }
      // The caller asks another replica for a damaged text, as for a missing one.
      if (status && !row.empty()) {
        visitor(passage.index, row);
      }
    }
  }
  return {};
}

}  // namespace driftless
