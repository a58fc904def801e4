// A delete leaves no row. So that the repetition of a document write does not undo one, each shard keeps a
// bounded list of its latest deletes.
#pragma once

#include <string_view>

#include "common/hash.h"
#include "proto/write.pb.h"
#include "replication/deduplication.h"

namespace driftless {

inline constexpr int kMaxRecentDeleteCount = 256;

// version exceeds all versions in deletes.
inline void add_recent_delete(proto::RecentDeletes& deletes, std::string_view id, uint64_t version) {
  if (deletes.versions_size() == kMaxRecentDeleteCount) {
    deletes.set_evicted_version(deletes.versions(0));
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
  for (int index = deletes.versions_size() - 1; index >= 0 && deletes.versions(index) > start_version;
       --index) {
    if (deletes.id_hashes(index) == id_hash) {
      return true;
    }
  }
  return deletes.evicted_version() > start_version;
}

}  // namespace driftless
