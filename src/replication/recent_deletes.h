// A delete leaves no row. So that the repetition of a document write does not undo one, the shards keep
// bounded lists of their latest deletes.
#pragma once

#include <algorithm>
#include <string_view>

#include "common/hash.h"
#include "proto/write.pb.h"
#include "replication/deduplication.h"

namespace driftless {

inline constexpr int kMaxRecentDeleteCount = 256;

inline void add_recent_delete(proto::RecentDeletes& deletes, std::string_view id, uint64_t version) {
  if (deletes.versions_size() == kMaxRecentDeleteCount) {
    deletes.set_evicted_version(std::max(deletes.evicted_version(), deletes.versions(0)));
    deletes.mutable_versions()->erase(deletes.versions().begin());
    deletes.mutable_id_hashes()->erase(deletes.id_hashes().begin());
  }
  deletes.add_id_hashes(static_cast<uint32_t>(hash_identifier(id)));
  deletes.add_versions(version);
}

inline void evict_all_deletes(proto::RecentDeletes& deletes) {
  for (const uint64_t version : deletes.versions()) {
    deletes.set_evicted_version(std::max(deletes.evicted_version(), version));
  }
  deletes.clear_versions();
  deletes.clear_id_hashes();
}

// Returns the version of the last delete of id that the list still has, or zero.
inline uint64_t find_listed_version(const proto::RecentDeletes& deletes, std::string_view id) {
  const auto id_hash = static_cast<uint32_t>(hash_identifier(id));
  for (int index = deletes.versions_size() - 1; index >= 0; --index) {
    if (deletes.id_hashes(index) == id_hash) {
      return deletes.versions(index);
    }
  }
  return 0;
}

// No delete of id was added with a higher version.
inline uint64_t find_max_possible_version(const proto::RecentDeletes& deletes, std::string_view id) {
  return std::max(find_listed_version(deletes, id), deletes.evicted_version());
}

// False proves that no delete of id was added with a version above start_version.
inline bool is_possibly_deleted(const proto::RecentDeletes& deletes, std::string_view id,
                                uint64_t start_version) {
  return find_max_possible_version(deletes, id) > start_version;
}

}  // namespace driftless
