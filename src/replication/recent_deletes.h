// A delete leaves no row. So that the repetition of a document write does not undo one, the shards keep
// bounded lists of their latest deletes. The version of a delete is any number that orders it.
#pragma once

#include <algorithm>
#include <string_view>

#include "common/hash.h"
#include "proto/write.pb.h"
#include "replication/deduplication.h"

namespace driftless {

// Of a shard's list of passages.
inline constexpr int kMaxRecentDeleteCount = 256;

inline void add_recent_delete(proto::RecentDeletes& deletes, std::string_view id, uint64_t version,
                              int max_count = kMaxRecentDeleteCount) {
  if (deletes.versions_size() == max_count) {
    deletes.set_evicted_version(std::max(deletes.evicted_version(), deletes.versions(0)));
    deletes.mutable_versions()->erase(deletes.versions().begin());
    deletes.mutable_id_hashes()->erase(deletes.id_hashes().begin());
  }
  deletes.add_id_hashes(static_cast<uint32_t>(hash_identifier(id)));
  deletes.add_versions(version);
}

// False proves that no delete of id was added with a version above start_version.
inline bool is_possibly_deleted(const proto::RecentDeletes& deletes, std::string_view id,
                                uint64_t start_version) {
  const auto id_hash = static_cast<uint32_t>(hash_identifier(id));
  for (int index = 0; index < deletes.versions_size(); ++index) {
    if (deletes.id_hashes(index) == id_hash && deletes.versions(index) > start_version) {
      return true;
    }
  }
  return deletes.evicted_version() > start_version;
}

}  // namespace driftless
